package dev.reprise.flink;

import dev.reprise.api.Flow;
import dev.reprise.api.Format;
import dev.reprise.api.Pipeline;
import java.util.HashSet;
import java.util.Set;
import org.apache.flink.api.common.ExecutionConfig;
import org.apache.flink.api.common.functions.RichFunction;
import org.apache.flink.api.common.serialization.DeserializationSchema;
import org.apache.flink.api.common.serialization.SerializationSchema;

/**
 * Where the wiring of a job that was written for Flink starts. Make one in each call of {@code
 * define}, and give it new instances of the job's functions and schemas.
 *
 * <p>A function is opened as it is wired, since its state must be known before any record. So
 * {@code open} runs wherever {@code define} does: in each task, in {@code submit} and in replays.
 */
public final class FlinkJob {
  final Pipeline pipeline;
  final ClassLoader classes = Thread.currentThread().getContextClassLoader();
  final Set<Class<?>> neverClosed = new HashSet<>();
  final Set<Class<?>> keyedByAllFields = new HashSet<>();
  final Set<String> neverCalled = new HashSet<>();
  ExecutionConfig.GlobalJobParameters parameters = new ExecutionConfig.GlobalJobParameters();
  boolean reportsOneTask;

  /** The event time of the record that this task's steps are handling. */
  long time;

  public FlinkJob(Pipeline pipeline) {
    this.pipeline = pipeline;
  }

  /** Accepts functions of this class though they have a {@code close}, which is never called. */
  public FlinkJob neverClosing(Class<? extends RichFunction> function) {
    neverClosed.add(function);
    return this;
  }

  /**
   * Accepts functions that name a method which is not hosted, such as {@code applyToKeyedState}. An
   * event that calls it still fails.
   */
  public FlinkJob neverCalling(String method) {
    neverCalled.add(method);
    return this;
  }

  /**
   * Accepts keys of this class though its {@code equals} leaves out a field. As on RocksDB, keys
   * that differ only there have separate state.
   */
  public FlinkJob keyingByAllFields(Class<?> key) {
    keyedByAllFields.add(key);
    return this;
  }

  /** Tells every function that asks that it is task 0 of 1, which suits those that only log it. */
  public FlinkJob reportingOneTask() {
    reportsOneTask = true;
    return this;
  }

  /** Stands for {@code setGlobalJobParameters}, and takes a {@code ParameterTool}. */
  public FlinkJob globalJobParameters(ExecutionConfig.GlobalJobParameters given) {
    parameters = given;
    return this;
  }

  /** Adds a source that gives each message's value, or each line of a file, to the schema. */
  public <T> FlinkInput<T> read(String name, FlinkType<T> type, DeserializationSchema<T> schema) {
    return read(name, type, format(schema));
  }

  /** Adds a source in one of Reprise's formats, or in one that {@code format} has made. */
  public <T> FlinkInput<T> read(String name, FlinkType<T> type, Format<? super T> format) {
    return FlinkInput.of(this, name, type, format);
  }

  /** Takes a flow that Reprise's own steps made. */
  public <T> FlinkStream<T> from(Flow<T> flow, FlinkType<T> type) {
    return new FlinkStream<>(this, type, flow.only(type.carried()), Timing.UNKNOWN);
  }

  /** Opens a schema as an input's format. */
  public <T> SchemaFormat<T> format(DeserializationSchema<T> schema) {
    return SchemaFormat.reading(pipeline, schema);
  }

  /** Opens a schema as an output's format, as for {@link Format#envelope}. */
  public <T> SchemaFormat<T> outputFormat(SerializationSchema<T> schema) {
    return SchemaFormat.writing(pipeline, schema);
  }

  <T> StoredForm<T> formOf(FlinkType<T> type) {
    return new StoredForm<>(type, classes);
  }
}
