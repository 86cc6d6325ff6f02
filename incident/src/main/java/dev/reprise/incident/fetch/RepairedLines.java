package dev.reprise.incident.fetch;

import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.EventId;
import dev.reprise.replay.OutputId;
import dev.reprise.replay.stored.Archive;
import dev.reprise.store.manifest.CorrectedIds;
import dev.reprise.store.manifest.RepairedState;
import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Leads from a line that a repair published, which no event wrote, to the one that it corrects, or
 * else to the event that it comes from.
 */
final class RepairedLines {
  private static final Pattern ADDED = Pattern.compile(".*\\.e(\\d+)\\.r\\d+\\.c\\d+");

  private RepairedLines() {}

  /** Any other id stays as it is, less the end that {@code sendTo} gave it. */
  static String original(Archive archive, String id) throws IOException, CannotVerify {
    if (EventId.parse(id) != null) {
      return id;
    }
    OutputId own = OutputId.parse(id);
    String token = OutputId.tokenIn(id);
    if (token != null) {
      if (archive
          .history()
          .epoch(own.epoch())
          .filter(it -> !token.equals(it.token()))
          .isPresent()) {
        throw new IllegalArgumentException(
            "%s has no output %s: another pipeline sent it, or a history that a restore left behind"
                .formatted(archive.pipeline(), id.strip()));
      }
      return own.toString();
    }
    String repair =
        archive
            .history()
            .epoch(own.epoch())
            .filter(it -> it.attempt() == own.attempt() && own.task() == 0)
            .flatMap(RepairedState::idIn)
            .orElse(null);
    String corrected =
        repair == null
            ? null
            : new CorrectedIds(
                    archive.store(),
                    archive.pipeline(),
                    repair,
                    own.epoch(),
                    own.operator(),
                    own.route())
                .of(own.line());
    if (corrected == null) {
      return id;
    }
    Matcher added = ADDED.matcher(corrected);
    if (added.matches()) {
      throw new CannotVerify(
          "%s is the correction %s of a repair, whose fix wrote it in epoch %s where production wrote no line. See its key's events with `reprise trace %s --key K`"
              .formatted(id, corrected, added.group(1), archive.pipeline()));
    }
    return corrected;
  }
}
