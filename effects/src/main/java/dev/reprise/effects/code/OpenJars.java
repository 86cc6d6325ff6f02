package dev.reprise.effects.code;

import java.io.Closeable;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.JarURLConnection;
import java.net.URI;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.util.HashMap;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/**
 * Reads a loader's jars through one open copy of each. The JDK's URLs open a jar by its path, and a
 * node may lose its files at any time.
 */
final class OpenJars extends URLStreamHandler implements Closeable {
  private final Map<String, JarFile> byUrl = new HashMap<>();

  OpenJars(URL... jars) {
    for (URL jar : jars) {
      try {
        byUrl.put(jar.toString(), new JarFile(new File(URI.create(jar.toString()))));
      } catch (IOException _) {
        // It is a folder, or a file in which the loader will find nothing.
      }
    }
  }

  private @Nullable JarFile holding(URL resource) {
    return byUrl.get(resource.toString().replaceFirst("^jar:(.*?)!/.*", "$1"));
  }

  /** The JDK's own URL can do more, so code gets that for as long as it leads anywhere. */
  URL tieIfLost(URL resource) {
    JarFile jar = holding(resource);
    return jar == null || new File(jar.getName()).exists() ? resource : tie(resource);
  }

  /** The same resource, as a URL that reads the open copy. */
  URL tie(URL resource) {
    try {
      return holding(resource) == null ? resource : URL.of(URI.create(resource.toString()), this);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  protected URLConnection openConnection(URL resource) throws IOException {
    return new JarURLConnection(resource) {
      private JarFile open() throws IOException {
        JarFile jar = byUrl.get(getJarFileURL().toString());
        if (jar == null) {
          throw new FileNotFoundException(url.toString());
        }
        return jar;
      }

      @Override
      public void connect() throws IOException {
        var _ = getJarEntry();
      }

      @Override
      public JarEntry getJarEntry() throws IOException {
        JarEntry entry = getEntryName() == null ? null : open().getJarEntry(getEntryName());
        if (entry == null) {
          throw new FileNotFoundException(url.toString());
        }
        return entry;
      }

      @Override
      public InputStream getInputStream() throws IOException {
        return open().getInputStream(getJarEntry());
      }

      @Override
      public long getContentLengthLong() {
        try {
          return getJarEntry().getSize();
        } catch (IOException _) {
          return -1;
        }
      }

      @Override
      public @Nullable Manifest getManifest() throws IOException {
        return open().getManifest();
      }

      // The caller may close it, so it is not the shared copy.
      @Override
      public JarFile getJarFile() throws IOException {
        return new JarFile(open().getName());
      }
    };
  }

  @Override
  public void close() throws IOException {
    for (JarFile jar : byUrl.values()) {
      jar.close();
    }
  }
}
