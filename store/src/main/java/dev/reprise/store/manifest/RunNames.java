package dev.reprise.store.manifest;

import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * Gives runs names that tell them apart in every history, as nothing else does. A store that is
 * restored or made anew uses its attempts and epochs again. And since each block of a run ends in
 * its own CRC32C, the CRC32C of the whole depends only on the blocks' lengths.
 */
public final class RunNames {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Pattern UNIQUE = Pattern.compile(".*-[0-9a-f]{16}");

  private RunNames() {}

  public static String unique(String stem) {
    return stem + "-" + HexFormat.of().toHexDigits(RANDOM.nextLong());
  }

  /** False for the runs of 0.3.0 and earlier. */
  public static boolean isUnique(String name) {
    return UNIQUE.matcher(name).matches();
  }
}
