package dev.reprise.store.manifest;

/**
 * The jar or script that a user gave.
 *
 * @param digest equal for two builds of the same code, whenever they were made
 */
public record CodeFile(String name, String digest) {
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
