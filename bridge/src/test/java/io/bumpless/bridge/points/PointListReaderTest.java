package io.bumpless.bridge.points;

import static io.bumpless.bridge.TestSupport.readPointList;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.model.file.InvalidFileException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PointListReaderTest {
  private static final String VALID =
      """
      rate_hz: 20
      stations:
        - name: north
          protocol: iec104
          host: north.example
          address: 15
          measurements:
            - {name: breaker, address: 2001, type: double_point}
            - {name: power, address: 1001, type: scaled, scale: 0.1}
          commands:
            - {name: trip, when: 2, address: 5001, type: double_point, write: 0, feedback: breaker, expect: 0}
            - {name: close, when: 5, address: 5001, type: double_point, write: 1, feedback: breaker, expect: 1}
            - {name: limit, index: 1, address: 6001, type: scaled, scale: 0.1, min: 0, max: 500, feedback: power}
        - name: south
          protocol: modbus
          host: south.example
          address: 1
          measurements:
            - {name: state, table: holding_register, address: 7, type: bit, bit: 3}
          commands:
            - {name: open, when: 2, table: coil, address: 0, write: 1, feedback: state, expect: 0}
      """;

  @Test
  void appliesTheDefaultsOfEachProtocol() {
    List<StationSpec> stations = readPointList(VALID).stations();

    assertThat(stations).extracting(StationSpec::port).containsExactly(2404, 502);
    assertThat(stations)
        .flatExtracting(StationSpec::commands)
        .extracting(command -> command.encoding() + " " + command.needsSelect())
        .containsExactly("LONG true", "LONG true", "DOUBLE true", "LONG false");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          protocol: iec104 | protocol: dnp3 | :4: stations[north].protocol: the value is "dnp3"; expected one of iec104, modbus
          name: south | name: north | :14: stations[north].name: an earlier entry has this name
          name: power | name: breaker | measurements[breaker].name: an earlier entry
          host: north.example | host: north example | stations[north].host: expected a host name
          name: trip | name: "" | commands[].name: expected 1 to 200 printable characters
          address: 15 | address: 65535 | stations[north].address: the value is "65535"; expected an integer from 1 to 65534
          address: 2001 | address: 0x7D1 | measurements[breaker].address: the value is "0x7D1"
          2001, type: double_point | 2001, type: uint16 | measurements[breaker].type: the value is "uint16"; expected one of single_point,
          scale: 0.1} | scale: 0} | measurements[power].scale: the value is 0
          write: 0 | write: 2 | :11: stations[north].commands[trip].write: a point of type double_point
          write: 0 | write: 0.4 | commands[trip].write: a point of type double_point
          write: 0 | write: off | commands[trip].write: the value is "off"
          breaker, expect: 0 | breaker, expect: 2 | commands[trip].expect: a point of type double_point
          feedback: power | feedback: Power | commands[limit].feedback: the station has no measurement "Power"
          , feedback: power | , select: false | commands[limit].feedback: the value is missing
          trip, when: 2, | trip, | commands[trip].when: the value is missing
          when: 5 | when: 2 | commands[close]: command trip of north writes this address too
          when: 5 | when: 5, index: 1 | commands[close]: command trip of north writes this address too
          max: 500 | max: 5000 | commands[limit].max: a point of type scaled with scale 0.1
          max: 500 | max: -1 | commands[limit].max: the value is "-1"
          min: 0, | write: 0, min: 0, | commands[limit].write: unknown key
          , bit: 3 | , bit: 16 | measurements[state].bit: the value is "16"
          table: coil | table: discrete_input | commands[open].table: the table is read-only
          table: coil | table: holding_register, type: bit | commands[open].type: a command writes whole registers
          table: coil | select: true, table: coil | commands[open].select: unknown key
          table: coil | feedback_timeout_ms: 50, table: coil | commands[open].feedback_timeout_ms: the value is "50"
          """)
  void namesTheWrongEntry(String original, String replacement, String expectedError) {
    assertThat(VALID).contains(original);

    assertThatThrownBy(() -> readPointList(VALID.replace(original, replacement)))
        .isInstanceOf(InvalidFileException.class)
        .hasMessageContaining(expectedError);
  }

  @Test
  void refusesTwoStationsThatWriteOneAddressOfADevice() {
    String copy =
        VALID.substring(VALID.indexOf("  - name: south")).replace("name: south", "name: east");

    assertThatThrownBy(() -> readPointList(VALID + copy))
        .hasMessageContaining("stations[east].commands[open]: command open of south writes");
  }
}
