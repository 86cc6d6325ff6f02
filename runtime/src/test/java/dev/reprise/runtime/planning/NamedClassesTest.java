package dev.reprise.runtime.planning;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NamedClassesTest {
  private static final String WAS =
      """
      package shop;
      class Order { int count; String note; java.util.List<Long> lines; }
      class Refund extends Order {}
      enum Size { SMALL, LARGE }
      class Unused {}
      """;

  private static final String STORED = "shop.Refund{count:1,size:shop.Size('SMALL')}";

  @TempDir Path folder;

  private Path jar(String source) throws IOException {
    Path classes = Files.createTempDirectory(folder, "classes");
    Path file = Files.writeString(folder.resolve("All.java"), source);
    run("javac", "-proc:none", "-d", classes.toString(), file.toString());
    run("jar", "cf", classes + ".jar", "-C", classes.toString(), ".");
    return Path.of(classes + ".jar");
  }

  private static void run(String tool, String... arguments) {
    assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }

  private NamedClasses after(String from, String to) throws IOException {
    return new NamedClasses(jar(WAS), jar(WAS.replaceAll(from, to)));
  }

  @Test
  void aRenamedClassIsFound() throws IOException {
    assertThat(after("Refund", "Return").unfitIn(STORED))
        .containsExactly("the new code lacks shop.Refund");
  }

  @Test
  void aLostConstantAndAnInheritedFieldOfAnotherTypeAreFound() throws IOException {
    assertThat(after("SMALL", "TINY").unfitIn(STORED))
        .containsExactly("shop.Size has lost its constant SMALL");
    assertThat(after("<Long>", "<String>").unfitIn(STORED))
        .containsExactly("the field lines of shop.Order has another type");
  }

  @Test
  void aClassThatIsNotStoredMayGo() throws IOException {
    assertThat(after("Unused", "Other").unfitIn(STORED + "'shop.Unused'")).isEmpty();
  }

  @Test
  void aStoredClassKeepsExactlyItsFields() throws IOException {
    assertThat(after("int count; String note;", "long count; Size size;").unfitIn(STORED))
        .containsExactly(
            "the field count of shop.Order has another type, and shop.Order has lost its field"
                + " note, and shop.Order has gained the field size");
    assertThat(after("Refund extends Order", "Refund").unfitIn(STORED))
        .containsExactly("the superclass of shop.Refund has another type");
  }

  @Test
  void itMayGainConstantsAndWhatIsNotStored() throws IOException {
    assertThat(after("LARGE", "LARGE, HUGE").unfitIn(STORED)).isEmpty();
    assertThat(
            after("int count;", "transient int hash; static int all; int count;").unfitIn(STORED))
        .isEmpty();
  }

  @Test
  void aClassThatWritesItselfKeepsItsVersionAndItsCode() throws IOException {
    String was =
        """
        package shop;
        class Refund implements java.io.Serializable {
          static final long serialVersionUID = 1;
          void writeObject(java.io.ObjectOutputStream out) throws Exception { out.writeInt(7); }
        }
        """;
    Path old = jar(was);

    assertThat(new NamedClasses(old, jar(was.replace("= 1", "= 2"))).unfitIn("shop.Refund{}"))
        .singleElement()
        .asString()
        .contains("shop.Refund has another serialVersionUID");
    assertThat(new NamedClasses(old, jar(was.replace("Int", "Long"))).unfitIn("#shop.Refund('')"))
        .containsExactly("shop.Refund writes itself, and its code has changed");
    assertThat(new NamedClasses(old, jar("\n\n" + was)).unfitIn("shop.Refund{}")).isEmpty();
  }

  @Test
  void whatAValuesOwnSerializerWroteMayHoldAnyClass() throws IOException {
    NamedClasses changed = after("SMALL", "TINY");
    assertThat(List.of("#shop.Refund('AA==')", "##shop.Refund('AA==')"))
        .map(changed::unfitIn)
        .containsOnly(List.of("shop.Size has lost its constant SMALL"));
    assertThat(changed.unfitIn("shop.Refund{note:'#1'}")).isEmpty();
  }

  @Test
  void andRestsOnTheCodeOfASerializerThatIsAClassOfItsOwn() throws IOException {
    String was =
        """
        package org.apache.flink.core.memory;
        interface DataOutputView { void writeInt(int n); }
        class Packer { void serialize(String value, DataOutputView out) { out.writeInt(7); } }
        """;
    assertThat(new NamedClasses(jar(was), jar(was.replace("7", "8"))).unfitIn("##shop.Refund('')"))
        .singleElement()
        .asString()
        .endsWith("Packer writes itself, and its code has changed");
  }

  record Kept() implements Serializable {}

  @Test
  void aClassIsFoundInJavasSerialization() throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var out = new ObjectOutputStream(bytes)) {
      out.writeObject(new Object[] {new Kept()});
    }
    String outer =
        "package dev.reprise.runtime.planning; class NamedClassesTest { record Kept() {} }";
    String base64 = Base64.getEncoder().encodeToString(bytes.toByteArray());
    assertThat(
            new NamedClasses(jar(outer), jar(WAS))
                .unfitIn("java.io.Serializable('" + base64 + "')[]"))
        .containsExactly("the new code lacks " + Kept.class.getName());
  }
}
