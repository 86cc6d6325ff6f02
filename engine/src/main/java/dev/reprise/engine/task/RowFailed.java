package dev.reprise.engine.task;

/** Says that the row at the cursor failed, as opposed to the state or the task around it. */
final class RowFailed extends RuntimeException {
  final Throwable thrown;

  RowFailed(Throwable thrown) {
    super(null, null, false, false);
    this.thrown = thrown;
  }
}
