package dev.reprise.effects.code;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.effects.Confined;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Confined code is stopped only at a call that it makes, and that could reach out. */
class ConfinedCallsTest {
  public static final class Deleting implements Consumer<List<File>> {
    @Override
    public void accept(List<File> files) {
      files.forEach(File::delete);
    }
  }

  public static final class Deserializing implements Callable<Object> {
    @Override
    @SuppressWarnings("BanSerializableRead") // It has just written the bytes.
    public Object call() throws Exception {
      var bytes = new ByteArrayOutputStream();
      try (var out = new ObjectOutputStream(bytes)) {
        out.writeObject(List.of("kept"));
      }
      return new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())).readObject();
    }
  }

  @Test
  void aMethodReferenceIsJudgedWhenItIsCalled(@TempDir Path dir) throws Exception {
    Path file = Files.createFile(dir.resolve("kept"));
    try (var loader = confined()) {
      Consumer<List<File>> deleting = make(loader, Deleting.class);

      deleting.accept(List.of());
      assertThat(loader.compartment().refused()).isNull();

      assertThatThrownBy(() -> deleting.accept(List.of(file.toFile())))
          .isInstanceOf(Confined.Refused.class)
          .hasMessageContaining("java.io.File.delete");
      assertThat(file).exists();
    }
  }

  @Test
  void readingASerializedValueIsNoIo() throws Exception {
    try (var loader = confined()) {
      Callable<Object> code = make(loader, Deserializing.class);
      assertThat(code.call()).isEqualTo(List.of("kept"));
    }
  }

  private static RedirectingLoader confined() {
    return new RedirectingLoader(
        true, ConfinedCallsTest.class.getProtectionDomain().getCodeSource().getLocation());
  }

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"}) // It is a copy of that class.
  private static <T> T make(ClassLoader loader, Class<?> type) throws Exception {
    return (T) loader.loadClass(type.getName()).getConstructor().newInstance();
  }
}
