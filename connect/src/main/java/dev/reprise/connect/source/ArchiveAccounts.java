package dev.reprise.connect.source;

import dev.reprise.connect.ledger.Ledger;
import dev.reprise.connect.ledger.Ledger.Account;
import dev.reprise.connect.ledger.Ledger.Stray;
import dev.reprise.connect.ledger.Ledger.Verdict;
import dev.reprise.connect.source.FolderListing.Entry;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps in the ledger what was made of each file that is not input. A verdict follows its file's
 * id, and passes once to a file that is made of it, as by compression or a move to another disk.
 */
final class ArchiveAccounts {
  private final FolderSource source;
  private final Ledger ledger;

  ArchiveAccounts(FolderSource source, Ledger ledger) {
    this.source = source;
    this.ledger = ledger;
  }

  /** Null if the file has none, or has been written to since. */
  @Nullable Verdict verdictOn(String name, Entry file) throws IOException {
    if (ledger.readingOf(file.id().key()) != null) {
      return Verdict.LOG;
    }
    Account account = ledger.accountOf(file.id().key());
    if (account == null || account.verdict() == Verdict.LOG || account.length() == file.length()) {
      return account == null ? null : account.verdict();
    }
    boolean grew = file.length() > account.length() && !ArchiveNames.isCompressed(name);
    return grew && account.verdict() == Verdict.PASSED_OVER ? Verdict.GROWN : null;
  }

  void note(Entry file, Verdict verdict) {
    ledger.noteAccount(file.id().key(), new Account(verdict, file.length()));
    if (verdict != Verdict.NAMED) {
      ledger.noteBearer(file.length() + " " + file.modifiedMillis(), file.id().key());
    }
  }

  /**
   * Whether a node of either release named it below feature level 8, and nothing has ended that.
   */
  boolean wasNamed(String name, Entry file) throws IOException {
    return ledger.stray(name, file.modifiedMillis()) == Stray.NAMED
        || ledger.stray(ArchiveNames.stemOf(name), file.modifiedMillis()) == Stray.NAMED;
  }

  void noteNamed(String name, Entry file) {
    ledger.noteStray(ArchiveNames.stemOf(name), file.modifiedMillis(), Stray.NAMED);
  }

  void endNotice(String name, Entry file) throws IOException {
    if (wasNamed(name, file)) {
      for (String kind : List.of(name, ArchiveNames.stemOf(name))) {
        ledger.noteStray(kind, file.modifiedMillis(), Stray.CLEARED);
      }
    }
  }

  /** For a file that is older than the input, or that its owner has given up. */
  void passOver(String name, Entry file) {
    note(file, Verdict.PASSED_OVER);
    if (!ArchiveNames.isCompressed(name)) {
      try {
        ledger.noteBearer(
            file.length() + " #" + new ArchiveScan(source, name).head(), file.id().key());
      } catch (NoSuchFileException _) {
        // What it has become is known by its time.
      }
    }
  }

  /** Whether it has the length and the time of one that was accounted for and has gone. */
  boolean succeeds(long length, Entry file, FolderListing listing) throws IOException {
    return takeOver(length + " " + file.modifiedMillis(), listing);
  }

  /** The same, for what it expands to. */
  boolean succeeds(ArchiveScan whole, Entry file, FolderListing listing) throws IOException {
    return !whole.isUnreadable()
        && (takeOver(whole.length() + " #" + whole.head(), listing)
            || succeeds(whole.length(), file, listing));
  }

  private boolean takeOver(String traits, FolderListing listing) throws IOException {
    String id = ledger.bearerOf(traits);
    if (id == null || !listing.deep || !listing.withId(FileId.ofKey(id)).isEmpty()) {
      return false;
    }
    return ledger.useUp(id);
  }
}
