package dev.reprise.connect.rewind;

/**
 * What a command knows as it has a place put back.
 *
 * @param undoneUntil the last epoch that can have changed the place, or 0 if a lost history may
 *     have, or rows that were sent at least once
 * @param unshared whether all that the place holds may be taken for the pipeline's own
 */
public record RewindTerms(long undoneUntil, boolean unshared) {}
