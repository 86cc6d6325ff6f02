package dev.reprise.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Holds the code to the shape that docs/architecture.md describes. */
class LayeringTest {
  /** Each may use only those before it. */
  private static final List<String> MODULES =
      List.of(
          "api", "store", "types", "data", "formats", "state", "capture", "engine", "runtime",
          "replay", "history", "junit", "s3", "kafka", "cluster", "console", "cli");

  /** Three more modules hold the lower packages of data, the engine and replay. */
  static final List<String> FOLDERS =
      Stream.concat(MODULES.stream(), Stream.of("host", "effects", "bundle")).toList();

  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages(MODULES.stream().map(module -> "dev.reprise." + module).toList());

  @Test
  void packagesHaveNoCycles() {
    slices().matching("dev.reprise.(**)").should().beFreeOfCycles().check(PRODUCT);
  }

  @Test
  void noTwoClassesShareAName() {
    assertThat(PRODUCT.stream().filter(JavaClass::isTopLevelClass).map(JavaClass::getSimpleName))
        .filteredOn(name -> !name.equals("package-info"))
        .isNotEmpty()
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @FieldSource("MODULES")
  void aModuleUsesOnlyThoseBeforeIt(String module) {
    noClasses()
        .that()
        .resideInAPackage(within(module))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            MODULES.stream()
                .skip(MODULES.indexOf(module) + 1)
                .map(LayeringTest::within)
                .toArray(String[]::new))
        .check(PRODUCT);
  }

  @ParameterizedTest
  @FieldSource("FOLDERS")
  void aModuleIsSmallAndItsPackagesAreDescribed(String module) throws IOException {
    List<Path> sources;
    try (Stream<Path> files = Files.walk(Path.of("..", module, "src/main/java"))) {
      sources = files.filter(Files::isRegularFile).toList();
    }
    long lines = 0;
    for (Path source : sources) {
      lines += Files.readAllLines(source).size();
    }

    assertThat(lines).isLessThanOrEqualTo(16_000);
    assertThat(sources.stream().collect(Collectors.groupingBy(Path::getParent)))
        .allSatisfy((folder, files) ->
            assertThat(files)
                .hasSizeLessThanOrEqualTo(35)
                .contains(folder.resolve("package-info.java")));
  }

  private static String within(String module) {
    return "dev.reprise." + module + "..";
  }
}
