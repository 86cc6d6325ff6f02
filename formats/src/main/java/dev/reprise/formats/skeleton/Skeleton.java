package dev.reprise.formats.skeleton;

import dev.reprise.formats.skeleton.Form.Item;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a sample of lines has in common, and the parsers that are generated from that. */
final class Skeleton {
  /** Parses an object or an array, and leaves {@code cursor.end} after it. */
  interface Code {
    /** Returns null, or throws, if the text does not fit. */
    @Nullable Object parse(LineCursor cursor, byte[] line, int at);
  }

  /** What code returns for text that fits, if it makes no value. */
  static final Object FITS = new Object();

  /** A skeleton's code for all its forms, which packs as it goes or else does not. */
  static final class Compiled {
    final Vocabulary words;
    final boolean packs;

    /** Each piece's holes, as they are stored. */
    final List<byte[]> pieces = new ArrayList<>();

    final BitSet implied = new BitSet();
    final Code line;
    private final IdentityHashMap<List<Item>, Integer> numbers = new IdentityHashMap<>();
    private final IdentityHashMap<List<Form>, Code> places = new IdentityHashMap<>();

    private Compiled(Skeleton skeleton, boolean packs) {
      this.words = skeleton.words;
      this.packs = packs;
      this.line = codeFor(skeleton.forms);
    }

    /** Numbers a series' piece, if it has no number yet. */
    int pieceOf(List<Item> series) {
      return numbers.computeIfAbsent(
          series,
          _ -> {
            pieces.add(new byte[0]);
            return pieces.size() - 1;
          });
    }

    /** The code of the piece that a nested value must start with, which rows leave out; or 0. */
    int imply(List<Form> forms) {
      List<List<Item>> series = forms.getFirst().series();
      if (forms.size() > 1 || (series.size() > 1 && series.get(1).getFirst().opens())) {
        return 0;
      }
      int piece = pieceOf(series.getFirst());
      implied.set(piece);
      return PackedLines.FIRST_PIECE + piece;
    }

    Code codeFor(List<Form> forms) {
      Code code = places.get(forms);
      if (code == null) {
        code = FormCode.generate(forms, this);
        places.put(forms, code);
      }
      return code;
    }
  }

  private final List<Form> forms;
  private final Vocabulary words;
  private final @Nullable Compiled[] compiled = new Compiled[2];

  private Skeleton(List<Form> forms, Vocabulary words) {
    this.forms = forms;
    this.words = words;
  }

  /**
   * Returns null if the lines have nothing in common.
   *
   * @param wanted the type to make of each line, or null to make nothing
   */
  static @Nullable Skeleton learn(List<byte[]> lines, @Nullable TargetType wanted) {
    var cursor = new LineCursor();
    List<Token> sample = new ArrayList<>();
    for (byte[] line : lines) {
      Token token = Token.of(line, cursor);
      if (token != null) {
        sample.add(token);
      }
    }
    for (int leastCount = 1; leastCount <= sample.size(); leastCount *= 4) {
      var learner = new FormLearner(leastCount);
      List<Form> forms = learner.learn(sample, wanted);
      if (!learner.isOverweight()) {
        return forms.isEmpty() ? null : new Skeleton(forms, learner.values.vocabulary());
      }
    }
    return null;
  }

  /** Whether its code gives records, rather than {@link #FITS}. */
  boolean makesRecords() {
    return forms.getFirst().made() != null;
  }

  synchronized Compiled compiled(boolean packs) {
    int variant = packs ? 1 : 0;
    Compiled code = compiled[variant];
    if (code == null) {
      code = new Compiled(this, packs);
      compiled[variant] = code;
    }
    return code;
  }
}
