package dev.reprise.sql.runtime;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A generated record. */
public interface ScriptRow {
  /** Its columns' values, and then its weight if it has one. */
  List<@Nullable Object> all();
}
