package dev.reprise.cli.terminal;

import dev.reprise.store.Store;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** A command about one pipeline of a store. */
public abstract class PipelineCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "NAME", description = "The pipeline.")
  public String name;

  @Mixin public StoreOption storeOption;

  /** Returns the exit code. */
  protected abstract int run(Store store) throws Exception;

  @Override
  public final Integer call() throws Exception {
    try (Store store = storeOption.open()) {
      return run(store);
    }
  }
}
