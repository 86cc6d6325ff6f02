package dev.reprise.store.manifest;

import dev.reprise.store.Extent;

/**
 * What one task consumed in one epoch.
 *
 * @param index lists the log's blocks, each with its checksum
 * @param rawBytes the log's length before compression
 */
public record TaskLog(String operator, int task, Extent index, long rawBytes) {}
