<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.bumpless</groupId>
    <artifactId>bumpless</artifactId>
    <version>0.2.0</version>
  </parent>

  <artifactId>bumpless-bridge</artifactId>
  <description>Connects field equipment by IEC 60870-5-104 and Modbus TCP</description>

  <dependencies>
    <dependency>
      <groupId>io.bumpless</groupId>
      <artifactId>bumpless-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <!-- EPL-2.0. The bridge uses its codecs, and owns the connections. -->
    <dependency>
      <groupId>com.digitalpetri.modbus</groupId>
      <artifactId>modbus-tcp</artifactId>
      <version>2.1.4</version>
      <exclusions>
        <exclusion>
          <groupId>com.digitalpetri.netty</groupId>
          <artifactId>netty-channel-fsm</artifactId>
        </exclusion>
        <exclusion>
          <groupId>io.netty</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <!-- EPL-1.0. Only its framing is safe to use: see journal/bridge.md. -->
    <dependency>
      <groupId>org.eclipse.neoscada.protocols</groupId>
      <artifactId>org.eclipse.neoscada.protocol.iec60870</artifactId>
      <version>0.4.0</version>
      <exclusions>
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
  </dependencies>
</project>
