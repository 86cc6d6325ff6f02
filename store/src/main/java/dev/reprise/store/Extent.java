package dev.reprise.store;

/** A checksummed range of an object. */
public record Extent(String object, long offset, int length, int crc32c) {}
