package dev.reprise.store.manifest;

import dev.reprise.store.StoredObject;

/** An immutable, sorted piece of state, of which a snapshot uses the given key groups. */
public record Run(StoredObject object, int firstKeyGroup, int lastKeyGroup) {}
