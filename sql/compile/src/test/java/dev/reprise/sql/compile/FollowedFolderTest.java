package dev.reprise.sql.compile;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FollowedFolderTest {
  @ParameterizedTest
  @CsvSource({", never", "5 s, 5000ms", "0 s, never"})
  void aFileFallsIdleOnlyIfTheScriptSaysSo(String timeout, String idle, @TempDir Path dir)
      throws IOException {
    String script =
        """
        CREATE TABLE t (ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH (%s 'connector' = 'filesystem',
          'path' = 't', 'format' = 'csv', 'source.monitor-interval' = '1 s');
        SELECT * FROM t
        """
            .formatted(timeout == null ? "" : "'scan.watermark.idle-timeout' = '" + timeout + "',");
    assertThat(SqlCompiler.compile(script, dir.resolve("t.jar")).inputs().get("t"))
        .contains("idle=" + idle);
  }
}
