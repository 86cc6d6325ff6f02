package dev.reprise.history.lines;

/**
 * How the lines of one route are named in one epoch.
 *
 * @param published with a line's number, the id under which production published it
 * @param added with a change's number, the id of a line that only the run has
 */
record RouteIds(String output, KeySpace space, String published, String added) {
  String table() {
    return space.table();
  }
}
