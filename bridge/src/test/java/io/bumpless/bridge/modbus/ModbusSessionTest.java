package io.bumpless.bridge.modbus;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.bridge.TestSupport;
import io.bumpless.bridge.connection.EmbeddedSession;
import io.bumpless.bridge.points.StationSpec;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ModbusSessionTest {
  private static final String READ_REQUEST = "0001 0000 0006 07 04 0010 0001".replace(" ", "");

  private EmbeddedSession session;

  @BeforeEach
  void connect() throws Exception {
    StationSpec spec =
        TestSupport.readStation(
            """
            protocol: modbus
            host: north.example
            address: 7
            measurements: [{name: state, table: input_register, address: 16, type: uint16}]
            commands:
              - {name: trip, when: 2, table: coil, address: 3, write: 1, feedback: state, expect: 0}
              - {name: lamp, when: 2, table: coil, address: 4, write: 1, feedback: state, expect: 0}
            """);
    session = new EmbeddedSession(spec, ModbusSession::createSession);
    assertThat(session.takeSentMessages()).containsExactly(READ_REQUEST);
  }

  @ParameterizedTest
  @CsvSource({
    "0002 0000 0005 07 04 02 0001, matches no request",
    "0001 0001 0005 07 04 02 0001, matches no request",
    "0001 0000 0005 07 03 02 0001, matches no request",
    "0001 0000 0001 07, matches no request",
    "0001 0000 0004 07 04 02 00, does not have the 2 bytes",
    "0001 0000 0003 07 84 0b, Modbus exception 11",
    "0001 0000 0005 07 04 02, no response within 1000 ms"
  })
  void closesAfterAWrongResponse(String response, String expectedProblem) {
    session.receiveBytes(response);
    session.advanceTime(1000);

    assertThat(session.isOpen()).isFalse();
    assertThat(session.station.isOnline()).isFalse();
    assertThat(session.describeProblems()).contains("north.example:502", expectedProblem);
  }

  @Test
  void writeThatWaitedForAPollIsNotSentAfterItsDeadline() {
    session.receiveBytes("0001 0000 0005 07 04 02 0001");
    session.runTick(0);
    session.runTick(2);
    assertThat(session.takeSentMessages()).as("the second poll").hasSize(1);

    session.advanceTime(101);
    session.receiveBytes("0002 0000 0005 07 04 02 0001");
    assertThat(session.takeSentMessages()).isEmpty();
  }

  @Test
  void writesAlternateWithReads() {
    session.runTick(0);
    session.receiveBytes("0001 0000 0005 07 04 02 0001");
    session.runTick(2);
    session.takeSentMessages();
    session.receiveBytes("0002 0000 0005 07 04 02 0001");
    session.advanceTime(100);
    // The device reads back a coil that has reset itself.
    session.receiveBytes("0003 0000 0006 07 05 0003 0000");
    session.receiveBytes("0004 0000 0005 07 04 02 0001");

    assertThat(session.takeSentMessages())
        .containsExactly(
            "00030000000607050003ff00", "000400000006070400100001", "00050000000607050004ff00");
  }
}
