package dev.reprise.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AbortTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWriteToADirectoryStopsAndLeavesNothing(boolean aligned) {
    ByteBuffer[] content = content(aligned);
    var abort = new Abort();
    abort.now();

    assertThatIOException()
        .isThrownBy(
            () -> abort.put(new DirectoryStore(root), Checked.describe("log", content), content));
    assertThat(root).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneThatIsLeftAloneIsWhole(boolean aligned) throws IOException {
    ByteBuffer[] content = content(aligned);
    StoredObject object = Checked.describe("log", content);
    var store = new DirectoryStore(root);

    new Abort().put(store, object, content);

    assertThat(Checked.describe("log", ByteBuffer.wrap(store.read("log")))).isEqualTo(object);
  }

  private static ByteBuffer[] content(boolean aligned) {
    byte[] bytes = new byte[(3 << 20) + 8192];
    new Random(1).nextBytes(bytes);
    ByteBuffer pages = Arena.ofAuto().allocate(bytes.length, FileContent.PAGE).asByteBuffer();
    ByteBuffer first = aligned ? pages.put(bytes).flip() : ByteBuffer.wrap(bytes);
    return new ByteBuffer[] {first, ByteBuffer.wrap(bytes, 7, 300_001)};
  }
}
