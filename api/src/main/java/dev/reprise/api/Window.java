package dev.reprise.api;

/** A span of event time in epoch milliseconds; {@code end} is exclusive. */
public record Window(long start, long end) {}
