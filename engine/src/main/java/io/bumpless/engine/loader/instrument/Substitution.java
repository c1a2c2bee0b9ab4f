package io.bumpless.engine.loader.instrument;

import static java.lang.constant.ConstantDescs.CD_Object;

import io.bumpless.engine.loader.bytecode.MethodReference;
import io.bumpless.engine.loader.support.DeterministicCalls;
import io.bumpless.engine.loader.support.IdentityHashes;
import io.bumpless.engine.loader.support.OrderedCollections;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;

/** Emits what replaces a call, whose operands are on the stack. */
@FunctionalInterface
interface Substitution {
  void emit(CodeBuilder code, InvokeInstruction call);

  /** Calls the static method of {@code owner} that has the name and type of the replaced one. */
  static Substitution replaceWithOverload(Class<?> owner) {
    return (code, call) ->
        code.invokestatic(describe(owner), call.name().stringValue(), call.typeSymbol());
  }

  static Substitution replaceWith(Class<?> owner, String name) {
    return (code, _) -> MethodReference.emitStaticCall(code, owner, name);
  }

  /** Like {@link #replaceWith}, for a method that takes none of the call's operands. */
  static Substitution dropOperands(Class<?> owner, String name) {
    return (code, call) -> {
      storeArguments(code, call);
      if (call.opcode() != Opcode.INVOKESTATIC) {
        code.pop();
      }
      MethodReference.emitStaticCall(code, owner, name);
    };
  }

  static Substitution convertResult(Class<?> owner, String name) {
    return (code, call) -> MethodReference.emitStaticCall(code.with(call), owner, name);
  }

  /**
   * Calls a constructor or a void method, and then {@code name} with the object. Its result is
   * dropped.
   */
  static Substitution passNewObject(String name) {
    return (code, call) -> {
      int[] slots = storeArguments(code, call);
      code.dup();
      for (int index = 0; index < slots.length; index++) {
        code.loadLocal(TypeKind.from(call.typeSymbol().parameterType(index)), slots[index]);
      }
      MethodReference.emitStaticCall(code.with(call), DeterministicCalls.class, name);
      code.pop();
    };
  }

  /** Replaces the lookup of a system property with its default value, or null. */
  static void emitDefaultValue(CodeBuilder code, InvokeInstruction call) {
    int[] slots = storeArguments(code, call);
    if (slots.length == 1) {
      code.aconst_null();
      return;
    }
    ClassDesc type = call.typeSymbol().parameterType(1);
    code.loadLocal(TypeKind.from(type), slots[1]);
    if (type.isPrimitive()) {
      ClassDesc boxedType = call.typeSymbol().returnType();
      code.invokestatic(boxedType, "valueOf", MethodTypeDesc.of(boxedType, type));
    }
  }

  /** Replaces the first argument, a parallelism threshold, with one that is never reached. */
  static void emitSequentialCall(CodeBuilder code, InvokeInstruction call) {
    int[] slots = storeArguments(code, call);
    code.loadConstant(Long.MAX_VALUE);
    for (int index = 1; index < slots.length; index++) {
      code.loadLocal(TypeKind.from(call.typeSymbol().parameterType(index)), slots[index]);
    }
    code.with(call);
  }

  /** Moves the arguments from the operand stack to local variables, and returns their slots. */
  private static int[] storeArguments(CodeBuilder code, InvokeInstruction call) {
    int[] slots = new int[call.typeSymbol().parameterCount()];
    for (int index = slots.length - 1; index >= 0; index--) {
      TypeKind kind = TypeKind.from(call.typeSymbol().parameterType(index));
      slots[index] = code.allocateLocal(kind);
      code.storeLocal(kind, slots[index]);
    }
    return slots;
  }

  /**
   * Calls the overload whose last parameter takes the result of {@code supplierName}, which
   * consumes as many of the last arguments as it has parameters.
   */
  static Substitution supplyArgument(String supplierName) {
    return (code, call) -> {
      MethodTypeDesc supplier = MethodReference.findType(DeterministicCalls.class, supplierName);
      int parameterCount = call.typeSymbol().parameterCount();
      int keptCount = parameterCount - supplier.parameterCount();
      MethodTypeDesc overload =
          MethodTypeDesc.of(
                  call.typeSymbol().returnType(),
                  call.typeSymbol().parameterList().subList(0, keptCount))
              .insertParameterTypes(keptCount, supplier.returnType());
      code.invokestatic(describe(DeterministicCalls.class), supplierName, supplier)
          .invoke(
              call.opcode(),
              call.owner().asSymbol(),
              call.name().stringValue(),
              overload,
              call.isInterface());
    };
  }

  /** Passes the arguments, which are references, as one array. */
  static Substitution packArguments(String name) {
    return (code, call) -> {
      int argumentCount = call.typeSymbol().parameterCount();
      code.loadConstant(argumentCount).anewarray(CD_Object);
      for (int index = argumentCount - 1; index >= 0; index--) {
        code.dup_x1().swap().loadConstant(index).swap().aastore();
      }
      MethodReference.emitStaticCall(code, OrderedCollections.class, name);
    };
  }

  static void emitHashCode(CodeBuilder code, InvokeInstruction call) {
    if (call.opcode() == Opcode.INVOKESPECIAL) {
      MethodReference.emitStaticCall(code, IdentityHashes.class, "getHash");
    } else {
      code.with(call);
    }
  }

  static void emitWithCanonicalNans(CodeBuilder code, InvokeInstruction call) {
    List<ClassDesc> parameters = call.typeSymbol().parameterList();
    int[] slots = storeArguments(code, call);
    for (int index = 0; index < slots.length; index++) {
      ClassDesc type = parameters.get(index);
      code.loadLocal(TypeKind.from(type), slots[index]);
      if (type.descriptorString().matches("\\[?[DF]")) {
        code.invokestatic(
            describe(DeterministicCalls.class), "canonicalizeNan", MethodTypeDesc.of(type, type));
      }
    }
    code.with(call);
  }

  static ClassDesc describe(Class<?> type) {
    return ClassDesc.of(type.getName());
  }
}
