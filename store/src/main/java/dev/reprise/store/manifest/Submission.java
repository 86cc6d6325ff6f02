package dev.reprise.store.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.reprise.store.Store;
import dev.reprise.store.StoreIdentity;
import dev.reprise.store.StoredObject;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a user asked to run.
 *
 * @param code the pipeline's jar
 * @param inputs each source's URL
 * @param outputs each output's URL
 * @param epochMillis the time between barriers, or {@link #BY_WORK}
 * @param freshnessMillis how old output may be, if epochs end by work. Release 0.4.0 stored none
 * @param capture the operators to record
 * @param redirected for some outputs, the last attempt whose version's sink is given up. What those
 *     versions left unpublished goes where this one publishes
 * @param id tells the pipeline from any other that had its name, and is the same in all its
 *     versions. One that release 0.2.0 or earlier first submitted has none
 * @param ancestry null unless it is a fork that a release after 0.4.0 made
 * @param family the name of the submitted pipeline that it is, or descends from by forks. There is
 *     none if release 0.3.0 or earlier submitted that one
 * @param file what {@code code} was made from. Release 0.4.0 stored none
 */
public record Submission(
    String name,
    StoredObject code,
    Map<String, String> parameters,
    Map<String, String> inputs,
    Map<String, String> outputs,
    long epochMillis,
    List<String> capture,
    Retention retention,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable Map<String, Long> redirected,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String id,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Ancestry ancestry,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String family,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long freshnessMillis,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable CodeFile file) {

  /** An epoch ends once it holds enough work, or in time for its output to be fresh. */
  public static final long BY_WORK = 0;

  private static final long UNSTATED_FRESHNESS_MILLIS = 30_000;
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

  /** For how long an epoch usually takes input, at most. */
  public long longestEpochMillis() {
    if (epochMillis != BY_WORK) {
      return epochMillis;
    }
    return freshnessMillis == 0 ? UNSTATED_FRESHNESS_MILLIS : freshnessMillis;
  }

  public Submission withFreshness(long millis) {
    return new Submission(
        name,
        code,
        parameters,
        inputs,
        outputs,
        epochMillis,
        capture,
        retention,
        redirected,
        id,
        ancestry,
        family,
        millis,
        file);
  }

  /** Tells the pipeline from every other, in any store, even one that has or had its name. */
  public String uniqueName(Store store) throws IOException {
    return name + "-" + (id != null ? id : StoreIdentity.shortOf(store));
  }

  public Submission withFile(@Nullable CodeFile given) {
    return new Submission(
        name,
        code,
        parameters,
        inputs,
        outputs,
        epochMillis,
        capture,
        retention,
        redirected,
        id,
        ancestry,
        family,
        freshnessMillis,
        given);
  }

  /** A parameter may hold a credential under any name, so some readers get only the names. */
  public Submission withHiddenParameters() {
    Map<String, String> hidden = new TreeMap<>(parameters);
    hidden.replaceAll((_, _) -> "(hidden)");
    return new Submission(
        name,
        code,
        hidden,
        inputs,
        outputs,
        epochMillis,
        capture,
        retention,
        redirected,
        id,
        ancestry,
        family,
        freshnessMillis,
        file == null ? null : file.withoutMended());
  }

  public Submission withAncestry(@Nullable Ancestry descent) {
    return new Submission(
        name,
        code,
        parameters,
        inputs,
        outputs,
        epochMillis,
        capture,
        retention,
        redirected,
        id,
        descent,
        family,
        freshnessMillis,
        file);
  }

  /** Why a pipeline can't have this name, or null if it can. */
  public static @Nullable String refusalOfName(String name) {
    return NAME.matcher(name).matches()
        ? null
        : "'%s' can't name a pipeline: use up to 64 letters, digits, '.', '_' and '-', starting with a letter or digit"
            .formatted(name);
  }

  /** A submission that has no ancestry. */
  public Submission(
      String name,
      StoredObject code,
      Map<String, String> parameters,
      Map<String, String> inputs,
      Map<String, String> outputs,
      long epochMillis,
      List<String> capture,
      Retention retention,
      @Nullable Map<String, Long> redirected,
      @Nullable String id,
      @Nullable String family) {
    this(
        name,
        code,
        parameters,
        inputs,
        outputs,
        epochMillis,
        capture,
        retention,
        redirected,
        id,
        null,
        family,
        0,
        null);
  }

  /** A submission that redirects no output. */
  public Submission(
      String name,
      StoredObject code,
      Map<String, String> parameters,
      Map<String, String> inputs,
      Map<String, String> outputs,
      long epochMillis,
      List<String> capture,
      Retention retention) {
    this(
        name, code, parameters, inputs, outputs, epochMillis, capture, retention, null, null, null);
  }

  /** The same, with the default retention. */
  public Submission(
      String name,
      StoredObject code,
      Map<String, String> parameters,
      Map<String, String> inputs,
      Map<String, String> outputs,
      long epochMillis,
      List<String> capture) {
    this(name, code, parameters, inputs, outputs, epochMillis, capture, Retention.DEFAULT);
  }
}
