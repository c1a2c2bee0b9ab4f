package io.bumpless.engine.loader.instrument;

import static java.lang.constant.ConstantDescs.MTD_void;

import io.bumpless.engine.loader.bytecode.ClassFileSource;
import io.bumpless.engine.loader.bytecode.ClassHierarchy;
import io.bumpless.engine.loader.bytecode.LazyConstants;
import io.bumpless.engine.loader.bytecode.MethodReference;
import io.bumpless.engine.loader.support.ClassInitializers;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassElement;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.Superclass;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.Set;
import java.util.function.Predicate;

/** Instruments the methods of one class. */
public final class ClassInstrumenter implements ClassTransform {
  /** Instrumentation makes a method at most about eight times as long. */
  private static final int LARGE_METHOD_BYTES = 8 << 10;

  /** Names the copy of a lazy constant's factory that has its own budget. */
  private static final String LAZY_COPY_PREFIX = "lazy$";

  private final boolean compactsLargeMethods;
  private final ClassHierarchy hierarchy;
  private final Predicate<MethodModel> isUnmetered;
  private final JdkSubstitutions substitutions;
  private final MethodReferenceBridges bridges;
  private final ClassModel model;
  private final Set<MethodReference> lazyFactories;

  public ClassInstrumenter(
      ClassModel model,
      ClassFileSource source,
      ClassHierarchy hierarchy,
      JdkSubstitutions substitutions,
      Predicate<MethodModel> isUnmetered,
      boolean compactsLargeMethods) {
    this.model = model;
    this.substitutions = substitutions;
    this.isUnmetered = isUnmetered;
    this.compactsLargeMethods = compactsLargeMethods;
    lazyFactories = LazyConstants.findFactories(model, source);
    this.hierarchy = hierarchy;
    bridges = new MethodReferenceBridges(model);
  }

  @Override
  public void accept(ClassBuilder builder, ClassElement element) {
    if (element instanceof MethodModel method && method.code().isPresent()) {
      MethodReference reference = MethodReference.of(method);
      CodeTransform transform = createTransform(method, LibraryCacheCalls.isFiller(reference));
      builder.transformMethod(method, MethodTransform.transformingCode(transform));
      if (lazyFactories.contains(reference)) {
        builder.withMethod(
            LAZY_COPY_PREFIX + reference.name(),
            method.methodTypeSymbol(),
            method.flags().flagsMask() | ClassFile.ACC_SYNTHETIC,
            copy -> copy.transformCode(method.code().orElseThrow(), createTransform(method, true)));
      }
    } else if (element instanceof Superclass superclass) {
      builder.withSuperclass(substitutions.replaceClass(superclass.superclassEntry().asSymbol()));
    } else {
      builder.with(element);
    }
  }

  @Override
  public void atEnd(ClassBuilder builder) {
    bridges.emitBridges(builder);
    boolean hasInitializer =
        model.methods().stream()
            .anyMatch(method -> method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME));
    boolean hasStaticVariable =
        model.fields().stream()
            .anyMatch(
                field ->
                    field.flags().has(AccessFlag.STATIC) && !field.flags().has(AccessFlag.FINAL));
    if (hasStaticVariable && !hasInitializer) {
      builder.withMethodBody(
          ConstantDescs.CLASS_INIT_NAME,
          MTD_void,
          ClassFile.ACC_STATIC,
          code -> {
            MethodReference.emitStaticCall(code, ClassInitializers.class, "reportCompletion");
            code.return_();
          });
    }
  }

  private CodeTransform createTransform(MethodModel method, boolean fillsCache) {
    CodeTransform transform = createMeteringTransform(method, fillsCache);
    return lazyFactories.isEmpty() ? transform : transform.andThen(this::redirectFactoryCall);
  }

  private void redirectFactoryCall(CodeBuilder code, CodeElement element) {
    if (element instanceof InvokeInstruction call
        && lazyFactories.contains(MethodReference.of(call))) {
      code.invokestatic(call.owner().asSymbol(), LAZY_COPY_PREFIX + call.name(), call.typeSymbol());
    } else {
      code.with(element);
    }
  }

  private CodeTransform createMeteringTransform(MethodModel method, boolean fillsCache) {
    MethodReference reference = MethodReference.of(method);
    boolean isCompact =
        compactsLargeMethods
            && method.findAttribute(Attributes.code()).orElseThrow().codeLength()
                > LARGE_METHOD_BYTES;
    CallTransform calls =
        new CallTransform(reference, hierarchy, substitutions, bridges, isCompact);
    return !reference.name().equals(ConstantDescs.CLASS_INIT_NAME)
            && !fillsCache
            && isUnmetered.test(method)
        ? calls
        : CodeTransform.ofStateful(
            () -> new MeteringTransform(reference, method.code().orElseThrow(), calls, fillsCache));
  }
}
