package dev.reprise.formats.skeleton;

import static dev.reprise.data.codec.ClassMaker.call;
import static dev.reprise.formats.skeleton.FormCode.CURSOR;
import static dev.reprise.formats.skeleton.FormCode.LINE;

import dev.reprise.api.internal.ShownAs;
import dev.reprise.data.codec.ClassMaker;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.json.JsonValues;
import dev.reprise.formats.skeleton.Form.Item;
import dev.reprise.formats.skeleton.SeriesCode.Spot;
import dev.reprise.formats.skeleton.Token.Sort;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import org.jspecify.annotations.Nullable;

/**
 * Generates the code that pushes the value of a member that has been matched between two spots, if
 * it has a target. Where the hole does not give the target's kind, the general parser reads it.
 */
record ValueCode(FormCode form, CodeBuilder code, Item item, Spot from, Spot to) {
  void push() {
    TargetType target = item.target();
    if (target == null) {
      return;
    }
    if (item.sort() == Sort.NULL && target.isNullable()) {
      form.pushAbsent(code, target);
      return;
    }
    Class<?> pushed = pushMatched(target.held());
    if (pushed == null) {
      pushByGeneralParser(target);
    } else {
      if (pushed.isPrimitive() && form.carrier(item.field()) == TypeKind.REFERENCE) {
        code.invokestatic(box(pushed), "valueOf", MethodTypeDesc.of(box(pushed), desc(pushed)));
      }
      wrap(target);
    }
  }

  /** As {@link #push}, for an object or an array whose code has left its result in a local. */
  void pushNested(Hole.Nested nested, int result) {
    TargetType target = item.target();
    if (target != null && nested.forms().getFirst().made() == null) {
      pushByGeneralParser(target);
    } else if (target != null) {
      code.aload(result);
      wrap(target);
    }
  }

  /** Returns the type that it pushed, or null if it pushed nothing. */
  private @Nullable Class<?> pushMatched(TargetType held) {
    Hole hole = item.hole();
    boolean whole = hole instanceof Hole.Whole && item.sort() == Sort.NUMBER;
    return switch (held.kind()) {
      case LONG ->
          held.shape().shownAs() != null
              ? makeMicros(held)
              : whole ? make("ofLong", long.class) : null;
      case INT -> whole ? make("ofInt", int.class) : null;
      case BOOLEAN -> hole instanceof Hole.Flag ? make("ofBoolean", boolean.class) : null;
      case DECIMAL -> hole instanceof Hole.Fraction ? make("ofDecimal", Object.class) : null;
      case INSTANT -> hole instanceof Hole.Time ? make("ofInstant", Object.class) : null;
      case UUID -> hole instanceof Hole.Uuid ? make("ofUuid", Object.class) : null;
      case DOUBLE -> hole instanceof Hole.Fraction ? makeDouble(held) : null;
      case ENUM -> hole instanceof Hole.Constant ? makeConstant(held) : null;
      case STRING -> item.before().startsWith("\"") ? makeString() : null;
      default -> null;
    };
  }

  private Class<?> make(String method, Class<?> type) {
    call(code.aload(CURSOR), MakingSteps.class, method);
    return type;
  }

  private @Nullable Class<?> makeMicros(TargetType held) {
    boolean local = held.shape().shownAs() == ShownAs.Time.TIMESTAMP;
    if (!(item.hole() instanceof Hole.Time)
        || !(local || held.shape().shownAs() == ShownAs.Time.TIMESTAMP_LTZ)) {
      return null;
    }
    call(
        code.aload(CURSOR).loadConstant(local ? 0 : PackedLines.UTC),
        MakingSteps.class,
        "ofMicros");
    return long.class;
  }

  private Class<?> makeDouble(TargetType held) {
    pushPlace(held);
    call(code, MakingSteps.class, "ofDouble");
    return double.class;
  }

  private Class<?> makeConstant(TargetType held) {
    form.maker.push(code.aload(CURSOR), held.raw().getEnumConstants(), Object[].class);
    call(code, MakingSteps.class, "ofConstant");
    return Object.class;
  }

  private Class<?> makeString() {
    if (item.hole() instanceof Hole.Text) {
      from.push(code.aload(CURSOR).aload(LINE));
      to.push(code);
      call(code, LineCursor.class, "matchedText");
    } else if (ValueLearner.isPlain(item.before())) {
      from.push(code.aload(LINE));
      to.push(code);
      call(code, MakingSteps.class, "ofPlain");
    } else {
      from.push(code.aload(CURSOR).aload(LINE));
      form.maker.push(code, new WideString(item.before()), WideString.class);
      call(code, LineCursor.class, "matchedWide");
    }
    return String.class;
  }

  private void pushByGeneralParser(TargetType target) {
    pushPlace(target);
    call(code, MakingSteps.class, "ofAny");
    Class<?> type = target.raw();
    if (form.carrier(item.field()) != TypeKind.REFERENCE) {
      code.checkcast(box(type));
      code.invokevirtual(box(type), type.getName() + "Value", MethodTypeDesc.of(desc(type)));
    } else if (target.kind() == Kind.STRING) {
      code.checkcast(desc(type));
    }
  }

  private void pushPlace(TargetType target) {
    from.push(code.aload(CURSOR).aload(LINE));
    form.maker.push(
        code,
        new JsonValues.OfType(target.type(), target.shape(), target.defaults()),
        JsonValues.OfType.class);
  }

  private void wrap(TargetType target) {
    if (target.isOptional()) {
      call(code, MakingSteps.class, "optional");
    }
  }

  private static ClassDesc box(Class<?> primitive) {
    return desc(MethodType.methodType(primitive).wrap().returnType());
  }

  private static ClassDesc desc(Class<?> type) {
    return ClassMaker.describe(type);
  }
}
