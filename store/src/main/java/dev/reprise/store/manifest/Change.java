package dev.reprise.store.manifest;

import java.util.List;

/** One numbered object of the manifest. Its entries take effect together, in order. */
public record Change(long number, Fence fence, long timeMillis, List<Entry> entries) {}
