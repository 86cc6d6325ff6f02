package dev.reprise.bench;

import static java.nio.file.StandardWatchEventKinds.ENTRY_CREATE;

import java.io.IOException;
import java.nio.file.ClosedWatchServiceException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Watches output folders as their reader would, for when each epoch's last file appears. */
final class Arrivals implements AutoCloseable {
  private static final Pattern EPOCH = Pattern.compile("-e([0-9]{10})-.*\\.jsonl$");

  private final WatchService watcher = FileSystems.getDefault().newWatchService();
  private final Map<Long, Long> lastMillis = new ConcurrentHashMap<>();

  Arrivals(Collection<String> folders) throws IOException {
    for (String folder : folders) {
      Files.createDirectories(Path.of(folder)).register(watcher, ENTRY_CREATE);
    }
    Thread.ofPlatform().daemon().start(this::watch);
  }

  private void watch() {
    try {
      while (true) {
        WatchKey key = watcher.take();
        for (var event : key.pollEvents()) {
          Matcher name = EPOCH.matcher(String.valueOf(event.context()));
          if (name.find()) {
            lastMillis.put(Long.parseLong(name.group(1)), System.currentTimeMillis());
          }
        }
        key.reset();
      }
    } catch (InterruptedException | ClosedWatchServiceException _) {
      // The run is over.
    }
  }

  /** By the wall clock, for each epoch that had output. */
  Map<Long, Long> lastMillis() {
    return Map.copyOf(lastMillis);
  }

  @Override
  public void close() throws IOException {
    watcher.close();
  }
}
