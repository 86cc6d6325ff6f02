package dev.reprise.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocationTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          s3://b/out?endpoint=http://old | s3://b/out?endpoint=http://new | UNKNOWN | false
          s3://b/out?endpoint=http://old | s3://b/out | UNKNOWN | false
          s3://b/out?endpoint=http://old | s3://b/out?compression=zstd&endpoint=http://old | SAME | true
          s3://b/out/ | rolling+s3://b/out?roll=1s | SAME | true
          s3://b/out | s3://c/out | DIFFERENT | false
          file:///data/out | rolling:///data/out?partition-by=k | SAME | true
          /data/out?compression=gzip | /data/out2 | DIFFERENT | false
          kafka://k:9092/t | kafka://k:9092/t?prefix=other | SAME | true
          kafka://a:1,b:1/t | kafka://b:1/t?prefix=x | SAME | true
          kafka://a:1/t | kafka://b:1/t | UNKNOWN | false
          kafka://a:1/t | kafka://a:1/u | DIFFERENT | false
          postgres://a/db/t?user=x | postgres://b,a/db/t?user=y | SAME | true
          iceberg://db.t?uri=x&roll=1s | iceberg://db.t?roll=2s&uri=x | SAME | true
          iceberg://db.t?uri=x | iceberg://db.t?uri=y | UNKNOWN | true
          iceberg://db.t?uri=x | iceberg://db.u?uri=x | DIFFERENT | false
          own://host?table=a | own://host?table=b | UNKNOWN | true
          own://host?table=a | own://host?table=a&lost-until=3 | SAME | true
          """)
  void twoUrlsAreComparedByThePlacesThatTheyName(
      String url, String other, Location.Likeness likeness, boolean mayBeOnOneServer) {
    assertThat(Location.of(url).comparedWith(Location.of(other))).isEqualTo(likeness);
    assertThat(Location.of(other).comparedWith(Location.of(url))).isEqualTo(likeness);
    assertThat(Location.of(url).mayBeOnItsServer(Location.of(other))).isEqualTo(mayBeOnOneServer);
  }
}
