package dev.reprise.store.manifest;

import java.util.Set;

/**
 * The names of objects that have left the snapshots.
 *
 * @param spent those of them that no capture ever read
 */
public record DepartedRuns(Set<String> all, Set<String> spent) {}
