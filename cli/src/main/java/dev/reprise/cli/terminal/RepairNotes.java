package dev.reprise.cli.terminal;

import dev.reprise.client.AppliedRepair;
import dev.reprise.client.LastValues;
import dev.reprise.replay.bundle.Plurals;
import dev.reprise.store.manifest.RepairedState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Says what an applied repair has written, and what it has left. */
public final class RepairNotes {
  private RepairNotes() {}

  /** Returns whether every key that differs gets its right value. */
  public static boolean print(AppliedRepair repair, Path folder) throws IOException {
    print(repair.count(), folder);
    List<String> refusals = repair.awaitRefusals();
    refusals.forEach(Terminal::note);
    return refusals.isEmpty()
        && repair.count().unknown().isEmpty()
        && repair.count().merged().isEmpty();
  }

  private static void print(LastValues.Count count, Path folder) {
    Path file = folder.resolve(RepairedState.CORRECTIONS);
    count
        .keys()
        .forEach((output, keys) ->
            Terminal.note(
                "%s gets the right value for %s".formatted(output, Plurals.of(keys, "key"))));
    count
        .left()
        .forEach((output, lines) ->
            Terminal.note(
                "%s is a folder or has lines that replace nothing; apply its %s in %s by hand"
                    .formatted(output, Plurals.of(lines, "correction"), file)));
    count
        .unknown()
        .keySet()
        .forEach(output ->
            Terminal.note(
                "%s has keys whose values are not known, which stay as they are; mend those by hand from the lines marked lastValueUnknown or undoes in %s"
                    .formatted(output, file)));
    count
        .merged()
        .forEach((output, keys) ->
            keys.forEach(key ->
                Terminal.note(
                    "%s has one row for %s and another key, which stays as it is; mend it by hand"
                        .formatted(output, key))));
    count
        .leftIfEvents()
        .keySet()
        .forEach(output ->
            Terminal.note(
                "if the messages of %s are events that replace nothing, apply its withdrawals and its marked lines in %s by hand"
                    .formatted(output, file)));
  }
}
