package dev.reprise.connect.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** An input in memory, in which an object's version goes by its bytes, as on S3. */
final class TestBucket {
  /** When objects were last modified. */
  final Map<String, Long> times = new ConcurrentHashMap<>();

  final AtomicInteger requests = new AtomicInteger();

  /** Those that the test's own thread made. Rounds in the background come by the clock. */
  final AtomicInteger listings = new AtomicInteger();

  /** Whether equal objects get different versions, as in a bucket that encrypts with KMS. */
  volatile boolean encrypts;

  interface Hook {
    void take(String method, String name) throws IOException;
  }

  /** May refuse a request. */
  volatile Hook onRequest = (_, _) -> {};

  private final MemoryStore objects = new MemoryStore();

  /** Each character is one byte. */
  synchronized void put(String name, String text) throws IOException {
    objects.put(name, ByteBuffer.wrap(text.getBytes(ISO_8859_1)));
  }

  synchronized void delete(String name) throws IOException {
    objects.delete(name);
  }

  Store open() {
    return (Store)
        Proxy.newProxyInstance(
            Store.class.getClassLoader(),
            new Class<?>[] {Store.class},
            (_, method, arguments) -> {
              requests.incrementAndGet();
              onRequest.take(
                  method.getName(),
                  arguments != null && arguments[0] instanceof String it ? it : "");
              try {
                return switch (method.getName()) {
                  case "listVersions" -> list();
                  case "version" -> version((String) arguments[0]);
                  default -> method.invoke(objects, arguments);
                };
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  private synchronized List<Store.Versioned> list() throws IOException {
    listings.addAndGet(Thread.currentThread().isVirtual() ? 0 : 1);
    List<Store.Versioned> all = new ArrayList<>();
    for (Store.Listed it : objects.list("", "")) {
      long time = times.getOrDefault(it.name(), 0L);
      all.add(new Store.Versioned(it.name(), it.length(), version(it.name()), time));
    }
    return all;
  }

  private String version(String name) throws IOException {
    return (encrypts ? name : "") + new String(objects.read(name), ISO_8859_1);
  }
}
