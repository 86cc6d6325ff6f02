package dev.reprise.effects.code;

import java.util.Collections;
import java.util.EnumSet;
import java.util.Set;

/**
 * The little that a {@link MethodCheck} knows of a value in a variable, a field or on the stack.
 */
final class KnownValue {
  enum Trait {
    /** It outlives the event: a static, or something made as the pipeline was defined. */
    LONG_LIVED,
    /** It is a static field of the pipeline's own, or is reached through one. */
    STATIC,
    /** It came from a field whose findings are suppressed. */
    EXCUSED,
    /** A generator with state. */
    SEEDED,
    /** A hash table, whose order is stable unless a key's hash is not. */
    HASHED,
    /** Its hash differs between runs, or it is a function or stream that gives such values. */
    IDENTITY,
    /** A collection, or a collector of one, whose order differs between runs. */
    UNORDERED
  }

  final Set<Trait> traits = EnumSet.noneOf(Trait.class);

  /** What to call it in a finding. */
  String name = "a captured variable";

  static KnownValue with(Trait... traits) {
    var value = new KnownValue();
    Collections.addAll(value.traits, traits);
    return value;
  }

  boolean is(Trait trait) {
    return traits.contains(trait);
  }

  KnownValue and(Trait trait, boolean holds) {
    if (holds) {
      traits.add(trait);
    }
    return this;
  }

  KnownValue copy() {
    var copy = new KnownValue();
    copy.traits.addAll(traits);
    copy.name = name;
    return copy;
  }

  /** Something that is reached through this value, and lives as long. */
  KnownValue part() {
    KnownValue part = copy();
    part.traits.retainAll(EnumSet.of(Trait.LONG_LIVED, Trait.STATIC, Trait.EXCUSED));
    return part;
  }
}
