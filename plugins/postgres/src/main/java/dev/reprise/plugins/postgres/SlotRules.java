package dev.reprise.plugins.postgres;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.InputRules;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A slot has one reader at a time, and gives each change only until that is committed. */
final class SlotRules implements InputRules {
  /** The cursor remembers what {@code altered=ignore} has excused, and it excuses no more. */
  @Override
  public String inherited(String url, boolean byAFork) {
    return url.replaceAll("(?<=[?&])altered=ignore(&|$)", "").replaceFirst("[?&]$", "");
  }

  /** The default name is made from the pipeline's, and the fork's position is in its parent's. */
  @Override
  public String inheritedByFork(String url, Address parents) {
    String kept = inherited(url, true);
    return parents.options().containsKey("slot")
        ? kept
        : kept + (kept.contains("?") ? "&" : "?") + "slot=" + ReplicationSlot.of(parents).name();
  }

  /** A new snapshot lacks the deletions that the outputs of the same pipeline still need. */
  @Override
  public void checkRewind(Address was, Address is) {
    if (was.pipeline().equals(is.pipeline()) || shareASlot(was, is) || hasNoSnapshot(is)) {
      throw new IllegalArgumentException(
          "input '%s' can't go back, since the slot %s keeps no change that has been committed. Use `reprise repair`, which needs no slot, or read the table anew, in a new pipeline or as a new input"
              .formatted(is.name(), ReplicationSlot.of(was).name()));
    }
  }

  @Override
  public void checkSharing(Address others, Address forks) {
    if (shareASlot(others, forks)) {
      throw new IllegalArgumentException(
          "input '%s' would move the slot %s, which %s still needs. Cancel that pipeline first. Or stop it, run SELECT pg_copy_logical_replication_slot('%2$s', 'COPY'), and add slot=COPY&publication=%s to the input's URL with --in"
              .formatted(
                  forks.name(),
                  ReplicationSlot.of(others).name(),
                  others.pipeline(),
                  ReplicationSlot.of(others).publication()));
    }
  }

  /** With no snapshot, whatever precedes the slot is lost. */
  @Override
  public boolean mustBegin(Address input) {
    return hasNoSnapshot(input);
  }

  private static boolean hasNoSnapshot(Address input) {
    return "false".equals(input.options().get("snapshot"));
  }

  private static boolean shareASlot(Address one, Address other) {
    return ReplicationSlot.of(one).name().equals(ReplicationSlot.of(other).name());
  }

  @Override
  public boolean changesRecords(String option, @Nullable String recorded, @Nullable String value) {
    return List.of("publication", "snapshot").contains(option);
  }
}
