package dev.reprise.connect.sink;

import dev.reprise.store.Store;
import dev.reprise.store.manifest.Pedigree;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Where one output of a pipeline goes.
 *
 * @param republisher as {@link Pedigree#republisher} gives it
 */
public record Destination(
    String pipeline, String output, String url, @Nullable String republisher) {
  public Destination(String pipeline, String output, String url) {
    this(pipeline, output, url, null);
  }

  public static Destination of(String pipeline, String output, String url, Pedigree pedigree) {
    return new Destination(pipeline, output, url, pedigree.republisher(output));
  }

  /** The name by which a sink tells this pipeline from every other. */
  public String publisher(Submission submission, Store store) throws IOException {
    return ownVariantOf(submission.uniqueName(store));
  }

  /** A name under which the place keeps notes, set apart from those of a history that was lost. */
  String ownVariantOf(String name) {
    return republisher == null ? name : name + "." + republisher;
  }
}
