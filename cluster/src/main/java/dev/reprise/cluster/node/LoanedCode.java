package dev.reprise.cluster.node;

import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.store.StoredObject;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;

/**
 * A pipeline's jar from the node's cache, in a class loader of its own. It passes from one attempt
 * to the next only through {@link KeptCode}, since static fields must not carry what a lost epoch
 * wrote into the epoch that runs it again.
 */
final class LoanedCode implements Closeable {
  final PipelineCode code;
  private final JarCache jars;
  final StoredObject jar;
  private final Path file;

  interface Loading {
    PipelineCode load(Path jar) throws IOException;
  }

  /** Blocks while the jar is fetched. */
  LoanedCode(JarCache jars, StoredObject jar) throws IOException {
    this(jars, jar, PipelineCode::onNode);
  }

  LoanedCode(JarCache jars, StoredObject jar, Loading loading) throws IOException {
    this.jars = jars;
    this.jar = jar;
    this.file = jars.take(jar);
    try {
      this.code = loading.load(file);
    } catch (Throwable e) {
      jars.giveBack(jar, file);
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    try {
      code.threads().endSoon();
      code.close();
    } finally {
      jars.giveBack(jar, file);
    }
  }
}
