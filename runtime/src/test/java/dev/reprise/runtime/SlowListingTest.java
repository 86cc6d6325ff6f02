package dev.reprise.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.LedgerSnapshot.Question;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/** Each barrier costs a listing, and that must not take all of a task's time. */
class SlowListingTest {
  private static final int BARRIERS = 4;
  private static final PipelineDefinition LENGTHS =
      pipeline ->
          pipeline
              .read("in", String.class)
              .untimed()
              .map(Integer.class, SlowListingTest::slowly)
              .writeTo("out");

  /** Stands for S3 in this module's tests: a bucket with a backlog, which is slow to list. */
  public static final class SlowBucket implements Stores.Provider {
    @Override
    public String scheme() {
      return "s3";
    }

    @Override
    public Store open(String url) {
      var listings = new AtomicInteger();
      var bucket = new MemoryStore();
      String line = '"' + "x".repeat(4_000) + "\"\n";
      bucket.put("a", ByteBuffer.wrap(line.repeat(1_000).getBytes(UTF_8)));
      return (Store)
          Proxy.newProxyInstance(
              Store.class.getClassLoader(),
              new Class<?>[] {Store.class},
              (_, method, arguments) -> {
                if (method.getName().equals("listVersions")) {
                  Thread.sleep(300);
                  if (url.contains("twins") && listings.incrementAndGet() > 1) {
                    bucket.put("b", ByteBuffer.wrap("\"\"\n".getBytes(UTF_8)));
                    bucket.put("c", ByteBuffer.wrap("\"\"\n".getBytes(UTF_8)));
                  }
                }
                return method.getName().equals("version") ? "1" : method.invoke(bucket, arguments);
              });
    }
  }

  private static int slowly(String line) {
    LockSupport.parkNanos(5_000_000);
    return line.length();
  }

  @Test
  void aBacklogIsReadThoughTheNextBarrierIsAlwaysDue() throws Exception {
    try (var run = new LocalPipeline(LENGTHS, "s3://slow/in?follow=true").start(1)) {
      for (int i = 0; i < BARRIERS; i++) {
        run.inject();
      }
      run.await(Report.Checkpointed.class);
      long read = 0;
      for (int i = 1; i < BARRIERS; i++) {
        read += run.await(Report.Checkpointed.class).snapshots().getFirst().events();
      }
      assertThat(read).as("records after the first barrier").isPositive();
    }
  }

  @Test
  void aBacklogIsReadWhileEqualObjectsAsk() throws Exception {
    try (var run = new LocalPipeline(LENGTHS, "s3://slow/twins?follow=true").start(1)) {
      for (long read = 0; read < 1_000; read += run.snapshots.getFirst().events()) {
        run.commit();
      }
      assertThat(run.snapshots.getFirst().questions())
          .extracting(Question::file)
          .containsExactly("c");
    }
  }
}
