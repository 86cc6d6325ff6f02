package dev.reprise.store.manifest;

/** The bytes and lines read so far from a source's partition, and its watermark. */
public record Position(int partition, long offset, long lines, long watermark) {}
