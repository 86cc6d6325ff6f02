package dev.reprise.connect.ledger;

/**
 * What was read of one of the files that have had a name.
 *
 * @param note that of the reader's cursor at {@code length}
 * @param gaveRecords false if it had only a header, which any number of files may share
 */
public record FileGeneration(
    long length, int crc32c, long lines, String note, boolean gaveRecords) {}
