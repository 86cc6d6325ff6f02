package dev.reprise.effects;

import dev.reprise.data.codec.Codecs;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Shape;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.avro.Schema;

/**
 * Tells whether an answer, which is recorded as production's type held it, can stand for another
 * type's.
 */
public final class AnswerRounding {
  private final Set<List<Shape>> seen = new HashSet<>();

  private AnswerRounding() {}

  /** Whether the wanted type could have shown digits or repeats that the recorded one lost. */
  public static boolean hidesFrom(Class<?> recorded, Class<?> wanted) {
    Schema was = Codecs.of(recorded).schema();
    Schema is = Codecs.of(wanted).schema();
    return !was.equals(is) && new AnswerRounding().hides(Shape.of(was), Shape.of(is));
  }

  private boolean hides(Shape was, Shape is) {
    if (is.kind() == Kind.NULLABLE) {
      return hides(was, is.element());
    }
    return seen.add(List.of(was, is))
        && switch (was.kind()) {
          case NULLABLE -> hides(was.element(), is);
          case FLOAT -> is.kind() != Kind.FLOAT;
          case DOUBLE -> is.kind() != Kind.DOUBLE && is.kind() != Kind.FLOAT;
          case SET -> is.kind() != Kind.SET || hides(was.element(), is.element());
          case LIST, MAP ->
              (is.kind() == was.kind() || is.kind() == Kind.SET)
                  && hides(was.element(), is.element());
          case RECORD, SEALED ->
              is.kind() == was.kind() && was.members().stream().anyMatch(it -> hides(it, is));
          default -> false;
        };
  }

  private boolean hides(Shape.Member was, Shape whole) {
    return whole.members().stream()
        .anyMatch(it -> it.jsonName().equals(was.jsonName()) && hides(was.shape(), it.shape()));
  }
}
