package dev.reprise.connect.source;

import java.util.Set;

/**
 * What an input's owner has said of the followed files that could be new or a repeat.
 *
 * @param alwaysNew {@code repeats=new}: a file that is written again is new, whatever its bytes
 * @param fresh the questions whose answer is that the file's records are new
 * @param repeats those whose answer is that the records which it shares were read already
 * @param putBack {@code put-back=}: the files that are copies of those which a step back owes
 */
public record FileAnswers(
    boolean alwaysNew, Set<String> fresh, Set<String> repeats, Set<String> putBack) {}
