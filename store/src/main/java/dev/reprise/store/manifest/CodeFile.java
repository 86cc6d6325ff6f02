package dev.reprise.store.manifest;

/**
 * The jar or script that a user gave.
 *
 * @param digest equal for two builds of the same code, whenever they were made
 */
public record CodeFile(String name, String digest) {}
