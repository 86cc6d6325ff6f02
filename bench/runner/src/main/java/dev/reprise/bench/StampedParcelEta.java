package dev.reprise.bench;

import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.examples.parceleta.Estimate;
import dev.reprise.examples.parceleta.ParcelEta;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;

/**
 * parcel-eta itself, with one more step before its estimates are written: a filter that keeps them
 * all, and notes the time of a sample in a mapped file. The file outlives a killed node, and a scan
 * that is processed again is stamped again.
 */
public final class StampedParcelEta implements PipelineDefinition {
  /** The scans whose id is a multiple of this are stamped. */
  static final int EVERY = 16;

  @Override
  public void define(Pipeline pipeline) {
    LongBuffer stamps = map(pipeline.parameter("stamps"));
    new ParcelEta().define((Pipeline) watch(Pipeline.class, pipeline, stamps));
  }

  static LongBuffer map(String stamps) {
    try (var file = new RandomAccessFile(stamps, "rw")) {
      return file.getChannel().map(FileChannel.MapMode.READ_WRITE, 0, file.length()).asLongBuffer();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Follows the calls that define the pipeline. No record passes through these proxies. */
  private static Object watch(Class<?> type, Object target, LongBuffer stamps) {
    return Proxy.newProxyInstance(
        type.getClassLoader(),
        new Class<?>[] {type},
        (_, method, arguments) -> {
          boolean last = method.getName().equals("writeTo") && arguments[0].equals("estimates");
          Object result = method.invoke(last ? stamp((Flow<?>) target, stamps) : target, arguments);
          Class<?> next = method.getReturnType();
          return next.isInterface() ? watch(next, result, stamps) : result;
        });
  }

  private static Flow<?> stamp(Flow<?> estimates, LongBuffer stamps) {
    return estimates.filter(estimate -> {
      long id = ((Estimate) estimate).scanId();
      if (id % EVERY == 0) {
        // On Linux, all processes read the same monotonic clock.
        stamps.put((int) (id / EVERY), System.nanoTime());
      }
      return true;
    });
  }
}
