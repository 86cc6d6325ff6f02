package dev.reprise.api;

import org.jspecify.annotations.Nullable;

/**
 * A record of input that was set aside. It is in {@code text} if it is UTF-8, and else in {@code
 * bytes}.
 *
 * @param partition the file, or the topic's partition
 * @param position its line in the file, counted from 1, or its offset in the partition
 */
@SuppressWarnings("ArrayRecordComponent") // Passed on, never compared.
public record DeadLetter(
    String input,
    String partition,
    long position,
    String error,
    @Nullable String text,
    byte @Nullable [] bytes) {}
