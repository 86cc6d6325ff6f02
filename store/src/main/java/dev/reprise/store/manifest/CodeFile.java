package dev.reprise.store.manifest;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The jar or script that a user gave.
 *
 * @param digest equal for two builds of the same code, whenever they were made
 * @param urls those that a script gives its tables. Release 0.5.0 stores none, and may drop them
 * @param mended what each repair replaced, until other code is given. Release 0.5.0 may drop that
 *     too
 * @param planVersion a script's, unless it is the first
 * @param filters a script's, if it has any. Release 0.7.0 stores none, and may drop them
 * @param relative by input, the path as the script has it, if that is relative. Release 0.7.0 may
 *     drop those too
 */
public record CodeFile(
    String name,
    String digest,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable GivenUrls urls,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Mended> mended,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer planVersion,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Filter> filters,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<String, String> relative) {
  /**
   * An INSERT that copies some rows of a change stream to an output with a key.
   *
   * @param choice a digest of which rows those are
   * @param answered whether the script says who else writes the output's keys
   */
  public record Filter(String input, String output, String choice, boolean answered) {}

  /**
   * The {@link #sourceDigest} and the parameters of a version that had a bug, and those of its fix.
   */
  public record Mended(
      String sourceDigest, Map<String, String> parameters, Map<String, String> fixed) {}

  public CodeFile(String name, String digest, @Nullable GivenUrls urls) {
    this(name, digest, urls, null, null, null, null);
  }

  public CodeFile(String name, String digest) {
    this(name, digest, null);
  }

  public CodeFile withUrls(GivenUrls its) {
    return new CodeFile(name, digest, its, mended, planVersion, filters, relative);
  }

  public CodeFile withPlanVersion(@Nullable Integer its) {
    return new CodeFile(name, digest, urls, mended, its, filters, relative);
  }

  public CodeFile withFilters(List<Filter> its) {
    return new CodeFile(
        name, digest, urls, mended, planVersion, its.isEmpty() ? null : its, relative);
  }

  public CodeFile withRelative(Map<String, String> its) {
    return new CodeFile(
        name, digest, urls, mended, planVersion, filters, its.isEmpty() ? null : its);
  }

  CodeFile withoutMended() {
    return new CodeFile(name, digest, urls, null, planVersion, filters, relative);
  }

  @JsonIgnore
  public boolean isScript() {
    return name.endsWith(".sql");
  }

  /** As the code with which a version was repaired, with these parameters. */
  public CodeFile mending(Submission faulty, Map<String, String> parameters) {
    CodeFile was = faulty.file();
    List<Mended> all = new ArrayList<>(was == null || was.mended == null ? List.of() : was.mended);
    all.add(new Mended(was == null ? "" : was.sourceDigest(), faulty.parameters(), parameters));
    return new CodeFile(name, digest, urls, all, planVersion, filters, relative);
  }

  /**
   * The number that ends a script's digest. Raise it when a fix reaches only the scripts that are
   * compiled anew. Release 0.5.0 wrote none.
   */
  private static final int SQL_EDITION = 3;

  private static final String SQL = "-sql";

  public static CodeFile ofScript(String name, String sourceDigest) {
    return new CodeFile(name, sourceDigest + SQL + SQL_EDITION);
  }

  /** The digest of what the user gave, whichever release compiled it. */
  public String sourceDigest() {
    return digest.replaceFirst(SQL + "\\d+$", "");
  }

  /** The edition of SQL's compiler and library that a script has. */
  public int sqlEdition() {
    String end = digest.substring(sourceDigest().length());
    return end.isEmpty() ? 0 : Integer.parseInt(end.substring(SQL.length()));
  }

  /** Whether a script notes its {@link #filters} and its details, as none of release 0.7.0 does. */
  public boolean notesDetails() {
    return sqlEdition() >= 3;
  }

  /** Whether it is a script that was compiled without this release's fixes. */
  public boolean dueToBeCompiled() {
    return isScript() && sqlEdition() < SQL_EDITION;
  }
}
