package dev.reprise.api;

/**
 * A pipeline's code. A jar names its one implementation in {@code
 * META-INF/services/dev.reprise.api.PipelineDefinition}.
 */
@FunctionalInterface
public interface PipelineDefinition {
  /**
   * Describes the dataflow. It is called once for each task, so tasks share no function instances,
   * and it must describe the same dataflow each time.
   */
  void define(Pipeline pipeline);
}
