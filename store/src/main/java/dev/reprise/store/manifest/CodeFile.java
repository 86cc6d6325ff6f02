package dev.reprise.store.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * The jar or script that a user gave.
 *
 * @param digest equal for two builds of the same code, whenever they were made
 * @param urls those that a script gives its tables. Release 0.5.0 stores none, and may drop them
 */
public record CodeFile(
    String name,
    String digest,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable GivenUrls urls) {
  public CodeFile(String name, String digest) {
    this(name, digest, null);
  }

  public CodeFile withUrls(GivenUrls its) {
    return new CodeFile(name, digest, its);
  }

  /**
   * How a script's digest ends. Raise the number when a fix reaches only the scripts that are
   * compiled anew. Release 0.5.0 wrote none.
   */
  private static final String COMPILER = "-sql1";

  public static CodeFile ofScript(String name, String sourceDigest) {
    return new CodeFile(name, sourceDigest + COMPILER);
  }

  /** The digest of what the user gave, whichever release compiled it. */
  public String sourceDigest() {
    return digest.replaceFirst("-sql\\d+$", "");
  }

  /** Whether it is a script that was compiled without this release's fixes. */
  public boolean dueToBeCompiled() {
    return name.endsWith(".sql") && !digest.endsWith(COMPILER);
  }
}
