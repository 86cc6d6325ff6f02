package dev.reprise.store;

/** An immutable object in the store, with what it takes to check it. */
public record StoredObject(String name, long length, int crc32c) {}
