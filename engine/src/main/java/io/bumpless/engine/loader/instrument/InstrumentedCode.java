package io.bumpless.engine.loader.instrument;

import io.bumpless.engine.loader.bytecode.CallPolicy;
import io.bumpless.engine.loader.bytecode.ClassFileSource;
import io.bumpless.engine.loader.bytecode.ClassHierarchy;
import io.bumpless.engine.loader.bytecode.MethodReference;
import io.bumpless.engine.loader.bytecode.ReachableCode;
import io.bumpless.engine.loader.support.DeterministicCalls;
import io.bumpless.engine.loader.support.IdentityHashes;
import io.bumpless.engine.loader.support.Meter;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassHierarchyResolver.ClassHierarchyInfo;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.constant.ConstantDescs;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The class files of one JAR, instrumented for one semantics version. Thread-safe. */
public final class InstrumentedCode {
  private final ClassFileSource source;
  private final ClassHierarchy hierarchy;
  private final JdkSubstitutions substitutions;
  private final Supplier<Predicate<MethodModel>> unmeteredPredicates;
  private final ClassFile classFile;
  private final Map<String, byte[]> classesByName = new ConcurrentHashMap<>();

  /** {@code rootClasses} are the internal names of the classes that the engine instantiates. */
  public InstrumentedCode(ClassFileSource source, List<String> rootClasses, int semanticsVersion) {
    this.source = source;
    hierarchy = new ClassHierarchy(source);
    substitutions = JdkSubstitutions.getInstance(semanticsVersion);
    if (SemanticsChange.CALL_GRAPH_METERING.isIn(semanticsVersion)) {
      Set<MethodReference> unmetered = findUnmeteredMethods(source, rootClasses);
      unmeteredPredicates = () -> method -> unmetered.contains(MethodReference.of(method));
    } else {
      unmeteredPredicates = () -> new LeafMetering(source)::isUnmetered;
    }
    ClassHierarchyResolver resolver =
        ClassHierarchyResolver.ofResourceParsing(
                type -> {
                  String name = MethodReference.getInternalName(type);
                  return CallPolicy.isSharedClass(name) ? null : openEntry(name + ".class");
                })
            .orElse(ClassHierarchyResolver.ofClassLoading(Meter.class.getClassLoader()))
            // A library may name classes of optional dependencies that the JAR omits.
            .orElse(_ -> ClassHierarchyInfo.ofClass(ConstantDescs.CD_Object))
            .cached(ConcurrentHashMap::new);
    classFile =
        ClassFile.of(
            ClassFile.ClassHierarchyResolverOption.of(resolver),
            ClassFile.DebugElementsOption.DROP_DEBUG);
    DeterministicCalls.setProcessDefaults();
    IdentityHashes.assignCalendarHashes();
  }

  /** Returns the instrumented class file of the binary name {@code name}. */
  public byte[] getClassFile(String name) throws ClassNotFoundException {
    // No lock, so that a live step never waits for a low-priority thread to instrument.
    byte[] instrumented = classesByName.get(name);
    if (instrumented == null) {
      byte[] original = source.readEntry(name.replace('.', '/') + ".class");
      if (original == null) {
        throw new ClassNotFoundException(name + " is not in the component's JAR");
      }
      instrumented = instrumentClass(name, original);
      classesByName.put(name, instrumented);
    }
    return instrumented;
  }

  /** Returns null if the JAR has no entry at {@code path}. */
  public @Nullable InputStream openEntry(String path) {
    byte[] content = source.readEntry(path);
    return content == null ? null : new ByteArrayInputStream(content);
  }

  private static Set<MethodReference> findUnmeteredMethods(
      ClassFileSource source, List<String> rootClasses) {
    try {
      return CallGraphMetering.findUnmeteredMethods(new ReachableCode(source, rootClasses));
    } catch (IllegalArgumentException _) {
      // A class file is malformed, which refuses only the types that use it.
      return Set.of();
    }
  }

  private byte[] instrumentClass(String name, byte[] original) {
    try {
      ClassModel model = classFile.parse(original);
      try {
        return transformClass(model, false);
      } catch (IllegalArgumentException _) {
        // A method, such as the initializer of a table of literals, outgrew 65,535 bytes.
        return transformClass(model, true);
      }
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      // Further lines of the message are a disassembly.
      String cause = e.toString().lines().findFirst().orElseThrow();
      throw new LinkageError("cannot instrument class " + name + ": " + cause, e);
    }
  }

  private byte[] transformClass(ClassModel model, boolean compactsLargeMethods) {
    return classFile.transformClass(
        model,
        new ClassInstrumenter(
                model,
                source,
                hierarchy,
                substitutions,
                unmeteredPredicates.get(),
                compactsLargeMethods)
            .andThen(IdentityHashTransform.createTransform(model)));
  }
}
