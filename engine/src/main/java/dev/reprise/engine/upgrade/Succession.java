package dev.reprise.engine.upgrade;

import dev.reprise.engine.connect.Connectors;
import dev.reprise.engine.connect.FolderUrl;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.Version;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides from plans alone whether a version can start from another's snapshots. */
public final class Succession {
  private Succession() {}

  /**
   * Why it can't, or null if it can.
   *
   * @param dropped the operators whose state may be lost
   */
  public static @Nullable String refusal(
      Version was, Submission submission, Plan plan, List<String> dropped) {
    return refusal(was.plan(), was.submission().inputs(), plan, submission.inputs(), dropped);
  }

  /** The same, by each version's plan and the URLs of its inputs. */
  public static @Nullable String refusal(
      Plan was,
      Map<String, String> read,
      Plan plan,
      Map<String, String> reads,
      List<String> dropped) {
    for (Plan.Operator before : was.operators()) {
      String name = before.name();
      Plan.Operator after =
          plan.operators().stream().filter(it -> it.name().equals(name)).findAny().orElse(null);
      if (after == null && !dropped.contains(name)) {
        return "the new code has no operator called '%s', so its %s would be lost. If it was renamed, keep its name; if it is to go, add --drop %s"
            .formatted(name, before.kind() == Plan.Kind.SOURCE ? "position" : "state", name);
      }
      try {
        if (after != null) {
          check(before, after);
          checkInput(read.get(name), reads.get(name));
        }
      } catch (IllegalArgumentException e) {
        return "%s can't carry on from its snapshot: %s. To start it afresh instead, give it a new name and add --drop %s"
            .formatted(name, String.valueOf(e.getMessage()).replaceFirst("\\.$", ""), name);
      }
    }
    return null;
  }

  private static void check(Plan.Operator before, Plan.Operator after) {
    StateUpgrade.between(before, after, 0);
    if (!Objects.equals(before.stateSchema(), after.stateSchema())) {
      String was = StateUpgrade.parse(before.stateSchema()).getDoc();
      String is = StateUpgrade.parse(after.stateSchema()).getDoc();
      if (was != null && !was.equals(is)) {
        throw new IllegalArgumentException("it has state for " + was + ", not for " + is);
      }
    }
    if (!layout(before).equals(layout(after))) {
      throw new IllegalArgumentException("its files would be cut into records in another way");
    }
  }

  private static Class<?> layout(Plan.Operator source) {
    return source.encoding() == null ? Void.class : source.encoding().getClass();
  }

  /** Positions mean nothing in another input, though options such as a rate may change. */
  private static void checkInput(@Nullable String was, @Nullable String is) {
    if (was != null && is != null && !isSameInput(was, is)) {
      throw new IllegalArgumentException("its position is in " + was + ", not in " + is);
    }
  }

  public static boolean isSameInput(String was, String is) {
    return input(was).equals(input(is));
  }

  private static Object input(String url) {
    return Connectors.isFolder(url)
        ? FolderUrl.parse(url)
        : List.of(place(url), url.matches(".*[?&]follow=false(&.*)?"));
  }

  /** A URL without its options. */
  public static String place(String url) {
    return url.replaceFirst("/*(\\?.*)?$", "");
  }
}
