package dev.reprise.connect.source;

import dev.reprise.connect.forgotten.Milestones;
import dev.reprise.connect.source.FolderListing.Entry;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.formats.framing.Framing;
import dev.reprise.store.Checked;
import dev.reprise.store.manifest.FileRead;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** What a file is that has the name of one which was read and then went missing. */
enum ReturnedFile {
  NEW(null),
  SAME(null),

  /** It has too little to tell, and no whole record. */
  EMPTY(null),

  /** It may still be on its way back, or be a new file that starts like the old. */
  PART(
      "is shorter than the file of that name that was read and deleted, but starts like it, so it"
          + " is not read. If it is being put back, it is read on once it is whole; if its records"
          + " are new, give it another name"),
  COPY(
      "was read, deleted and written again with the same bytes, so it is not read. If its records"
          + " are new, give it another name; if not, delete it"),
  LONGER_COPY(
      "was read, deleted and written again with more after the same bytes, so it is read on from"
          + " where it was left. If its first records are new too, put them in a file of another"
          + " name");

  /** What the operator is told. */
  final @Nullable String doubt;

  ReturnedFile(@Nullable String doubt) {
    this.doubt = doubt;
  }

  static ReturnedFile of(
      FolderSource source, FileRead was, Entry entry, Milestones.Comparison comparison)
      throws IOException {
    ReadSoFar read = ReadSoFar.of(was);
    long length = source.lister.length(was.name());
    if (length < was.offset()) {
      ReturnedFile kind = ofShorter(source, was.name(), read.traits(), length);
      Milestones old = read.traits().milestones();
      return kind == PART
              && comparison.differs(old, source.folder, was.name(), length, source.isText())
          ? NEW
          : kind;
    }
    if (!read.endsIn(source.folder, was.name()) || !read.isStillIn(source.folder, was.name(), 0)) {
      return NEW;
    }
    boolean longer = length > was.offset();
    boolean sameFile = entry.id().isKnown() && entry.id().equals(read.traits().id());
    boolean onlyHeader = source.hasHeaders() && was.lines() <= 1;
    if ((sameFile && (longer || entry.modifiedMillis() == read.traits().modifiedMillis()))
        || onlyHeader
        || source.folder.modifiedMillis(was.name()) < was.goneMillis()) {
      return SAME;
    }
    return longer ? LONGER_COPY : COPY;
  }

  private static ReturnedFile ofShorter(
      FolderSource source, String name, FileTraits traits, long length) throws IOException {
    if (length == 0) {
      return EMPTY;
    }
    var start = ByteBuffer.allocate((int) Math.min(length, traits.startsEnd()));
    int got = source.folder.read(name, 0, start);
    int same = 0;
    for (FileTraits.Start each : traits.starts()) {
      if (each.length() <= got) {
        if (Checked.crc32c(start.array(), 0, each.length()) != each.crc32c()) {
          return NEW;
        }
        same = each.length();
      }
    }
    Framing framing = source.framing();
    if (got == length && endsBeforeBlocks(framing, new Bytes(start.array(), 0, got))) {
      return EMPTY;
    }
    if (traits.starts().isEmpty()) {
      return NEW;
    }
    if (framing != null && framing.hasBlocks()) {
      return same > 0 ? PART : NEW; // Otherwise its header is shorter than the old one's.
    }
    if (framing != null && !framing.isLines()) {
      return traits.milestones().recordsDiffer(source.folder, name, framing) ? NEW : PART;
    }
    int header = source.hasHeaders() ? traits.starts().getFirst().length() : 0;
    if (same < got && source.remote) {
      return traits.starts().stream()
              .anyMatch(it -> it.length() > header && lacksOnlyLineEnd(start.array(), got, it))
          ? PART
          : NEW;
    }
    for (int at = same; at < got; at++) {
      if (start.get(at) == '\n') {
        return NEW; // The old file's line did not end there.
      }
    }
    if (same > header) {
      return PART;
    }
    return got < length ? NEW : EMPTY; // What follows the header has no checksum to go by.
  }

  /** An object's last line needs no line feed, which a later version may have added. */
  private static boolean lacksOnlyLineEnd(byte[] object, int length, FileTraits.Start start) {
    byte[] end = {'\r', '\n'};
    int lacking = start.length() - length;
    return lacking > 0
        && lacking <= end.length
        && start.crc32c()
            == Checked.concatenate(
                Checked.crc32c(object, 0, length),
                Checked.crc32c(end, end.length - lacking, lacking),
                lacking);
  }

  private static boolean endsBeforeBlocks(@Nullable Framing framing, Bytes file) {
    return framing != null
        && framing.hasBlocks()
        && (!framing.readHeader(file, false) || framing.bytesBeforeBlocks() == file.length());
  }
}
