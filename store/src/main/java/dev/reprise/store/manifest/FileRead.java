package dev.reprise.store.manifest;

/**
 * How far a followed file that is no partition now was once read.
 *
 * @param offset with {@code note}, the reader's cursor
 * @param goneMillis when it was found to be gone, or 0
 */
public record FileRead(String name, long offset, String note, long lines, long goneMillis) {}
