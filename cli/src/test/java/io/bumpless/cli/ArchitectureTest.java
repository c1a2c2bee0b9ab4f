package io.bumpless.cli;

import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.type;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameStartingWith;
import static com.tngtech.archunit.core.domain.properties.HasOwner.Predicates.With.owner;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.nio.file.Files;
import java.time.Instant;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.bumpless");

  @ParameterizedTest
  @CsvSource({
    "model, model",
    "components, sdk",
    "protocol, model",
    "runtime, model protocol",
    "stream, model protocol runtime",
    "engine, model sdk",
    "gateway, model protocol runtime stream",
    "worker, model protocol runtime stream sdk engine",
    "manager, model protocol runtime",
    "client, model protocol runtime",
    "node, model protocol runtime engine gateway worker manager",
    "bridge, model protocol runtime client",
    "pmu, model protocol runtime client",
    "rig, model protocol runtime sdk engine client pmu node"
  })
  void moduleUsesOnlyAllowedModules(String module, String allowedModules) {
    String[] packages =
        Stream.of((module + " " + allowedModules).split(" ", -1))
            .map(ArchitectureTest::getPackage)
            .toArray(String[]::new);

    classes()
        .that()
        .resideInAPackage(getPackage(module))
        .should()
        .onlyDependOnClassesThat(
            resideOutsideOfPackage("io.bumpless..").or(resideInAnyPackage(packages)))
        .check(CLASSES);
  }

  @Test
  void sdkHasNoDependencies() {
    classes()
        .that()
        .resideInAPackage(getPackage("sdk"))
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage(getPackage("sdk"), "java..", "org.jspecify..")
        .check(CLASSES);
  }

  @Test
  void roleLogicUsesOnlyItsEnvironment() {
    noClasses()
        .that()
        .resideInAnyPackage(
            getPackage("stream"),
            getPackage("gateway"),
            getPackage("worker"),
            getPackage("manager"))
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .callMethod(Math.class, "random")
        .orShould()
        .callMethodWhere(target(owner(type(Executors.class))).and(target(nameStartingWith("new"))))
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class, ThreadLocalRandom.class, Files.class)
        .orShould()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "java.net..", "java.nio.channels..", "io.netty..", getPackage("runtime.host"))
        .check(CLASSES);
  }

  private static String getPackage(String module) {
    return "io.bumpless." + module + "..";
  }
}
