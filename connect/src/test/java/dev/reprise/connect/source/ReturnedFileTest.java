package dev.reprise.connect.source;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.store.manifest.Encoding;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A shorter file under a deleted one's name, in each format and whichever release began that. */
@Tag("slow")
class ReturnedFileTest {
  @TempDir Path in;
  private Path file;
  private Followers run;
  private String format;

  @BeforeEach
  void follow() {
    file = in.resolve("daily");
    run = new Followers(in + "?follow=true");
  }

  @AfterEach
  void close() throws IOException {
    run.close();
  }

  @ParameterizedTest
  @CsvSource({
    "delimited, 3000, false", "delimited, 5, false", "delimited, 3000, true", "delimited, 5, true",
    "json, 5, true", "json, 400000, true", "lines, 3000, true", "csv, 3000, true"
  })
  void aCopyIsNotReadAgainWhereverItPauses(String format, int count, boolean begunBy030)
      throws IOException {
    run.url += "&replaced=grown";
    use(format);
    String whole = header() + records(0, count);
    // It is read in three parts, of which only the last is never release 0.3.0's.
    Files.writeString(file, header() + records(0, 1));
    run.start(1).readAll().commit();
    Files.writeString(file, records(1, count - 1), APPEND);
    run.readAll().commit();
    (begunBy030 ? run.asOfRelease030() : run).start(2);
    Files.writeString(file, records(count - 1, count), APPEND);
    run.readAll().commit();
    delete();

    for (int length = 0; length < whole.length(); length += 1 + length / 8) {
      Files.writeString(file, whole.substring(0, length));
      (length % 2 == 0 ? run : run.start(1)).readAll().commit();
    }
    Files.writeString(file, whole + records(count, count + 1));
    run.readAll().commit();
    assertThat(rows()).isEqualTo(count + 1);
  }

  @ParameterizedTest
  @CsvSource({"delimited, false", "delimited, true", "json, true", "csv, true"})
  void aSmallDailyFileIsReadThoughOnlyItsLastByteDiffers(String format, boolean begunBy030)
      throws IOException {
    use(format);
    for (int same = 0; same < (format.equals("delimited") ? 32 : 14); same++) {
      file = in.resolve("daily-" + same);
      comeAndGo(header() + records(0, 900), begunBy030);
      comeAndGo("", false);
      comeAndGo(header(), false);
      long before = rows();
      comeAndGo(header() + records(0, same) + records(same ^ 1, (same ^ 1) + 1), false);
      assertThat(rows() - before).isEqualTo(same + 1);
    }
  }

  @Test
  void theStartOfADelimitedFileIsNamedWhileItWaitsAndMissedIfItGoes() throws IOException {
    use("delimited");
    comeAndGo(records(0, 9), false);
    Files.writeString(file, records(0, 2));
    assertThat(run.readAll().commit().problem()).contains("daily", "may be the start of");
    assertThatThrownBy(this::delete).hasMessageContaining("while it waited");
  }

  @Test
  void aLongFileOfRelease030IsReadAgainOverSeveralListingsWhileItGrows() throws IOException {
    use("json");
    String line = "7".repeat(9_999) + "\n";
    Files.writeString(file, line.repeat(2_000));
    run.start(1).readAll().commit().asOfRelease030().start(1).tasks.getFirst().look();
    Files.writeString(file, line.repeat(500), APPEND);
    run.tasks.getFirst().read(run.tasks.getFirst().partitions().iterator().next(), 10);
    run.readAll().commit();
    delete();

    Files.writeString(file, line.repeat(2_200));
    assertThat(run.readAll().commit().committed.size()).isEqualTo(2_500);
    Files.writeString(file, line.replace('7', '8').repeat(200), APPEND);
    assertThat(run.readAll().commit().committed.size()).isEqualTo(2_500 + 2_400);
  }

  @ParameterizedTest
  @CsvSource({"json", "csv"})
  void aFileOfRelease030WithALongFirstLineIsToldFromItsCopyAndFromTheNext(String format)
      throws IOException {
    run.url += "&replaced=grown";
    use(format);
    String first = header() + "7".repeat(2_500_000) + "\n";
    comeAndGo(first + records(0, 9), true);
    Files.writeString(file, first + records(0, 5));
    run.readAll().commit();
    assertThat(rows()).isEqualTo(10);
    Files.writeString(file, records(5, 10), APPEND);
    run.readAll().commit();
    assertThat(rows()).isEqualTo(11);
    delete();
    comeAndGo(first.replace("7\n", "8\n") + records(0, 1), false);
    assertThat(rows()).isEqualTo(13);
  }

  private void use(String format) {
    this.format = format;
    run.encoding =
        switch (format) {
          case "delimited" -> new Encoding.Delimited();
          case "lines" -> new Encoding.Lines();
          case "csv" -> new Encoding.Csv(',', "n");
          default -> null;
        };
  }

  private long rows() {
    return run.committed.stream().filter(it -> !it.equals("n")).count();
  }

  private String header() {
    return format.equals("csv") ? "n\n" : "";
  }

  private String records(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(n -> format.equals("delimited") ? "\7" + (1_000_000 + n) : 1_000_000 + n + "\n")
        .collect(Collectors.joining());
  }

  private void comeAndGo(String content, boolean begunBy030) throws IOException {
    Files.writeString(file, content);
    run.start(1).readAll().commit();
    if (begunBy030) {
      run.asOfRelease030().start(1).commit();
    }
    delete();
  }

  private void delete() throws IOException {
    Files.delete(file);
    run.commit();
  }
}
