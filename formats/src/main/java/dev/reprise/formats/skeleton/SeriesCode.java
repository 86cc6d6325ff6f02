package dev.reprise.formats.skeleton;

import static dev.reprise.data.bytes.Digits.NIBBLES;
import static dev.reprise.data.codec.ClassMaker.call;
import static dev.reprise.formats.skeleton.FormCode.CURSOR;
import static dev.reprise.formats.skeleton.FormCode.CURSOR_CLASS;
import static dev.reprise.formats.skeleton.FormCode.LINE;
import static java.lang.constant.ConstantDescs.CD_int;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.json.MemberNames;
import dev.reprise.formats.skeleton.Form.Item;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Generates the code for a series of members, and defines the piece that it packs. The fixed text
 * between two holes is compared at once, whichever members it belongs to.
 *
 * <p>Until it has kept its first value, the code has changed nothing that matters, and on a
 * difference goes on to the next series. After that, a difference fails the line.
 */
final class SeriesCode {
  /** A place in the line: what a local holds, and so many bytes more. */
  record Spot(int local, int offset) {
    void push(CodeBuilder code) {
      code.iload(local);
      if (offset != 0) {
        code.loadConstant(offset).iadd();
      }
    }
  }

  /** The nibbles of a word. */
  private static final int MAX_MARKS = 16;

  private final FormCode form;
  private final CodeBuilder code;
  private final boolean packs;
  private final int size;
  private Label fail;

  /** Where {@link #fixed} starts. */
  private Spot spot;

  /** Text that has yet to be compared. */
  private final StringBuilder fixed = new StringBuilder();

  /** What keeps the values that have been matched, once the text after them has been too. */
  private final List<Runnable> keeping = new ArrayList<>();

  private final ByteWriter holes = new ByteWriter();
  private int piece;

  SeriesCode(FormCode form, CodeBuilder code, Label other) {
    this.form = form;
    this.code = code;
    this.packs = form.all.packs;
    this.fail = other;
    this.size = code.allocateLocal(TypeKind.INT);
    this.spot = new Spot(form.at, 0);
  }

  void generate(List<Item> series) {
    piece = form.all.pieceOf(series);
    code.iload(form.size).istore(size);
    series.forEach(this::item);
    settle();
    if (packs) {
      if (series.getLast().closes()) {
        define(PackedLines.CLOSE);
      }
      endPiece();
    }
    spot.push(code);
    code.istore(form.at).iload(size).istore(form.size);
  }

  private void item(Item item) {
    fixed.append(item.lead());
    Spot from = next();
    fixed.append(item.before());
    if (item.hole() instanceof Hole.Nested nested) {
      nested(item, nested, from);
      return;
    }
    if (!(item.hole() instanceof Hole.None)) {
      settle();
      hole(item);
    }
    fixed.append(item.after());
    Spot to = next();
    keeping.add(() -> {
      new ValueCode(form, code, item, from, to).push();
      form.keep(code, item);
    });
  }

  private Spot next() {
    return new Spot(spot.local, spot.offset + fixed.length());
  }

  /** Compares and packs the fixed text so far, and keeps the values before it. */
  private void settle() {
    compare(code, new Template(fixed.toString()), spot.local, spot.offset, fail);
    while (packs && !fixed.isEmpty()) {
      int length = 0;
      for (int marks = 0; length < fixed.length(); length++) {
        marks += Template.isMark(fixed.charAt(length)) ? 1 : 0;
        if (marks > MAX_MARKS) {
          break;
        }
      }
      pack(new Template(fixed.substring(0, length)));
      spot = new Spot(spot.local, spot.offset + length);
      fixed.delete(0, length);
    }
    spot = next();
    fixed.setLength(0);
    fail = keeping.isEmpty() ? fail : form.miss;
    keeping.forEach(Runnable::run);
    keeping.clear();
  }

  /** Goes to {@code fail} unless the line has a template whose marks are digits. */
  static void compare(CodeBuilder code, Template template, int local, int offset, Label fail) {
    long[] fixed = Arrays.copyOf(template.fixed, template.fixed.length + 2);
    for (int word = 0; word < template.fixed.length; ) {
      code.aload(LINE).iload(local).loadConstant(offset + 8 * word);
      long marks = template.marks[word];
      if (marks != 0) {
        code.loadConstant(fixed[word] | (marks & '0' * LittleEndian.ONES));
        call(
            code.loadConstant(template.fixedMask[word] | (marks & ~NIBBLES)),
            MatchingSteps.class,
            "bits");
        word++;
      } else {
        int first = word;
        while (word < Math.min(first + 3, template.fixed.length) && template.marks[word] == 0) {
          word++;
        }
        for (int i = first; i < first + 3; i++) {
          code.loadConstant(i < word ? fixed[i] : 0L);
        }
        code.loadConstant(Math.min(8 * word, template.length) - 8 * first);
        call(code, MatchingSteps.class, "text");
      }
      code.ifeq(fail);
    }
  }

  private void pack(Template template) {
    define(template);
    if (template.packedBytes == 0) {
      return;
    }
    code.lconst_0();
    for (int word = 0, shift = 0; word < template.marks.length; word++) {
      long mask = template.marks[word] & NIBBLES;
      if (mask != 0) {
        code.aload(LINE).iload(spot.local).loadConstant(spot.offset + 8 * word);
        call(code.loadConstant(mask).loadConstant(shift), PackingSteps.class, "gather");
        shift += Long.bitCount(mask);
      }
    }
    rows().loadConstant(template.packedBytes);
    packed(PackingSteps.class, "gathered");
  }

  private void hole(Item item) {
    Spot from = spot;
    spot = new Spot(code.allocateLocal(TypeKind.INT), 0);
    from.push(code.aload(CURSOR).aload(LINE));
    switch (item.hole()) {
      case Hole.Flag _ -> call(code, MatchingSteps.class, "flag");
      case Hole.Whole it ->
          call(code, MatchingSteps.class, it.coding() == Hole.Coding.SMALL ? "digit" : "integer");
      case Hole.Fraction _ -> call(code, LineCursor.class, "matchDecimal");
      case Hole.Time _ -> call(code, LineCursor.class, "matchTime");
      case Hole.Uuid it ->
          call(code.loadConstant(it.template().letters), LineCursor.class, "matchUuid");
      case Hole.Hex it -> call(push(it.template(), Template.class), LineCursor.class, "matchHex");
      case Hole.Constant it ->
          call(push(it.names(), MemberNames.class), MatchingSteps.class, "constant");
      case Hole.Text _ when item.target() == null ->
          call(code, LineCursor.class, "matchUnreadText");
      case Hole.Text _ ->
          call(code.loadConstant(item.before().length()), LineCursor.class, "matchText");
      default -> call(code, LineCursor.class, "matchAny");
    }
    code.dup().istore(spot.local).iflt(fail);
    if (packs) {
      pack(item.hole(), from);
    }
  }

  private void pack(Hole hole, Spot from) {
    switch (hole) {
      case Hole.Flag _ -> pack(PackedLines.FLAG, PackingSteps.class, "small");
      case Hole.Whole it -> {
        switch (it.coding()) {
          case SMALL -> pack(PackedLines.UNSIGNED, PackingSteps.class, "small");
          case UNSIGNED -> pack(PackedLines.UNSIGNED, PackingSteps.class, "unsigned");
          case SIGNED -> pack(PackedLines.SIGNED, PackingSteps.class, "signed");
          case DELTA -> packInSlot(PackedLines.DELTA, it.slot(), PackingSteps.class, "delta");
        }
      }
      case Hole.Fraction _ -> pack(PackedLines.DECIMAL, LineCursor.class, "packDecimal");
      case Hole.Time it -> packInSlot(PackedLines.TIME, it.slot(), LineCursor.class, "packTime");
      case Hole.Uuid it -> {
        define(it.template());
        rows();
        packed(PackingSteps.class, "uuid");
      }
      case Hole.Hex it -> {
        define(it.template());
        rows();
        push(it.template(), Template.class);
        packed(LineCursor.class, "packHex");
      }
      case Hole.Constant it -> {
        define(Alphabet.ANY);
        rows().loadConstant(it.firstWord());
        packed(PackingSteps.class, "constant");
      }
      default -> {
        Alphabet alphabet = hole instanceof Hole.Text text ? text.alphabet() : Alphabet.ANY;
        define(alphabet);
        from.push(rows().aload(LINE));
        spot.push(code);
        push(alphabet, Alphabet.class);
        if (hole instanceof Hole.Text text && text.longestWord() >= 0) {
          push(form.all.words, Vocabulary.class).loadConstant(text.longestWord());
          packed(PackingSteps.class, "wordOrText");
        } else {
          packed(LineCursor.class, "packText");
        }
      }
    }
  }

  private void pack(int hole, Class<?> owner, String method) {
    define(hole);
    rows();
    packed(owner, method);
  }

  private void packInSlot(int hole, int slot, Class<?> owner, String method) {
    define(hole);
    holes.writeByte(slot);
    rows().loadConstant(slot);
    packed(owner, method);
    keeping.add(() -> call(code.aload(CURSOR).loadConstant(slot), PackingSteps.class, "remember"));
  }

  private void nested(Item item, Hole.Nested nested, Spot from) {
    var opening = new Template(fixed + (item.sort() == Token.Sort.OBJECT ? "{" : "["));
    if (fail != form.miss) { // So that a value of another sort can be another series'.
      compare(code, opening, spot.local, spot.offset, fail);
    }
    settle();
    fail = form.miss;
    if (packs) {
      define(PackedLines.NESTED);
      holes.writeVarint(form.all.imply(nested.forms()));
      code.aload(CURSOR).iload(size).putfield(CURSOR_CLASS, "size", CD_int);
    }
    int value = code.allocateLocal(TypeKind.REFERENCE);
    from.push(
        push(form.all.codeFor(nested.forms()), Skeleton.Code.class).aload(CURSOR).aload(LINE));
    call(code, Skeleton.Code.class, "parse");
    code.dup().astore(value).ifnull(fail);
    spot = new Spot(code.allocateLocal(TypeKind.INT), 0);
    code.aload(CURSOR).getfield(CURSOR_CLASS, "end", CD_int).istore(spot.local);
    if (packs) {
      code.aload(CURSOR).getfield(CURSOR_CLASS, "size", CD_int).istore(size);
    }
    new ValueCode(form, code, item, from, spot).pushNested(nested, value);
    form.keep(code, item);
  }

  private CodeBuilder push(Object constant, Class<?> type) {
    form.maker.push(code, constant, type);
    return code;
  }

  /** Pushes the first two arguments of a step that packs. */
  private CodeBuilder rows() {
    return code.aload(CURSOR).iload(size);
  }

  private void packed(Class<?> owner, String method) {
    call(code, owner, method);
    code.istore(size);
  }

  private void define(Template template) {
    define(PackedLines.TEMPLATE);
    holes.writeVarint(template.length);
    holes.write(template.bytes, 0, template.length);
  }

  @SuppressWarnings("EnumOrdinal")
  private void define(Alphabet alphabet) {
    define(PackedLines.TEXT);
    holes.writeByte(alphabet.ordinal());
  }

  /** Adds a hole to the piece, which it starts if need be. */
  private void define(int hole) {
    if (holes.size() == 0) {
      rows().loadConstant(piece).loadConstant(form.all.implied.get(piece) ? 1 : 0);
      packed(PackingSteps.class, "piece");
      code.iload(size).iflt(form.miss);
    }
    holes.writeByte(hole);
  }

  private void endPiece() {
    call(code.aload(CURSOR).loadConstant(piece), PackingSteps.class, "use");
    form.all.pieces.set(piece, holes.toArray());
  }
}
