package dev.reprise.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.store.Checked;
import dev.reprise.store.manifest.CodeFile;
import dev.reprise.store.manifest.GivenUrls;
import dev.reprise.store.manifest.Retention;
import dev.reprise.store.manifest.Submission;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScriptUrlsTest {
  private static GivenUrls after(@Nullable String said, String has, String says, boolean forks) {
    return ScriptUrls.after(running(said, has), script("new", says), forks);
  }

  private static Submission running(@Nullable String said, String has) {
    return new Submission(
            "p",
            Checked.describe("code", ByteBuffer.allocate(0)),
            Map.of(),
            Map.of("t", has),
            Map.of("t", has),
            1,
            List.of(),
            Retention.DEFAULT,
            null,
            null,
            null)
        .withFile(script("old", said));
  }

  private static CodeFile script(String digest, @Nullable String url) {
    return new CodeFile(
        "a.sql", digest, url == null ? null : new GivenUrls(Map.of("t", url), Map.of("t", url)));
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          # The last script, the pipeline, the new script, and the result.
          /in?follow=true, /in?follow=true&repeats=new, /in?follow=true, /in?follow=true&repeats=new
          , /in?follow=true&repeats=new&idle=1s, /in?follow=true, /in?follow=true&repeats=new
          /in?idle=1s, /in?idle=5s&files=*.json, /in?idle=1s, /in?idle=5s&files=*.json
          /in?idle=1s, /in?idle=5s&files=*.json, /in?idle=2s, /in?idle=2s&files=*.json
          /in?idle=1s, /in?idle=1s&files=*.json, /in, /in?files=*.json
          /in, /staging?, /in, /staging?
          /in, /in?files=*.json, /other, /other
          q://h/t, q://h/t?group=g, q://h/t/, q://h/t/?group=g
          , /in?files=*.json, /in, /in?files=*.json
          /in, /real?files=*.json, /real, /real?files=*.json
          q://h/t?poll=1, /in, q://h/t?poll=2, /in
          /in?follow=true, /in?follow=true&lost=a, /in?follow=true, /in?follow=true
          db://h/t?slot=live, db://h/t?slot=copy&publication=live, db://h/t?slot=live, db://h/t?slot=copy&publication=live
          """)
  void anInputChangesOnlyAsItsScriptHas(
      @Nullable String said, String has, String says, String result) {
    assertThat(after(said, has, says, false).inputs()).containsEntry("t", result);
  }

  @ParameterizedTest
  @CsvSource(
      value = {"/in", "unknown"},
      nullValues = "unknown")
  void aForkKeepsItsParentsPlaceButGetsItsScriptsNewOptions(@Nullable String said) {
    assertThat(after(said, "/staging", "/in?partitions=headers", true).inputs())
        .containsEntry("t", "/staging?partitions=headers");
  }

  @Test
  void anOutputKeepsACommandsOptionsOnlyInItsPlace() {
    assertThat(after("q://h/t", "q://h/t?prefix=a", "q://h/t", false).outputs())
        .containsEntry("t", "q://h/t?prefix=a");
    assertThat(after("q://h/t", "q://h/u?prefix=a", "q://h/t", false).outputs())
        .containsEntry("t", "q://h/t");
  }

  @Test
  void aForkDoesNotFallBackToAPlaceThatItsParentOverruled() {
    assertThat(after("/live", "/trial", "/live", true).outputs()).containsEntry("t", "/trial");
    assertThat(after("/live", "/trial", "/new", true).outputs()).containsEntry("t", "/new");
  }

  @Test
  void aScriptsCredentialsAreNotNoted() {
    assertThat(ScriptUrls.storable(Map.of("t", "db://h/t?password=x"), Map.of()))
        .isEqualTo(GivenUrls.NONE);
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          # The last script, the pipeline, the new script, the command, and the result.
          , /in, /in?follow=true&serial=true&partitions=headers, /in?rate=1, /in?rate=1&serial=true&partitions=headers
          , /in, /in?format=parquet, /copy, /copy?format=parquet
          , /in, /in?idle=never&serial=true&after=u, q://h/t, q://h/t?idle=never&after=u
          , /in, q://h/t?idle=never&place=header&group=g, q://i/t?idle=1s, q://i/t?idle=1s&place=header
          /in?idle=1s, /in?idle=5s, /in?idle=1s, /in?rate=1, /in?rate=1&idle=1s
          , /copy, /in?idle=never, /copy, /copy
          /in?idle=never, /copy, /in?idle=1s, /copy, /copy?idle=1s
          """)
  void anInputThatACommandGivesIsStillItsScriptsTable(
      @Nullable String said, String has, String says, String given, String result) {
    assertThat(TableShapes.of(script("new", says), running(said, has)).inputs(Map.of("t", given)))
        .containsEntry("t", result);
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          , /o, rolling:///o?format=parquet&partition-by=d&roll=1s, /new, /new?format=parquet&partition-by=d
          , /o, rolling:///o?format=parquet, q://h/t, q://h/t
          , /old, rolling:///o?format=parquet, /old, /old
          rolling:///o?format=parquet, /old, rolling:///o?format=parquet, /old, /old
          /o, /old, rolling:///o?format=parquet, /old, /old?format=parquet
          """)
  void anOutputThatACommandGivesHasItsScriptsFormUnlessItBeganWithout(
      @Nullable String said, String has, String says, String given, String result) {
    assertThat(TableShapes.of(script("new", says), running(said, has)).outputs(Map.of("t", given)))
        .containsEntry("t", result);
  }

  @Test
  void anOptionOfUnknownOriginChangesOnlyIfTheCommandChooses() {
    Submission running = running(null, "/in?idle=5s");
    assertThatIllegalArgumentException()
        .isThrownBy(() ->
            ScriptUrls.refuseGuesses(
                running, script("new", "/in?idle=never"), false, GivenUrls.NONE))
        .withMessageContaining("[idle]");
    var chosen = new GivenUrls(Map.of("t", "/in"), Map.of("t", "/in"));
    ScriptUrls.refuseGuesses(running, script("new", "/in?idle=never"), false, chosen);
    ScriptUrls.refuseGuesses(running, script("old", "/in?idle=never"), false, GivenUrls.NONE);
    ScriptUrls.refuseGuesses(
        running, script("new", "/in?idle=5s&serial=true"), false, GivenUrls.NONE);
  }

  @Test
  void anOutputKeepsAServerThatACommandAddedToItsPlace() {
    String withStandby = "postgres://a:1,b:2/db/t?refused=set-aside";
    String said = "postgres://a:1/db/t";
    assertThat(after(said, withStandby, said, false).outputs()).containsEntry("t", withStandby);
    String edited = "postgres://a:1,c:3/db/t";
    assertThat(after(said, withStandby, edited, false).outputs())
        .containsEntry("t", edited + "?refused=set-aside");
  }
}
