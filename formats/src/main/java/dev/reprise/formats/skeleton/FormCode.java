package dev.reprise.formats.skeleton;

import static dev.reprise.data.codec.ClassMaker.call;
import static java.lang.constant.ConstantDescs.CD_int;

import dev.reprise.data.codec.ClassMaker;
import dev.reprise.data.codec.DecodedList;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.json.MemberNames;
import dev.reprise.data.json.WrapperCheck;
import dev.reprise.formats.skeleton.Form.Item;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.constant.ClassDesc;
import java.lang.invoke.MethodHandles;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Generates a class for a form, which tries each of its series of members in turn.
 *
 * <pre>
 * if (series 0) ... else if (series 1) ... else return null;     those that open
 * do {
 *   before = at;
 *   if (series 2) ...                                            optional, or out of order
 *   if (series 3) { require(seen); return new R(a, b); }         one that closes
 * } while (at != before);
 * return null;
 * </pre>
 */
final class FormCode {
  // The parameters of Skeleton.Code.parse.
  static final int CURSOR = 1;
  static final int LINE = 2;
  static final int START = 3;

  static final ClassDesc CURSOR_CLASS = ClassMaker.describe(LineCursor.class);

  final ClassMaker maker;
  final Skeleton.Compiled all;
  final Label miss;

  /** The locals with the place in the line and in the rows, as of the last series that fitted. */
  final int at;

  final int size;

  private final Form form;
  private final CodeBuilder code;
  private final List<TargetType> fields;
  private final int[] values;

  /** A bit for each field that has come; or the list or map so far. */
  private final int gathered;

  private FormCode(Form form, ClassMaker maker, Skeleton.Compiled all, CodeBuilder code) {
    this.form = form;
    this.maker = maker;
    this.all = all;
    this.code = code;
    miss = code.newLabel();
    at = code.allocateLocal(TypeKind.INT);
    size = code.allocateLocal(TypeKind.INT);
    gathered = code.allocateLocal(TypeKind.LONG);
    TargetType made = form.made();
    fields = made != null && made.kind() == Kind.RECORD ? made.parts() : List.of();
    values =
        IntStream.range(0, fields.size())
            .map(field -> code.allocateLocal(carrier(field)))
            .toArray();
  }

  /** Code for a place where any of these forms may be. */
  static Skeleton.Code generate(List<Form> forms, Skeleton.Compiled all) {
    List<Skeleton.Code> codes = forms.stream().map(form -> generate(form, all)).toList();
    if (codes.size() == 1) {
      return codes.getFirst();
    }
    var maker = new ClassMaker(MethodHandles.lookup(), Object.class);
    maker.implement(Skeleton.Code.class, "parse", code -> choose(forms, codes, maker, code));
    return (Skeleton.Code) maker.make(Skeleton.Code.class);
  }

  /** Goes by a form's opening, and by the name of its case if another's could be taken for that. */
  private static void choose(
      List<Form> forms, List<Skeleton.Code> codes, ClassMaker maker, CodeBuilder code) {
    int caseName = code.allocateLocal(TypeKind.INT);
    List<Form> plainFirst =
        forms.stream()
            .sorted(
                Comparator.<Form, Boolean>comparing(form -> isAmbiguous(form, forms))
                    .thenComparingInt(form -> -form.opening().length()))
            .toList();
    boolean searched = false;
    for (Form form : plainFirst) {
      Label other = code.newLabel();
      if (isAmbiguous(form, forms)) {
        if (!searched) {
          call(code.aload(CURSOR).aload(LINE).iload(START), LineCursor.class, "matchCaseField");
          code.istore(caseName);
          searched = true;
        }
        SeriesCode.compare(code, new Template(form.caseName()), caseName, 0, other);
      }
      SeriesCode.compare(code, new Template(form.opening()), START, 0, other);
      maker.push(code, codes.get(forms.indexOf(form)), Skeleton.Code.class);
      call(code.aload(CURSOR).aload(LINE).iload(START), Skeleton.Code.class, "parse");
      code.areturn().labelBinding(other);
    }
    code.aconst_null().areturn();
  }

  private static boolean isAmbiguous(Form form, List<Form> forms) {
    return forms.stream()
        .anyMatch(other ->
            !other.caseName().equals(form.caseName())
                && (other.opening().startsWith(form.opening())
                    || form.opening().startsWith(other.opening())));
  }

  private static Skeleton.Code generate(Form form, Skeleton.Compiled all) {
    TargetType made = form.made();
    var maker = new ClassMaker(MethodHandles.lookup(), made == null ? Object.class : made.raw());
    maker.implement(
        Skeleton.Code.class, "parse", code -> new FormCode(form, maker, all, code).parse());
    return (Skeleton.Code) maker.make(Skeleton.Code.class);
  }

  private void parse() {
    begin();
    List<List<Item>> opening = form.series().stream().filter(it -> it.getFirst().opens()).toList();
    List<List<Item>> later = form.series().subList(opening.size(), form.series().size());
    Label opened = code.newLabel();
    List<Label> starts = jump(opening);
    for (int i = 0; i < opening.size(); i++) {
      series(opening.get(i), starts.get(i), opened);
    }
    if (opening.stream().anyMatch(series -> !series.getLast().closes())) {
      int before = code.allocateLocal(TypeKind.INT);
      code.goto_(miss).labelBinding(opened).iload(at).istore(before);
      starts = jump(later);
      for (int i = 0; i < later.size(); i++) {
        series(later.get(i), starts.get(i), form.shuffled() ? opened : null);
      }
      code.iload(at).iload(before).if_icmpne(opened);
    }
    code.labelBinding(miss).aconst_null().areturn();
  }

  /**
   * Returns a label for each series. Where the order says nothing, it also jumps to the first that
   * may start with the next few bytes.
   */
  private List<Label> jump(List<List<Item>> all) {
    List<Label> starts = all.stream().map(_ -> code.newLabel()).toList();
    if (form.shuffled() && all.size() > 1) {
      var leads = LeadTable.of(all.stream().map(List::getFirst).toList());
      maker.push(code, leads, LeadTable.class);
      call(code.aload(LINE).iload(at), LeadTable.class, "first");
      code.tableswitch(
          starts.getLast(),
          IntStream.range(0, all.size()).mapToObj(i -> SwitchCase.of(i, starts.get(i))).toList());
    }
    return starts;
  }

  private void begin() {
    code.iload(START).istore(at).aload(CURSOR).getfield(CURSOR_CLASS, "size", CD_int).istore(size);
    if (makes(Kind.LIST) || makes(Kind.MAP)) {
      call(code, MakingSteps.class, makes(Kind.LIST) ? "newList" : "newMap");
      code.astore(gathered);
    } else {
      code.lconst_0().lstore(gathered);
    }
    for (int i = 0; i < values.length; i++) {
      switch (carrier(i).asLoadable()) {
        case INT -> code.iconst_0();
        case LONG -> code.lconst_0();
        case FLOAT -> code.fconst_0();
        case DOUBLE -> code.dconst_0();
        default -> pushAbsent(code, fields.get(i));
      }
      code.storeLocal(carrier(i), values[i]);
    }
  }

  void pushAbsent(CodeBuilder to, TargetType target) {
    if (target.isOptional()) {
      maker.push(to, Optional.empty(), Object.class);
    } else {
      to.aconst_null();
    }
  }

  /** The code after this follows if the series does not fit, or if it has no {@code next}. */
  private void series(List<Item> series, Label start, @Nullable Label next) {
    Label other = code.newLabel();
    code.labelBinding(start).block(block -> new SeriesCode(this, block, other).generate(series));
    if (series.getLast().closes()) {
      end();
    } else if (next != null) {
      code.goto_(next);
    }
    code.labelBinding(other);
  }

  private void end() {
    code.aload(CURSOR).iload(at).putfield(CURSOR_CLASS, "end", CD_int);
    if (all.packs) {
      code.aload(CURSOR).iload(size).putfield(CURSOR_CLASS, "size", CD_int);
    }
    TargetType made = form.made();
    if (made == null) {
      maker.push(code, Skeleton.FITS, Object.class);
    } else if (!makes(Kind.RECORD)) {
      code.aload(gathered);
      if (makes(Kind.MAP)) {
        call(code.aload(CURSOR), MakingSteps.class, "ofMap");
      }
    } else {
      long required = form.caseName().isEmpty() ? 0 : 1L << Form.CASE_BIT;
      long defaulted = 0;
      for (int i = 0; i < values.length; i++) {
        if (made.defaults().mayHave(made.shape(), i)) {
          defaulted |= 1L << i;
        } else if (!fields.get(i).isNullable()) {
          required |= 1L << i;
        }
      }
      if (defaulted != 0) {
        call(
            code.aload(CURSOR).lload(gathered).loadConstant(defaulted),
            MakingSteps.class,
            "noteDefaults");
      }
      code.aload(CURSOR).aload(LINE).iload(START).lload(gathered).loadConstant(required);
      var names = new MemberNames(made.shape());
      maker.push(code, names, MemberNames.class);
      call(code, MakingSteps.class, "require");
      List<Item> unknown =
          form.series().stream()
              .flatMap(List::stream)
              .filter(it -> it.field() < 0 && !it.closes())
              .toList();
      if (!unknown.isEmpty()) {
        code.aload(CURSOR).aload(LINE).iload(START).lload(gathered);
        maker.push(code.loadConstant((1L << values.length) - 1), names, MemberNames.class);
        code.loadConstant(
            unknown.stream().anyMatch(it -> WrapperCheck.isCarrier(it.name(), names)) ? 1 : 0);
        call(code, MakingSteps.class, "refuseEnvelope");
      }
      maker.construct(code, made.shape(), i -> code.loadLocal(carrier(i), values[i]));
    }
    code.areturn();
  }

  private boolean makes(Kind kind) {
    return form.made() != null && form.made().kind() == kind;
  }

  /** How a member's value is kept until the end: as a primitive, or as an object. */
  TypeKind carrier(int field) {
    TargetType made = form.made();
    return made == null || field < 0
        ? TypeKind.REFERENCE
        : TypeKind.from(
            ClassMaker.carrier(made.raw().getRecordComponents()[field], fields.get(field).shape()));
  }

  /** Notes that a member has come, and keeps its value, which is on the stack if it has one. */
  void keep(CodeBuilder to, Item item) {
    if (item.target() != null && makes(Kind.LIST)) {
      call(to.aload(gathered), DecodedList.class, "append");
    } else if (item.target() != null && makes(Kind.MAP)) {
      maker.push(to.aload(gathered), item.name(), String.class);
      call(to, MakingSteps.class, "put");
    } else if (item.field() >= 0) {
      if (item.target() != null) {
        to.storeLocal(carrier(item.field()), values[item.field()]);
      }
      call(to.lload(gathered).loadConstant(1L << item.field()), MakingSteps.class, "once");
      to.lstore(gathered);
    }
  }
}
