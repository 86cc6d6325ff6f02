package dev.reprise.data.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RecordsTest {
  private final Random random = new Random(1);

  private ByteWriter bytes(int length) {
    var bytes = new byte[length];
    random.nextBytes(bytes);
    var writer = new ByteWriter();
    writer.write(bytes);
    return writer;
  }

  @Test
  void keysOfEveryLengthHashAsTheLibraryHashesThem() {
    for (int i = 0; i < 20_000; i++) {
      int offset = random.nextInt(4);
      int length = i % 40;
      byte[] array = bytes(offset + length).toArray();
      assertThat(Keys.hash(array, offset, length))
          .isEqualTo(Hashing.wyhashFinal4().hashBytesToLong(array, offset, length));
    }
  }

  @Test
  void aGroupHasOneOwnerHoweverThatIsWorkedOut() {
    for (int groups : new int[] {1, 7, 1000, 1024}) {
      for (int tasks = 1; tasks <= groups; tasks++) {
        long factor = Keys.ownerFactor(groups, tasks);
        for (int group = 0; group < groups; group++) {
          assertEquals(Keys.owner(group, groups, tasks), Keys.owner(group, factor));
        }
      }
    }
  }

  @Test
  void recordsOfEverySizeAreReadBackAndNeverWhenCutShort() {
    for (int keyLength : new int[] {0, 1, 15, 16, 17, 127, 128}) {
      for (int valueLength : new int[] {0, 1, 63, 64, 65, 127, 128}) {
        ByteWriter key = bytes(keyLength);
        ByteWriter value = bytes(valueLength);
        var out = new ByteWriter(0);
        Records.write(out, key, -7, value);
        byte[] array = out.toArray();

        Records read = new Records().reset(array, 0, array.length);
        assertThat(read.next()).isTrue();
        assertThat(new Bytes(array, read.keyOffset(), read.keyOffset() + read.keyLength()))
            .isEqualTo(Bytes.of(key));
        assertThat(read.time()).isEqualTo(-7);
        assertThat(new Bytes(array, read.valueOffset(), read.end())).isEqualTo(Bytes.of(value));
        assertThat(read.next()).isFalse();
        for (int end = 1; end < array.length; end++) {
          assertThatThrownBy(read.reset(array, 0, end)::next).isInstanceOf(Malformed.class);
        }
      }
    }
  }
}
