package dev.reprise.runtime.sink;

import dev.reprise.api.connect.Sink;
import dev.reprise.store.Content;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.OutputFolder;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Makes each part a file of a folder. */
public final class FolderSink implements Sink {
  private final Store store;
  private final Store folder;
  private final String pipeline;
  private final String name;
  private final Executor threads;
  private @Nullable OutputFolder claimed;

  /** {@code store} holds the parts. The sink closes the folder. */
  public FolderSink(Store store, Store folder, String pipeline, String name, Executor threads) {
    this.store = store;
    this.folder = folder;
    this.pipeline = pipeline;
    this.name = name;
    this.threads = threads;
  }

  @Override
  public void publish(Output output) throws IOException {
    if (claimed == null) {
      claimed = OutputFolder.claim(store, pipeline, name, folder);
    }
    Map<String, Content> files = new HashMap<>();
    output.parts().forEach(part -> files.put(part.name(), ((StagedOutput) part)::writeTo));
    claimed.publish(output.epoch(), output.committed(), files, output.commits()::check, threads);
  }

  @Override
  public void close() {
    folder.close();
  }
}
