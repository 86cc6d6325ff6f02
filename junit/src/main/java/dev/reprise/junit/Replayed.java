package dev.reprise.junit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.json.JsonLines;
import dev.reprise.data.json.LineReader;
import dev.reprise.incident.keep.Approval;
import dev.reprise.incident.keep.Transcript;
import dev.reprise.replay.describe.Divergence;
import dev.reprise.replay.verify.Verdict;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * What the project's code did with an incident. A bundle holds production's wrong output, so a fix
 * must differ from it: reproducing and guarding against regression are separate assertions.
 */
public final class Replayed {
  private final Transcript transcript;
  private final Path resources;

  /** What to add to a failure, if something other than the code may have caused it. */
  private final Supplier<String> note;

  Replayed(Transcript transcript, Path resources, Supplier<String> note) {
    this.note = note;
    this.resources = resources;
    this.transcript = transcript;
  }

  /** Asserts that the code still does exactly what production did. */
  public Replayed assertMatchesProduction() {
    if (transcript.verdict().verdict() != Verdict.Outcome.IDENTICAL) {
      throw new AssertionError(transcript.verdict() + note.get(), transcript.thrown());
    }
    return this;
  }

  /** Asserts that all before this event of its epoch matches production, and that it does not. */
  public Replayed assertFirstDivergenceAt(long event) {
    Divergence divergence = transcript.verdict().divergence();
    if (divergence == null || divergence.event() != event) {
      throw new AssertionError(
          "expected a divergence at event "
              + event
              + ", but got "
              + transcript.verdict()
              + note.get());
    }
    return this;
  }

  /**
   * Asserts that the outputs are the lines of a file under {@code src/test/resources}. With {@code
   * -Dreprise.approve=true} it writes the file instead.
   */
  public Replayed assertMatchesApproved(String resource) {
    return matches(resource, false);
  }

  /** As {@link #assertMatchesApproved}, with each key's final state and timer after the outputs. */
  public Replayed assertMatchesApprovedWithState(String resource) {
    return matches(resource, true);
  }

  private Replayed matches(String resource, boolean withState) {
    checkRanToTheEnd();
    Path file = resources.resolve(resource);

    String remedy = "If that is right, run with -D" + Approval.FLAG + "=true and review the diff.";
    try {
      if (Boolean.getBoolean(Approval.FLAG)) {
        Files.write(file, Approval.file(transcript.lines(withState)));
      } else if (!Files.exists(file)) {
        throw new AssertionError(file + " is missing, so no output is approved.\n" + remedy);
      }
      transcript
          .differenceFrom(Files.readAllLines(file), withState)
          .ifPresent(difference -> {
            throw new AssertionError(file + ": " + difference + note.get() + "\n" + remedy);
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return this;
  }

  /** The records that the code wrote to the output called {@code output}, in order. */
  public <T> List<T> outputs(String output, Class<T> type) {
    checkRanToTheEnd();
    LineReader<T> reader = JsonLines.reader(type);
    return transcript.outputs().stream()
        .filter(line -> line.sink() && line.to().equals(output))
        .map(line ->
            Objects.requireNonNull(reader.read(new ByteReader(line.json().getBytes(UTF_8)))))
        .toList();
  }

  /** The one record of an output that matches, failing the test if there are more or none. */
  public <T> T single(String output, Class<T> type, Predicate<? super T> matches) {
    List<T> found = outputs(output, type).stream().filter(matches).toList();
    if (found.size() != 1) {
      throw new AssertionError("expected one such record in " + output + ", but got " + found);
    }
    return found.getFirst();
  }

  private void checkRanToTheEnd() {
    if (transcript.thrown() != null) {
      throw new AssertionError(
          "the pipeline threw " + transcript.thrown() + note.get(), transcript.thrown());
    }
  }
}
