package io.bumpless.engine.loader.instrument;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.loader.bytecode.MethodReference;
import io.bumpless.engine.loader.support.CallMeter;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The charges for each JDK method, as the resource {@code jdk-call-costs.txt} lists them. */
final class CallCosts {
  /**
   * A call of {@link CallMeter} before or after a JDK call.
   *
   * @param operands in the notation of the resource
   */
  record Charge(String methodName, MethodTypeDesc type, List<String> operands) {}

  private record Rule(Pattern classes, Pattern methods, Pattern parameters, List<Charge> charges) {}

  private static final List<Rule> RULES = readRules();
  private static final Map<MethodReference, List<Charge>> CHARGES = new ConcurrentHashMap<>();

  private CallCosts() {}

  /** Returns no charge for a method that takes a few nanoseconds whatever its operands are. */
  static List<Charge> getCharges(MethodReference jdkMethod) {
    return CHARGES.computeIfAbsent(jdkMethod, CallCosts::matchRules);
  }

  private static List<Charge> matchRules(MethodReference method) {
    String displayName = method.getOwnerType().displayName();
    String className = displayName.substring(displayName.lastIndexOf('$') + 1);
    String parameters =
        MethodTypeDesc.ofDescriptor(method.descriptor()).parameterList().stream()
            .map(ClassDesc::displayName)
            .collect(Collectors.joining(","));
    return RULES.stream()
        .filter(
            rule ->
                rule.methods().matcher(method.name()).matches()
                    && rule.classes().matcher(className).matches()
                    && rule.parameters().matcher(parameters).matches())
        .findFirst()
        .orElseThrow()
        .charges();
  }

  private static List<Rule> readRules() {
    try (InputStream input =
        requireNonNull(CallCosts.class.getResourceAsStream("jdk-call-costs.txt"))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> !line.isBlank() && !line.startsWith("#"))
          .map(CallCosts::parseRule)
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Rule parseRule(String line) {
    String[] columns = line.split(" +", -1);
    return new Rule(
        Pattern.compile(columns[0]),
        Pattern.compile(columns[1]),
        Pattern.compile(columns[2]),
        Arrays.stream(columns).skip(3).map(CallCosts::parseCharge).toList());
  }

  private static Charge parseCharge(String text) {
    List<String> words = List.of(text.split("[(,)]", 0));
    String methodName = "charge" + words.getFirst();
    return new Charge(
        methodName,
        MethodReference.findType(CallMeter.class, methodName),
        words.subList(1, words.size()));
  }
}
