package dev.reprise.store.manifest;

import dev.reprise.store.StoredObject;

/** Whole lines that a task wrote to {@code route}, which become one file of {@code output}. */
public record StagedPart(String output, int route, StoredObject object, long lines) {}
