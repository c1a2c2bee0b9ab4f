package io.bumpless.rig.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.rig.history.HistoryDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VerifierTest {
  private HistoryDirectory directory;

  @BeforeEach
  void writeHistory(@TempDir Path path) throws IOException {
    directory = SampleRun.writeHistory(path);
  }

  @Test
  void passesCorrectHistory() throws IOException {
    Verdict verdict = verifyHistory();

    assertThat(verdict.violations()).isEmpty();
    assertThat(verdict.outcome()).isEqualTo(Verdict.Outcome.PASS);
    assertThat(verdict.measuredRun())
        .isEqualTo(new Verdict.Window(30, 0, 0, 0, 30, 0, 2.0, 2.0, 2.0));
    assertThat(verdict.insideChanges().cycles()).isEqualTo(11);
    assertThat(verdict.cyclesPerCpuSecond()).isEqualTo(60);
  }

  @ParameterizedTest
  @CsvSource({
    "1015, output_crc, 1, wrong_command",
    "1015, output_crc, '', accepted_cycle_without_command",
    "1015, input, refused, wrong_command",
    "1015, input, unknown, unresolved_input",
    "1015, input, unsent, wrong_input",
    "1015, input_crc, 1, wrong_input",
    "1019, epoch, 2, wrong_epoch",
    "1020, epoch, 1, wrong_epoch",
    "1015, conflicts, 1, conflicting_copies",
    "1015, received_us, 100001, wrong_status",
    "1015, status, failed, wrong_status",
    "1015, status, refused, wrong_status",
    "1015, reported_us, '', silent_cycle",
    "1015, reported_us, 1100001, silent_cycle",
    "1015, substation, other, unreported_cycle",
    "1015, substation, other, accepted_outside_network",
    "1015, tick, 1014, duplicate_row",
    "1015, tick, 1001, tick_sequence"
  })
  void detectsCorruptedCycle(long tick, String column, String value, String expectedKind)
      throws IOException {
    setCell(tick, column, value);

    assertViolation(expectedKind);
  }

  @ParameterizedTest
  @CsvSource({
    "changes.jsonl, :1020, :1021, wrong_command",
    "changes.jsonl, :1020, :1030, activation_outside_change",
    "changes.jsonl, epoch\":2, epoch\":1, change_order",
    "changes.jsonl, (swap.*)applied, $1rolled_back, committed_change_lost",
    "changes.jsonl, (swap.*)applied(.*)50900000, $1refused$2null, unexpected_end_state",
    "changes.jsonl, (swap.*)applied, $1committed, unfinished_change",
    "changes.jsonl, .*swap.*, '', change_set",
    "absent_links.csv, 1005, 1006, wrong_command"
  })
  void detectsCorruptedRecord(
      String fileName, String pattern, String replacement, String expectedKind) throws IOException {
    replaceText(fileName, pattern, replacement);

    assertViolation(expectedKind);
  }

  @ParameterizedTest
  @CsvSource({
    "faults.jsonl, manager-1, worker-1, fault_not_injected",
    "run.json, 1010, 1011, short_run"
  })
  void incompleteRunIsNoSafetyViolationAndHidesNone(
      String fileName, String pattern, String replacement, String expectedKind) throws IOException {
    replaceText(fileName, pattern, replacement);

    Verdict verdict = verifyHistory();
    assertThat(verdict.violations()).containsOnlyKeys(expectedKind);
    assertThat(verdict.outcome()).isEqualTo(Verdict.Outcome.INCOMPLETE);
    assertThat(verdict.outcome().isVerifiedSafe()).isFalse();

    setCell(1015, "output_crc", "1");
    assertViolation("wrong_command");
  }

  @Test
  void countsLateCyclesAgainstTheirWindows() throws IOException {
    for (long tick : List.of(1002L, 1020L, 1021L)) {
      setCell(tick, "status", "late");
    }

    Verdict verdict = verifyHistory();

    assertThat(verdict.outcome()).isEqualTo(Verdict.Outcome.TOO_SLOW);
    assertThat(verdict.overMissLimit()).containsExactly("measured_run", "change:swap");
    assertThat(verdict.measuredRun().missed()).isEqualTo(2);
    assertThat(verdict.insideChanges().maxConsecutiveMissed()).isEqualTo(2);
    assertThat(verdict.outsideChanges().missed()).isZero();
  }

  private void replaceText(String fileName, String pattern, String replacement) throws IOException {
    Path file = directory.path().resolve(fileName);
    Files.writeString(file, Files.readString(file).replaceAll(pattern, replacement));
  }

  private void setCell(long tick, String column, String value) throws IOException {
    Path file = directory.path().resolve("cycles.csv");
    List<String> lines = Files.readAllLines(file);
    int lineIndex = Math.toIntExact(tick - 999);
    String[] cells = lines.get(lineIndex).split(",", -1);
    cells[List.of(lines.getFirst().split(",", -1)).indexOf(column)] = value;
    lines.set(lineIndex, String.join(",", cells));
    Files.write(file, lines);
  }

  private void assertViolation(String expectedKind) throws IOException {
    Verdict verdict = verifyHistory();
    assertThat(verdict.violations()).containsKey(expectedKind);
    assertThat(verdict.outcome()).isEqualTo(Verdict.Outcome.VIOLATION);
  }

  private Verdict verifyHistory() throws IOException {
    return Verifier.verifyHistory(SampleRun.SCENARIO, directory).verdict();
  }
}
