package dev.reprise.protocol.access;

import dev.reprise.protocol.net.Credential;
import dev.reprise.protocol.net.Secret;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A person's or a program's key to a cluster. */
public record AccessToken(
    long id, String key, String name, List<RoleGrant> grants, long madeMillis) {
  private static final Pattern TEXT =
      Pattern.compile("reprise_(\\p{XDigit}{16})_(\\p{XDigit}{64})");

  static AccessToken draw(String name, List<RoleGrant> grants) {
    long id = HexFormat.fromHexDigitsToLong(Secret.randomKey(), 0, 16) | 1;
    return new AccessToken(id, Secret.randomKey(), name, grants, System.currentTimeMillis());
  }

  /** What a token's {@link #text} proves, unless it is no such text. */
  public static Optional<Credential> parse(String text) {
    Matcher parts = TEXT.matcher(text.strip());
    return parts.matches()
        ? Optional.of(
            new Credential(
                0, HexFormat.fromHexDigitsToLong(parts.group(1)), Secret.of(parts.group(2))))
        : Optional.empty();
  }

  /** What its holder is given. */
  public String text() {
    return "reprise_" + HexFormat.of().toHexDigits(id) + "_" + key;
  }

  Caller holder() {
    return new Caller(name, grants, false);
  }

  @Override
  public String toString() {
    return name;
  }
}
