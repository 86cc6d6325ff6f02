package dev.reprise.store.manifest;

/**
 * What a source's coordinator has decided.
 *
 * @param loaded whether it says that the source has given all of its snapshot
 */
public record CoordinatorState(String text, boolean loaded) {}
