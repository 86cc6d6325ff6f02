package dev.reprise.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Holds the code to the shape that docs/internals/architecture.md describes. */
class LayeringTest {
  private static final Properties IMPORTS = imports();

  private static final List<String> MODULES =
      IMPORTS.stringPropertyNames().stream().sorted().toList();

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
  void aModuleUsesOnlyWhatItMayImport(String module) {
    List<String> allowed = List.of(IMPORTS.getProperty(module).split(" "));
    noClasses()
        .that()
        .resideInAPackage(within(module))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            MODULES.stream()
                .filter(other -> !other.equals(module) && !allowed.contains(other))
                .map(LayeringTest::within)
                .toArray(String[]::new))
        .check(PRODUCT);
  }

  @ParameterizedTest
  @FieldSource("MODULES")
  void packagesAreNamedForTheirModuleAndDescribed(String module) throws IOException {
    Path sources = Path.of("..", module.replace('.', '/'), "src/main/java");
    try (Stream<Path> files = Files.walk(sources)) {
      assertThat(files.filter(Files::isRegularFile).map(Path::getParent).distinct())
          .isNotEmpty()
          .allSatisfy(folder -> {
            assertThat(folder).startsWith(sources.resolve("dev/reprise", module.replace('.', '/')));
            assertThat(folder.resolve("package-info.java")).exists();
          });
    }
  }

  private static Properties imports() {
    Properties imports = new Properties();
    try (Reader list = Files.newBufferedReader(Path.of("../imports.properties"))) {
      imports.load(list);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return imports;
  }

  private static String within(String module) {
    return "dev.reprise." + module + "..";
  }
}
