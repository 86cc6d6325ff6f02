package dev.reprise.replay.bundle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.reprise.store.Checked;
import dev.reprise.store.Damaged;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BundleFileTest {
  @TempDir Path dir;

  private Path write(byte[]... steps) throws IOException {
    Path path = dir.resolve("a.bundle");
    try (var writer = new BundleFileWriter(path)) {
      try (var frames = writer.write(Section.STEPS)) {
        for (byte[] step : steps) {
          frames.add(step, step.length);
        }
      }
      try (var frames = writer.write(Section.CONTENTS)) {
        frames.add(new byte[] {7}, 1);
      }
      assertThat(writer.commit()).isEqualTo(Files.size(path));
    }
    return path;
  }

  @Test
  void sectionsComeBackWhateverOrderTheyWereWrittenIn() throws IOException {
    byte[] large = new byte[3_000_000];
    new Random(1).nextBytes(large);
    try (var file = BundleFile.open(write(new byte[0], large));
        var steps = file.read(Section.STEPS);
        var contents = file.read(Section.CONTENTS);
        var code = file.read(Section.CODE)) {
      assertThat(steps.next()).isEmpty();
      assertThat(contents.next()).containsExactly(7);
      assertThat(steps.next()).isEqualTo(large);
      assertThat(steps.next()).isNull();
      assertThat(code.next()).isNull();
    }
  }

  @Test
  void everyFlippedBitAndEveryTruncationIsRefused() throws IOException {
    Path path = write(new byte[] {1, 2, 3});
    byte[] whole = Files.readAllBytes(path);
    for (int bit = 0; bit < whole.length * 8; bit++) {
      byte[] flipped = whole.clone();
      flipped[bit / 8] ^= (byte) (1 << (bit % 8));
      Files.write(path, flipped);
      assertThatExceptionOfType(Damaged.class).isThrownBy(() -> BundleFile.open(path));
    }
    for (int length = 0; length < whole.length; length++) {
      Files.write(path, Arrays.copyOf(whole, length));
      assertThatExceptionOfType(Damaged.class).isThrownBy(() -> BundleFile.open(path));
    }
  }

  @Test
  void aLaterVersionIsNamed() throws IOException {
    Path path = write();
    byte[] bytes = Files.readAllBytes(path);
    ByteBuffer.wrap(bytes).putInt(BundleFile.MAGIC.length, 99);
    ByteBuffer.wrap(bytes).putInt(bytes.length - 4, Checked.crc32c(bytes, 0, bytes.length - 4));
    Files.write(path, bytes);
    assertThatIOException().isThrownBy(() -> BundleFile.open(path)).withMessageContaining("99");
  }

  @Test
  void onlyAPlainFileIsReplaced() throws IOException {
    Path link = Files.createSymbolicLink(dir.resolve("link"), dir.resolve("elsewhere"));
    for (Path path : List.of(link, dir, dir.resolve("no/folder"))) {
      assertThatExceptionOfType(IllegalArgumentException.class)
          .isThrownBy(() -> new BundleFileWriter(path));
    }
  }

  @Test
  void anUnfinishedBundleLeavesNothingBehind() throws IOException {
    try (var writer = new BundleFileWriter(dir.resolve("a.bundle"));
        var frames = writer.write(Section.STEPS)) {
      frames.add(new byte[1], 1);
    }
    assertThat(dir).isEmptyDirectory();
  }
}
