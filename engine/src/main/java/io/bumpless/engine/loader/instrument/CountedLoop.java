package io.bumpless.engine.loader.instrument;

import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A loop {@code while (index < limit) { ... index++ ... }} whose body has no branch. Its iteration
 * count is known on entry, so it is charged once and then runs, and vectorizes, unchanged.
 *
 * @param operands the instructions that load the index and the limit
 */
record CountedLoop(List<Instruction> operands) {

  /** Returns the counted loops of {@code code}, by the label of their first instruction. */
  static Map<Label, CountedLoop> findAll(CodeModel code) {
    Map<Label, CountedLoop> loops = new HashMap<>();
    Label lastLabel = null;
    List<Instruction> sinceLastLabel = new ArrayList<>();
    for (CodeElement element : code) {
      if (element instanceof LabelTarget target) {
        lastLabel = target.label();
        sinceLastLabel.clear();
      } else if (element instanceof BranchInstruction branch
          && branch.opcode() == Opcode.GOTO
          && branch.target().equals(lastLabel)) {
        matchLoop(sinceLastLabel).ifPresent(loop -> loops.put(branch.target(), loop));
      } else if (element instanceof Instruction instruction) {
        sinceLastLabel.add(instruction);
      }
    }
    return loops;
  }

  private static Optional<CountedLoop> matchLoop(List<Instruction> instructions) {
    if (instructions.size() < 4 || !(instructions.get(0) instanceof LoadInstruction index)) {
      return Optional.empty();
    }
    Instruction limit = instructions.get(1);
    int operandCount = instructions.get(2).opcode() == Opcode.ARRAYLENGTH ? 3 : 2;
    List<Instruction> body = instructions.subList(operandCount + 1, instructions.size());
    List<Instruction> indexWrites = findWrites(body, index.slot());
    boolean isCounted =
        instructions.get(operandCount).opcode() == Opcode.IF_ICMPGE
            && (limit instanceof ConstantInstruction
                || (limit instanceof LoadInstruction load
                    && findWrites(body, load.slot()).isEmpty()))
            && body.stream().noneMatch(instruction -> instruction instanceof BranchInstruction)
            && indexWrites.size() == 1
            && indexWrites.getFirst() instanceof IncrementInstruction increment
            && increment.constant() == 1;
    return isCounted
        ? Optional.of(new CountedLoop(List.copyOf(instructions.subList(0, operandCount))))
        : Optional.empty();
  }

  private static List<Instruction> findWrites(List<Instruction> body, int slot) {
    return body.stream()
        .filter(
            instruction ->
                (instruction instanceof StoreInstruction store && store.slot() == slot)
                    || (instruction instanceof IncrementInstruction increment
                        && increment.slot() == slot))
        .toList();
  }
}
