package dev.reprise.runtime.exchange;

import java.util.Set;

/** Ends {@code epoch}, and names the operators to record in the next one. */
public record Barrier(long epoch, Set<String> captureNext) {}
