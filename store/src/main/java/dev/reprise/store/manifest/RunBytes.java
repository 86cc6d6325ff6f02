package dev.reprise.store.manifest;

/**
 * The sizes of a commit's runs.
 *
 * @param state those that its tasks read
 * @param superseded those that captures read before it, and don't read in it
 * @param spent those that only tasks read, and that it has let go
 */
public record RunBytes(long state, long superseded, long spent) {}
