package dev.reprise.protocol.access;

import java.util.Locale;
import java.util.Set;

/** The rights that a token may be given together. */
@SuppressWarnings("ImmutableEnumChecker") // The sets are unmodifiable.
public enum AccessRole {
  STATUS(Right.SEE_STATUS),
  CAPTURES(Right.SEE_STATUS, Right.READ_MANIFEST, Right.READ_CAPTURES),
  OPERATE(Right.SEE_STATUS, Right.READ_MANIFEST, Right.OPERATE),
  DEPLOY(Right.SEE_STATUS, Right.READ_MANIFEST, Right.READ_CAPTURES, Right.OPERATE, Right.DEPLOY);

  private final Set<Right> rights;

  AccessRole(Right... rights) {
    this.rights = Set.of(rights);
  }

  boolean has(Right right) {
    return rights.contains(right);
  }

  String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
