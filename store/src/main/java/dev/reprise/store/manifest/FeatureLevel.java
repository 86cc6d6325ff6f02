package dev.reprise.store.manifest;

import dev.reprise.store.Damaged;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The version of the formats and rules that a process writes by. It is the cluster's feature level,
 * as far as the process has heard, so the nodes of two releases can share a store. It only rises.
 */
public final class FeatureLevel {
  /** The levels at which a release can run. It reads the formats of all earlier ones too. */
  public record Supported(int oldest, int newest) {
    public static final Supported BY_THIS_RELEASE = new Supported(5, VersionedJson.VERSION);
  }

  private final Supported supported;
  private final AtomicInteger level;

  public FeatureLevel(Supported supported) {
    this.supported = supported;
    level = new AtomicInteger(supported.oldest);
  }

  public Supported supported() {
    return supported;
  }

  public int get() {
    return level.get();
  }

  /** Notes that the cluster has reached a level, and returns whether this release can follow. */
  public boolean reach(int found) {
    if (found > supported.newest) {
      return false;
    }
    level.accumulateAndGet(found, Math::max);
    return true;
  }

  /** Why a node can't run in a cluster of a level that it could not {@link #reach}. */
  public String refusalToRun(int found) {
    return "the cluster is at feature level %d, and this release supports up to %d. A level can't be lowered, so run a later release"
        .formatted(found, supported.newest);
  }

  public byte[] seal(Object value) {
    return VersionedJson.seal(value, get());
  }

  /** The object may be the first news of a level. What is made from it must not claim a lower. */
  public <T> T open(String name, byte[] bytes, Class<T> type) throws Damaged {
    T value = VersionedJson.open(name, bytes, type);
    if (!reach(VersionedJson.versionOf(bytes))) {
      throw new Damaged(name + " was written by a newer version of Reprise");
    }
    return value;
  }
}
