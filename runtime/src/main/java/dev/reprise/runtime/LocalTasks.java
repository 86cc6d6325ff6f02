package dev.reprise.runtime;

/** A deployment whose tasks run in this process. */
public interface LocalTasks extends Deployment {
  /** Whether a source here has a backlog. Any thread may ask. */
  boolean behind();
}
