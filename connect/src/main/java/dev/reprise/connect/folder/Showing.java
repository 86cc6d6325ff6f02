package dev.reprise.connect.folder;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.reprise.connect.folder.OutputFolder.Hiding;
import dev.reprise.connect.folder.OutputFolder.Outcome;
import dev.reprise.store.Content;
import dev.reprise.store.Deferring;
import dev.reprise.store.RenamingStore;
import dev.reprise.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One try at bringing a mark's files into view, which deals with copies that have gone.
 *
 * <p>A copy that is gone, and whose file is absent, may have been shown and moved away. It may also
 * have been deleted, or lost by a server that crashed. Writing it again could double it, and going
 * on could lose it. So it is taken for shown only after a plain change of leader, and in a
 * directory only if its rename was noted. If nothing proves it, it gets one of the {@link
 * KeptFiles}. Otherwise the output stops and asks. These notes beside the mark serve later leaders:
 *
 * <pre>
 * MARK-FILE.doubt   the file may never have appeared. If the mark is deleted, it is written again
 * MARK-asked        every file in doubt has had its note, so one that lacks it has been seen
 * MARK-again-ID     the ticket that replaces one which the server has spoilt
 * </pre>
 */
final class Showing {
  /** A server may discard tickets by itself after a day. */
  private static final long TRUSTED_MILLIS = Duration.ofHours(20).toMillis();

  /** It comes last, so that no reader's pattern takes the note for the file. */
  private static final String DOUBT = ".doubt";

  private static final String ASKED = "-asked";

  private final Store folder;
  private final Hiding hiding;
  private final String mark;
  private final MarksUnderWay.OfMark memory;

  /** By the name of their note. */
  private final Map<String, String> replacements = new HashMap<>();

  /**
   * Reads the replacements among {@code notes}. The mark must be read after that: a slow leader may
   * make one again once the files are out, but by then the mark is spent or is not the newest.
   */
  Showing(Store folder, Hiding hiding, String mark, List<String> notes, MarksUnderWay.OfMark memory)
      throws IOException {
    this.folder = folder;
    this.hiding = hiding;
    this.mark = mark;
    this.memory = memory;
    for (String name : notes) {
      if (name.startsWith(mark + "-again-")) {
        replacements.put(name, new String(folder.read(name), UTF_8));
      }
    }
  }

  /** The name under which the mark's {@link EpochMark#witness} is hidden. */
  static String witness(String mark) {
    return mark + "-witness";
  }

  static String question(String mark) {
    return mark + ASKED;
  }

  static boolean asked(String mark, List<String> notes) {
    return notes.contains(question(mark));
  }

  /** The files that these notes put in doubt. */
  static Set<String> inDoubt(String mark, List<String> notes) {
    String start = mark + "-";
    Set<String> files = new TreeSet<>();
    notes.stream()
        .filter(name -> name.startsWith(start) && name.endsWith(DOUBT))
        .forEach(name -> files.add(name.substring(start.length(), name.length() - DOUBT.length())));
    return files;
  }

  private static String doubt(String mark, String file) {
    return mark + "-" + file + DOUBT;
  }

  private String replacement(String ticket) {
    return mark + "-again-" + UUID.nameUUIDFromBytes(ticket.getBytes(UTF_8));
  }

  /** The ticket that counts for each of the mark's files. */
  Map<String, String> tickets(EpochMark marked) {
    Map<String, String> tickets = new TreeMap<>(marked.tickets());
    tickets.replaceAll((_, first) -> {
      String ticket = first;
      for (int i = 0; i < replacements.size(); i++) {
        ticket = replacements.getOrDefault(replacement(ticket), ticket);
      }
      return ticket;
    });
    return tickets;
  }

  /** Throws if it had to replace a copy, which the next try shows. */
  Map<String, Outcome> show(EpochMark marked, Map<String, Content> files, Executor threads)
      throws IOException {
    Map<String, String> tickets = tickets(marked);
    Map<String, Outcome> outcomes = hiding.show(mark, tickets, memory, threads);
    for (var file : outcomes.entrySet()) {
      if (file.getValue() == Outcome.SPOILT) {
        replace(file.getKey(), requireNonNull(tickets.get(file.getKey())), files);
      }
    }
    if (outcomes.containsValue(Outcome.SPOILT)) {
      throw new IOException(folder.url() + " lost unfinished uploads, which have been made again");
    }
    return outcomes;
  }

  private void replace(String file, String spoilt, Map<String, Content> files) throws IOException {
    Content content = files.get(file);
    if (content == null) {
      throw new IOException(
          "%s has lost the upload of %s; give the output its earlier format and compression"
              .formatted(folder.url(), file));
    }
    String fresh = hiding.hide(mark, file, content);
    memory.unused().add(fresh);
    folder.create(replacement(spoilt), fresh.getBytes(UTF_8));
  }

  /** Keeps a copy of a file that is taken on trust, and returns whether it could. */
  interface Keeper {
    boolean keep(String file) throws IOException;
  }

  /** The files that may never have appeared. {@code notes} were listed after they were shown. */
  Set<String> doubtful(
      EpochMark marked, Map<String, Outcome> outcomes, List<String> notes, Keeper keeper)
      throws IOException {
    Set<String> noted = inDoubt(mark, notes);
    boolean trusted = !outcomes.containsValue(Outcome.GONE) || trusts(marked, notes);
    Set<String> doubtful = new TreeSet<>();
    for (var each : outcomes.entrySet()) {
      String file = each.getKey();
      boolean suspect =
          each.getValue() == Outcome.GONE
              && (!trusted || noted.contains(file) || lacksNoteOfMove(marked, file, notes));
      if (each.getValue() == Outcome.LOST || (suspect && !folder.has(file))) {
        doubtful.add(file);
      } else if (each.getValue() == Outcome.GONE
          && !asked(mark, notes)
          && wentWithoutTrace(marked, file)
          && (wouldHaveLeftATrace(file, notes) || !keeper.keep(file))) {
        doubtful.add(file);
      }
    }
    return doubtful;
  }

  /** Whether the folder lacks the file, and shows neither its move nor its deletion. */
  private boolean wentWithoutTrace(EpochMark marked, String file) throws IOException {
    if (folder instanceof RenamingStore directory) {
      String ticket = requireNonNull(marked.tickets().get(file));
      return !memory.used().contains(ticket)
          && !directory.has(file)
          && directory.moveWasOnlyBegun(ticket);
    }
    // A reader may delete the file meanwhile, so its trace is looked for last.
    return folder instanceof Deferring bucket && !bucket.has(file) && !bucket.showsDeletionOf(file);
  }

  /** Whether the bucket shows the reader's last deletion. */
  private boolean wouldHaveLeftATrace(String file, List<String> notes) throws IOException {
    String sample = earlierSample(notes);
    return sample != null
        && folder instanceof Deferring bucket
        && bucket.holder(sample).equals(bucket.holder(file))
        && bucket.showsDeletionOf(sample);
  }

  /** Releases that named no witness noted no moves, and an operator's answer stands for a note. */
  private boolean lacksNoteOfMove(EpochMark marked, String file, List<String> notes)
      throws IOException {
    String ticket = requireNonNull(marked.tickets().get(file));
    return folder instanceof RenamingStore directory
        && marked.witness() != null
        && !asked(mark, notes)
        && !memory.used().contains(ticket)
        && directory.lacksNoteOfMove(ticket);
  }

  /**
   * Whether another leader's copy that has gone was shown. That leader may have died along with the
   * server, so this is believed only where a reader is seen to move files away.
   */
  private boolean trusts(EpochMark marked, List<String> notes) throws IOException {
    if (asked(mark, notes)) {
      return true;
    }
    if (isSweptAway(marked)) {
      return false;
    }
    if (!hiding.isAPath() && System.currentTimeMillis() - marked.madeMillis() > TRUSTED_MILLIS) {
      return false;
    }
    String sample = earlierSample(notes);
    // A directory's leader deletes the earlier mark once it has shown every file.
    return sample == null ? hiding.isAPath() : !folder.has(sample);
  }

  /** A file that was shown before this mark's, if an earlier mark names one. */
  private @Nullable String earlierSample(List<String> notes) throws IOException {
    for (String earlier : notes.reversed()) {
      if (earlier.length() == mark.length() && earlier.compareTo(mark) < 0) {
        String sample = EpochMark.parse(earlier, folder.read(earlier), Set.of()).sample();
        if (sample != null) {
          return sample;
        }
      }
    }
    return null;
  }

  private boolean isSweptAway(EpochMark marked) throws IOException {
    try {
      return marked.witness() != null && !hiding.holds(witness(mark), marked.witness());
    } catch (AccessDeniedException _) {
      return false; // A bucket need not allow the question.
    }
  }

  /** Notes the doubt for later leaders, and returns the question for the operator. */
  IOException ask(EpochMark marked, Set<String> doubtful, List<String> notes) throws IOException {
    Set<String> noted = inDoubt(mark, notes);
    for (String file : doubtful) {
      if (!noted.contains(file)) {
        folder.put(doubt(mark, file), ByteBuffer.wrap(file.getBytes(UTF_8)));
      }
    }
    if (!asked(mark, notes)) {
      folder.put(question(mark));
    }
    // The notes now stand for this node's doubts, and one that is deleted must not come back.
    memory.unused().removeAll(tickets(marked).values());
    return new IOException(
        ("can't tell whether %s in %s appeared and moved away, or was lost unseen, as when the"
                + " server crashes or something deletes unfinished files. If no reader has had"
                + " them, delete %s there, and they are written again. If a reader has had each,"
                + " replace that with an empty object. If it has had some, first delete the"
                + " object %s for each of those")
            .formatted(String.join(", ", doubtful), folder.url(), mark, doubt(mark, "FILE")));
  }
}
