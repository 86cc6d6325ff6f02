package dev.reprise.history.lines;

import org.jspecify.annotations.Nullable;

/**
 * How the lines of one route are named in one epoch.
 *
 * @param published with a line's number, the id under which production published it
 * @param added with a change's number, the id of a line that only the run has
 * @param causes null for an epoch that is not run
 */
record RouteIds(
    String output,
    KeySpace space,
    String published,
    String added,
    @Nullable RecordedCauses causes) {
  String table() {
    return space.table();
  }
}
