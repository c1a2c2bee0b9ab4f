package io.bumpless.engine.loader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.engine.loader.bytecode.CallPolicy;
import io.bumpless.engine.loader.bytecode.ClassFileSource;
import io.bumpless.engine.loader.bytecode.ClassHierarchy;
import io.bumpless.engine.loader.instrument.ClassInstrumenter;
import io.bumpless.engine.loader.instrument.JdkSubstitutions;
import io.bumpless.engine.loader.support.ComponentAbortedError;
import io.bumpless.engine.loader.support.ExecutionBudget;
import io.bumpless.model.SemanticsVersion;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.net.URI;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class JdkCallCostTest {
  private static final ClassLoader LOADER =
      TestJars.createLoader(
          SemanticsVersion.CURRENT, JdkCallFixtures.class, RangeCallFixtures.class);
  private static final int SMALL_SIZE = 6;
  private static final int LARGE_SIZE = 999_999_999;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "power", "shift", "squaring", "scale", "precision", "exponent", "repeat", "indent",
        "formatWidth", "concatenation", "append", "replace", "replaceAll", "matches", "split",
            "matcher",
        "predicate", "range", "rangeToArray", "infiniteStream", "randomStream", "dates", "copies",
            "capacity",
        "addAll", "nestedHash", "methodReference", "constructorReference", "supplierReference",
            "sort", "fill", "clone",
        "checksum", "bitRange", "listSort", "contains", "linkedGet", "recordHash", "containsAll",
            "inherited",
        "collisions", "insert", "window", "searchFromIndex", "deleteFirst", "growLength", "bulkGet"
      })
  void keepsResultOfSmallCallAndAbortsLargeCall(String fixture) throws Exception {
    assertThat(callWithBudget(fixture, SMALL_SIZE))
        .isEqualTo(new JdkCallFixtures().apply(fixture, SMALL_SIZE));
    assertThatThrownBy(() -> callWithBudget(fixture, LARGE_SIZE))
        .isInstanceOf(ComponentAbortedError.class)
        .hasMessageContaining("execution budget exhausted");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "bufferFields",
        "shrinkLength",
        "deleteLast",
        "reversed",
        "nextCharacter",
        "nextText",
        "bufferMark",
        "codePoint",
        "vectorElement",
        "invalidRange"
      })
  void repeatsAConstantTimeCallOnALargeOperand(String fixture) throws Exception {
    assertThat(callWithBudget(fixture, 8_000))
        .isEqualTo(new JdkCallFixtures().apply(fixture, 8_000));
  }

  @ParameterizedTest
  @MethodSource("listRangeFixtures")
  void chargesACallForItsRangeOfALargeOperand(String fixture) throws Exception {
    assertThat(callWithBudget(RangeCallFixtures.class, fixture, 8))
        .isEqualTo(new RangeCallFixtures().apply(fixture, 8));
    assertThatThrownBy(
            () ->
                callWithBudget(RangeCallFixtures.class, fixture, RangeCallFixtures.MAX_RANGE_SIZE))
        .isInstanceOf(ComponentAbortedError.class);
  }

  private static Set<String> listRangeFixtures() {
    return RangeCallFixtures.createCalls(1).keySet();
  }

  /** A rule that selects an operand of the wrong type would otherwise fail only in a user's JAR. */
  @Test
  void emitsVerifiableCodeForEveryAllowedJdkMethod() throws Exception {
    Path module = FileSystems.getFileSystem(URI.create("jrt:/")).getPath("/modules/java.base");
    List<String> owners;
    try (Stream<Path> files = Files.walk(module.resolve("java"))) {
      owners =
          files
              .map(file -> module.relativize(file).toString())
              .filter(name -> name.endsWith(".class"))
              .map(name -> name.replace(".class", ""))
              .toList();
    }
    int methodCount = 0;
    for (String owner : owners) {
      Class<?> type = Class.forName(owner.replace('/', '.'), false, null);
      if (Modifier.isPublic(type.getModifiers())) {
        ClassModel caller = ClassFile.of().parse(createCaller(type, owner));
        methodCount += caller.methods().size();
        byte[] instrumented =
            ClassFile.of()
                .transformClass(
                    caller,
                    new ClassInstrumenter(
                        caller,
                        ClassFileSource.openClassPath(),
                        new ClassHierarchy(ClassFileSource.openClassPath()),
                        JdkSubstitutions.getInstance(SemanticsVersion.CURRENT),
                        _ -> false,
                        false));
        assertThat(ClassFile.of().verify(instrumented)).as(owner).isEmpty();
      }
    }
    assertThat(methodCount).isGreaterThan(5_000);
  }

  /** Returns a class with one method for each allowed method and constructor of {@code type}. */
  private static byte[] createCaller(Class<?> type, String owner) {
    List<Executable> callees = new ArrayList<>(List.of(type.getMethods()));
    callees.addAll(List.of(type.getConstructors()));
    return ClassFile.of()
        .build(
            ClassDesc.of("Caller"),
            builder -> {
              for (int index = 0; index < callees.size(); index++) {
                addCall(builder, index, type, owner, callees.get(index));
              }
            });
  }

  private static void addCall(
      ClassBuilder builder, int index, Class<?> type, String owner, Executable callee) {
    String name = callee instanceof Method ? callee.getName() : ConstantDescs.INIT_NAME;
    Class<?> returnType = callee instanceof Method method ? method.getReturnType() : void.class;
    MethodTypeDesc calleeType =
        MethodType.methodType(returnType, callee.getParameterTypes())
            .describeConstable()
            .orElseThrow();
    if (CallPolicy.isForbidden(owner, name, calleeType.descriptorString())) {
      return;
    }
    ClassDesc ownerType = ClassDesc.ofInternalName(owner);
    builder.withMethodBody(
        name.replaceAll("\\W", "") + index,
        calleeType.insertParameterTypes(0, ownerType),
        ClassFile.ACC_STATIC,
        code -> {
          Opcode opcode = Opcode.INVOKESTATIC;
          if (!(callee instanceof Method)) {
            opcode = Opcode.INVOKESPECIAL;
            code.new_(ownerType);
          } else if (!Modifier.isStatic(callee.getModifiers())) {
            opcode = type.isInterface() ? Opcode.INVOKEINTERFACE : Opcode.INVOKEVIRTUAL;
            code.aload(0);
          }
          for (int parameter = 0; parameter < calleeType.parameterCount(); parameter++) {
            code.loadLocal(
                TypeKind.from(calleeType.parameterType(parameter)),
                code.parameterSlot(parameter + 1));
          }
          code.invoke(opcode, ownerType, name, calleeType, type.isInterface())
              .return_(TypeKind.from(returnType));
        });
  }

  private static Object callWithBudget(String fixture, int size) throws Exception {
    return callWithBudget(JdkCallFixtures.class, fixture, size);
  }

  @SuppressWarnings("unchecked")
  private static Object callWithBudget(Class<?> type, String fixture, int size) throws Exception {
    var fixtures =
        (BiFunction<String, Integer, Object>)
            LOADER.loadClass(type.getName()).getConstructor().newInstance();
    return ExecutionBudget.callWithOwnBudget(1, () -> fixtures.apply(fixture, size));
  }
}
