package dev.reprise.connect.folder;

import dev.reprise.store.Content;
import dev.reprise.store.Deferring;
import dev.reprise.store.Store;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hidden copies of the files that a reader is only taken to have had. After a change of leader, an
 * upload that was aborted looks just like a file that was shown and moved away. So does a hidden
 * copy that was deleted just as it was to be renamed, on a file system such as NFS. Only an
 * operator can know, and answers by deleting the copy or by moving it into view.
 */
public record KeptFiles(Store folder, String pipeline) {
  private static final int NAMED = 5;

  /** It comes last, so that no reader's pattern takes the copy for the file. */
  private static final String SUFFIX = ".kept";

  private String prefix() {
    return FolderClaim.hidden(pipeline) + ".kept/";
  }

  void keep(String file, Content content) throws IOException {
    String name = prefix() + file + SUFFIX;
    if (folder.has(name)) {
      return;
    } else if (!(folder instanceof Deferring bucket)) {
      content.writeTo(folder, name);
    } else if (!bucket.redeem(name, bucket.defer(name, content))) {
      throw new IOException("%s lost the upload of %s".formatted(folder.url(), name));
    }
  }

  /** What the operator must answer, or null if no file is kept. */
  public @Nullable String question() throws IOException {
    List<String> files =
        folder.list(prefix(), "").stream()
            .map(Store.Listed::name)
            .filter(it -> it.endsWith(SUFFIX))
            .map(it -> it.substring(prefix().length(), it.length() - SUFFIX.length()))
            .toList();
    return files.isEmpty()
        ? null
        : ("can't tell whether a reader took %s%s from %s as the leader changed, or it was lost"
                + " before it appeared. The output goes on, and keeps each such file there as"
                + " %sFILE%s. If a reader has had the file, delete that. If not, move it to the"
                + " file's name")
            .formatted(
                String.join(", ", files.stream().limit(NAMED).toList()),
                files.size() > NAMED ? " and %d more".formatted(files.size() - NAMED) : "",
                folder.url(),
                prefix(),
                SUFFIX);
  }
}
