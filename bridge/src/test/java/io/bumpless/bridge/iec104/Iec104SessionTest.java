package io.bumpless.bridge.iec104;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.bridge.TestSupport;
import io.bumpless.bridge.connection.EmbeddedSession;
import io.bumpless.bridge.points.StationSpec;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plays a station's bytes. Wireshark's dissector is the reference for what they mean. */
class Iec104SessionTest {
  private static final String START_CONFIRMATION = "68040b000000";
  private static final String INTERROGATION_END = "64 01 0a00 0f01 000000 14";
  private static final String TIME = "8a1b 06 05 04 03 1e";
  private static final String TRIP =
      "{name: trip, when: 2, address: 70001, type: double_point, write: 0, feedback: value, expect: 0}";

  private EmbeddedSession session;
  private int sendSequence;

  /** The expected value is NaN if the quality is bad. */
  @ParameterizedTest
  @CsvSource({
    "single_point, 01, 01, 1, SPI: On",
    "single_point, 1e, 00 TIME, 0, SPI: Off",
    "single_point, 01, 81, NaN, IV: Invalid",
    "double_point, 03, 01, 0, DPI: OFF",
    "double_point, 1f, 22 TIME, 1, DPI: ON",
    "double_point, 03, 00, NaN, DPI: Indeterminate or Intermediate",
    "double_point, 03, 42, NaN, NT: Not Topical",
    "normalized, 09, 00c0 00, -0.5, Value: -0.5",
    "normalized, 15, 0040, 0.5, Value: 0.5",
    "normalized, 22, 0040 10 TIME, NaN, BL: Blocked",
    "scaled, 0b, d4fe 00, -300, Value: -300",
    "scaled, 23, 2c01 01 TIME, NaN, OV: Overflow",
    "float, 0d, 00004742 00, 49.75, Value: 49.75",
    "float, 24, 00004742 20 TIME, 49.75, SB: Substituted"
  })
  void decodesEachMeasurementAsWiresharkDoes(
      String type, String typeId, String element, double expectedValue, String expectedText)
      throws Exception {
    connect(type, "");
    String message = receiveAsdu(typeId + "01 0300 0f01 e80301" + element.replace("TIME", TIME));

    assertThat(TestSupport.readMeasurements(session.station)[0])
        .isEqualTo(Double.valueOf(expectedValue));
    assertThat(dissectMessages(List.of(message))).contains("IOA: 66536", expectedText);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          false | type: single_point, when: 2, write: 1, expect: 0, qualifier: 1 | C_SC_NA_1 (45);ON/OFF: On;QU: Short Pulse
          false | type: double_point, when: 2, write: 0, expect: 0 | C_DC_NA_1 (46);ON/OFF: OFF
          true | type: double_point, when: 2, write: 1, expect: 0, qualifier: 2 | C_DC_TA_1 (59);ON/OFF: ON;QU: Long Pulse
          true | type: single_point, when: 2, write: 0, expect: 0 | C_SC_TA_1 (58);ON/OFF: Off;CP56Time: Mar  4, 2030 05:06:07.150
          false | type: normalized, encoding: long, scale: -8, min: 0, max: 8 | C_SE_NA_1 (48);Value: -0.25
          true | type: scaled, encoding: long, scale: 0.01, min: 0, max: 8 | C_SE_TB_1 (62);Value: 200
          false | type: float, encoding: long, offset: 0.5, min: 0, max: 8, qualifier: 5 | C_SE_NC_1 (50);Value: 1.5;QL: 5
          """)
  void encodesEachCommandAsWiresharkExpects(boolean hasTimeTags, String keys, String expectedTexts)
      throws Exception {
    connect(
        "float",
        "time_tags: %s\ncommands: [{name: c, address: 70001, feedback: value, %s}]"
            .formatted(hasTimeTags, keys));
    session.runTick(0);
    session.runTick(2);
    String select = takeAsduMessage();
    mirrorMessage(select, "07");
    String execute = takeAsduMessage();

    String[] texts = dissectMessages(List.of(select, execute)).split("\nFrame 2:", -1);
    assertThat(texts[0]).contains("S/E: Select");
    assertThat(texts[1]).contains("S/E: Execute");
    assertThat(texts)
        .allSatisfy(
            text ->
                assertThat(text)
                    .contains("CauseTx: Act (6)", "Addr: 271", "IOA: 70001")
                    .contains(expectedTexts.split(";", -1))
                    .doesNotContain("Malformed"));
  }

  @Test
  void decodesListsAndSequencesOfObjects() throws Exception {
    connect("scaled", "");
    receiveAsdu("0b 02 0300 0f01 010000 0100 00 e80301 0200 00");
    assertThat(TestSupport.readMeasurements(session.station)).containsExactly(2);

    receiveAsdu("0b 83 1400 0f01 e60301 0300 00 0400 00 0500 00");
    receiveAsdu("0b 01 0300 1001 e80301 0600 00");
    receiveAsdu("0b 01 8300 0f01 e80301 0700 00");
    assertThat(TestSupport.readMeasurements(session.station))
        .as("another common address and a test do not count")
        .containsExactly(5);
  }

  @ParameterizedTest
  @CsvSource({"47, negative confirmation", "6f, unknown object address", "2c, unknown type"})
  void doesNotExecuteAfterARefusedSelect(String causeField, String expectedProblem)
      throws Exception {
    connect("double_point", "commands: [" + TRIP + "]");
    session.runTick(0);
    for (int count = 0; count < 70; count++) {
      session.runTick(2);
      for (String message : takeAsduMessages()) {
        assertThat(message).as("a select").endsWith("81");
        mirrorMessage(message, causeField);
      }
    }

    assertThat(session.describeProblems())
        .contains("command trip", "refused the select: " + expectedProblem);
  }

  @Test
  void doesNotExecuteAfterTheConfirmationOfAnotherCommand() throws Exception {
    connect("double_point", "commands: [" + TRIP + "]");
    session.runTick(0);
    session.runTick(2);
    takeAsduMessage();
    receiveAsdu("2e 01 0700 0f01 711101 82");
    receiveAsdu("2e 01 0700 0f01 721101 81");
    receiveAsdu("2e 01 0a00 0f01 711101 81");
    session.advanceTime(1000);

    assertThat(takeAsduMessages()).isEmpty();
    assertThat(session.describeProblems()).contains("no response within 1000 ms");
  }

  @Test
  void namesAMeasurementThatIsMissingOrHasAnotherType() throws Exception {
    connect("float", "");
    assertThat(session.describeProblems())
        .isEqualTo("measurement value: the station has not sent its address");

    receiveAsdu("0b 01 0300 0f01 e80301 0200 00");
    assertThat(session.describeProblems())
        .isEqualTo("measurement value: the station sends it with type scaled");
    assertThat(TestSupport.readMeasurements(session.station)[0]).isNaN();
  }

  @Test
  void testsAnIdleConnectionAndClosesASilentOne() throws Exception {
    connect("float", "");
    session.receiveBytes("680443000000");
    session.advanceTime(1000);
    assertThat(session.takeSentMessages()).containsExactly("680483000000", "680443000000");
    session.receiveBytes("680483000000");
    session.advanceTime(1000);
    assertThat(session.isOpen()).isTrue();

    session.advanceTime(1000);
    assertThat(session.isOpen()).isFalse();
    assertThat(session.describeProblems()).contains("no response to TESTFR");
  }

  @Test
  void bothSequenceNumbersWrapAround() throws Exception {
    connect("float", "");
    for (int count = 1; count <= 0x8001; count++) {
      receiveAsdu("46 01 0400 0f01 000000 00");
      assertThat(takeAsduMessage())
          .startsWith("680e" + formatSequence(count) + formatSequence(sendSequence) + "6401");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "680e 0400 0200 64 01 0a00 0f01 000000 14, sequence number 2; expected 1",
    "680e 0200 0200 0d 01 0300 0f01 e80301 14, has 4 bytes for 1 objects",
    "6804 0200 0200, only 0 bytes",
    "485454502f31, must start with 0x68"
  })
  void closesAfterAMalformedMessage(String message, String expectedProblem) throws Exception {
    connect("float", "");
    session.receiveBytes(message);

    assertThat(session.isOpen()).isFalse();
    assertThat(session.describeProblems()).contains(expectedProblem);
  }

  private void connect(String measurementType, String keys) throws Exception {
    StationSpec spec =
        TestSupport.readStation(
            "protocol: iec104\nhost: north.example\naddress: 271\nmeasurements: [{name: value, address: 66536, type: %s}]\n%s"
                .formatted(measurementType, keys));
    session = new EmbeddedSession(spec, Iec104Session::createSession);
    assertThat(session.takeSentMessages()).containsExactly("680407000000");
    session.receiveBytes(START_CONFIRMATION);
    assertThat(session.takeSentMessages()).containsExactly("680e00000000640106000f0100000014");
    assertThat(session.station.isOnline()).isFalse();
    receiveAsdu(INTERROGATION_END);
    assertThat(session.takeSentMessages())
        .as("the acknowledgement")
        .containsExactly("680401000200");
    assertThat(session.station.isOnline()).isTrue();
  }

  /** Returns the whole message. */
  private String receiveAsdu(String hex) {
    String asdu = hex.replace(" ", "");
    String message =
        "68%02x%s0000%s".formatted(4 + asdu.length() / 2, formatSequence(sendSequence++), asdu);
    session.receiveBytes(message);
    return message;
  }

  private void mirrorMessage(String message, String causeField) {
    receiveAsdu(message.substring(12, 16) + causeField + message.substring(18));
  }

  private List<String> takeAsduMessages() {
    return session.takeSentMessages().stream()
        .filter(message -> !message.startsWith("6804"))
        .toList();
  }

  private String takeAsduMessage() {
    List<String> messages = takeAsduMessages();
    assertThat(messages).hasSize(1);
    return messages.getFirst();
  }

  private static String formatSequence(int number) {
    return HexFormat.of().toHexDigits(Short.reverseBytes((short) (number << 1)));
  }

  private static String dissectMessages(List<String> messages) throws Exception {
    TestSupport.assumeInstalled("/usr/bin/tshark");
    Process tshark =
        new ProcessBuilder(
                "sh",
                "-c",
                "text2pcap -q -T 50000,2404 - - | TZ=UTC tshark -n -r - -O iec60870_asdu")
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try (var dump = tshark.outputWriter()) {
      for (String message : messages) {
        dump.write("0000" + message.replaceAll("..", " $0") + "\n");
      }
    }
    return new String(tshark.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }
}
