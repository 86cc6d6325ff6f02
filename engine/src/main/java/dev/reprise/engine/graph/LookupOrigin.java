package dev.reprise.engine.graph;

import org.jspecify.annotations.Nullable;

/**
 * What decides a lookup's answers, beside its question and its client.
 *
 * @param table its URL, if the lookup asks one
 */
public record LookupOrigin(@Nullable String table, Class<?> answerType) {}
