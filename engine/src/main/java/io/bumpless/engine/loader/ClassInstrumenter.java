package io.bumpless.engine.loader;

import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassElement;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.Set;

/** Instruments the methods of one class. */
final class ClassInstrumenter implements ClassTransform {
  /** Instrumentation makes a method at most about eight times as long. */
  private static final int LARGE_METHOD_BYTES = 8 << 10;

  private final boolean compactsLargeMethods;
  private final ClassHierarchy hierarchy;
  private final BoundedMethods boundedMethods;
  private final MethodReferenceBridges bridges;
  private final ClassModel model;
  private final Set<MethodReference> lazyFactories;

  ClassInstrumenter(ClassModel model, CodeArchive archive, boolean compactsLargeMethods) {
    this.compactsLargeMethods = compactsLargeMethods;
    this.model = model;
    lazyFactories = LazyConstants.findFactories(model);
    hierarchy = new ClassHierarchy(archive);
    boundedMethods = new BoundedMethods(hierarchy);
    bridges = new MethodReferenceBridges(model, hierarchy);
  }

  @Override
  public void accept(ClassBuilder builder, ClassElement element) {
    if (element instanceof MethodModel method && method.code().isPresent()) {
      builder.transformMethod(method, MethodTransform.transformingCode(createTransform(method)));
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
            MethodReference.emitStaticCall(code, RetainedMemory.class, "registerStaticFields");
            code.return_();
          });
    }
  }

  private CodeTransform createTransform(MethodModel method) {
    MethodReference reference = MethodReference.of(method);
    boolean isCompact =
        compactsLargeMethods
            && method.findAttribute(Attributes.code()).orElseThrow().codeLength()
                > LARGE_METHOD_BYTES;
    CallTransform calls = new CallTransform(reference, hierarchy, bridges, isCompact);
    boolean fillsCache = LibraryCaches.isFiller(reference) || lazyFactories.contains(reference);
    return !reference.name().equals(ConstantDescs.CLASS_INIT_NAME)
            && !fillsCache
            && boundedMethods.isBounded(method)
        ? calls
        : CodeTransform.ofStateful(
            () -> new MeteringTransform(reference, method.code().orElseThrow(), calls, fillsCache));
  }
}
