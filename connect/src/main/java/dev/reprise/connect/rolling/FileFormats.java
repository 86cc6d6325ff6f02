package dev.reprise.connect.rolling;

import dev.reprise.api.connect.FileFormat;
import java.io.IOException;

/** Finds the formats that plug-ins add. */
@FunctionalInterface
public interface FileFormats {
  /** Throws if there is none of that name. */
  FileFormat named(String name) throws IOException;
}
