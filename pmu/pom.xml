<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.bumpless</groupId>
    <artifactId>bumpless</artifactId>
    <version>0.2.0</version>
  </parent>

  <artifactId>bumpless-pmu</artifactId>
  <description>IEEE C37.118 adapter: turns synchrophasor frames into sensor inputs</description>

  <dependencies>
    <dependency>
      <groupId>io.bumpless</groupId>
      <artifactId>bumpless-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.bumpless</groupId>
      <artifactId>bumpless-testkit</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
