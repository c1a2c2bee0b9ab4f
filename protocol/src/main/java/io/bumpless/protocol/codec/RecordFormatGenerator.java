package io.bumpless.protocol.codec;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Generates the {@link Format} of a record, which is its components in order. Reflection would box
 * every number, and call into the JVM for every object.
 */
final class RecordFormatGenerator {
  private static final ClassDesc FORMAT = describeClass(Format.class);
  private static final ClassDesc SINK = describeClass(ByteSink.class);
  private static final ClassDesc SOURCE = describeClass(ByteSource.class);
  private static final ClassDesc BUFFER = describeClass(ByteBuffer.class);
  private static final MethodTypeDesc WRITE = MethodTypeDesc.of(CD_void, CD_Object, SINK);
  private static final MethodTypeDesc READ = MethodTypeDesc.of(CD_Object, BUFFER);

  private final Class<?> type;
  private final int version;
  private final RecordComponent[] components;
  private final ClassDesc generated;

  RecordFormatGenerator(Class<?> type, int version) {
    this.version = version;
    this.type = type;
    components = type.getRecordComponents();
    generated = ClassDesc.of(type.getName() + "$Format");
  }

  Format generateFormat() {
    @Nullable Format[] formats = new Format[components.length];
    for (int index = 0; index < formats.length; index++) {
      if (!components[index].getType().isPrimitive()) {
        formats[index] =
            Formats.derive(
                components[index].getGenericType(),
                isEncoded(components[index]) ? version : Formats.LATEST_VERSION);
      }
    }
    try {
      return (Format)
          MethodHandles.privateLookupIn(type, MethodHandles.lookup())
              .defineHiddenClass(
                  ClassFile.of().build(generated, this::emitClass),
                  true,
                  MethodHandles.Lookup.ClassOption.NESTMATE)
              .lookupClass()
              .getConstructor(Format[].class)
              .newInstance((Object) formats);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot access the record " + type.getName(), e);
    }
  }

  private void emitClass(ClassBuilder builder) {
    builder.withFlags(ClassFile.ACC_PUBLIC | ClassFile.ACC_FINAL).withSuperclass(FORMAT);
    for (RecordComponent component : components) {
      builder.withField(component.getName(), FORMAT, ClassFile.ACC_FINAL);
    }
    builder
        .withMethodBody(
            INIT_NAME,
            MethodTypeDesc.of(CD_void, FORMAT.arrayType()),
            ClassFile.ACC_PUBLIC,
            this::emitConstructor)
        .withMethodBody("write", WRITE, ClassFile.ACC_PUBLIC, this::emitWrite)
        .withMethodBody("read", READ, ClassFile.ACC_PUBLIC, this::emitRead);
  }

  private void emitConstructor(CodeBuilder code) {
    code.aload(0).invokespecial(FORMAT, INIT_NAME, MTD_void);
    for (int index = 0; index < components.length; index++) {
      code.aload(0).aload(1).loadConstant(index).aaload();
      code.putfield(generated, components[index].getName(), FORMAT);
    }
    code.return_();
  }

  private void emitWrite(CodeBuilder code) {
    code.aload(1).checkcast(describeClass(type)).astore(1);
    for (RecordComponent component : components) {
      if (isEncoded(component)) {
        emitComponentWrite(code, component);
      }
      if (Variants.precedesRemoved(component, version)) {
        code.aload(2).iconst_0();
        code.invokevirtual(SINK, "writeBoolean", MethodTypeDesc.of(CD_void, CD_boolean));
      }
    }
    code.return_();
  }

  private void emitComponentWrite(CodeBuilder code, RecordComponent component) {
    ClassDesc componentType = describeClass(component.getType());
    if (componentType.isPrimitive()) {
      code.aload(2).aload(1).getfield(describeClass(type), component.getName(), componentType);
      code.invokevirtual(
          SINK, "write" + getPrimitiveName(component), MethodTypeDesc.of(CD_void, componentType));
      return;
    }
    code.aload(0).getfield(generated, component.getName(), FORMAT);
    code.aload(1).getfield(describeClass(type), component.getName(), componentType).aload(2);
    if (isNullable(component)) {
      code.invokevirtual(FORMAT, "writeNullable", WRITE);
    } else {
      code.loadConstant(type.getName() + "." + component.getName());
      code.invokevirtual(FORMAT, "writeRequired", WRITE.insertParameterTypes(2, CD_String));
    }
  }

  private void emitRead(CodeBuilder code) {
    List<ClassDesc> componentTypes = new ArrayList<>();
    code.new_(describeClass(type)).dup();
    for (RecordComponent component : components) {
      ClassDesc componentType = describeClass(component.getType());
      componentTypes.add(componentType);
      if (componentType.isPrimitive()) {
        emitSource(code, component);
        code.invokestatic(
            SOURCE, "read" + getPrimitiveName(component), MethodTypeDesc.of(componentType, BUFFER));
      } else {
        code.aload(0).getfield(generated, component.getName(), FORMAT);
        emitSource(code, component);
        code.invokevirtual(FORMAT, isNullable(component) ? "readNullable" : "read", READ);
        code.checkcast(componentType);
      }
      if (Variants.precedesRemoved(component, version)) {
        code.aload(1).invokestatic(SOURCE, "readBoolean", MethodTypeDesc.of(CD_boolean, BUFFER));
        code.pop();
      }
    }
    code.invokespecial(describeClass(type), INIT_NAME, MethodTypeDesc.of(CD_void, componentTypes));
    code.areturn();
  }

  /** Zero bytes encode the empty value of every type, so an absent component is read from them. */
  private void emitSource(CodeBuilder code, RecordComponent component) {
    if (isEncoded(component)) {
      code.aload(1);
    } else {
      code.invokestatic(SOURCE, "createZeroSource", MethodTypeDesc.of(BUFFER));
    }
  }

  private boolean isEncoded(RecordComponent component) {
    return Variants.getFirstVersion(component) <= version;
  }

  /** Returns the type as it appears in the methods of {@link ByteSink} and {@link ByteSource}. */
  private static String getPrimitiveName(RecordComponent component) {
    return switch (component.getType().getName()) {
      case "boolean" -> "Boolean";
      case "int" -> "Int";
      case "long" -> "Long";
      case "double" -> "Double";
      default -> throw new IllegalArgumentException("no binary format for " + component);
    };
  }

  private static boolean isNullable(RecordComponent component) {
    return component.getAnnotatedType().isAnnotationPresent(Nullable.class);
  }

  private static ClassDesc describeClass(Class<?> described) {
    return described.describeConstable().orElseThrow();
  }
}
