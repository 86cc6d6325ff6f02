package dev.reprise.types;

import dev.reprise.types.compiled.KotlinObjects;
import dev.reprise.types.compiled.MadeCollections;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collection;

/** Refuses types in new code that the codecs take, but that would fail or misbehave later. */
public final class NewTypeCheck {
  private NewTypeCheck() {}

  /** For a type whose values the pipeline's code makes, and Reprise encodes. */
  public static void asEncoded(Class<?> root) {
    for (NamedType named : new TypeGraph(root).namedTypes()) {
      Class<?> type = named.type();
      if (type.isSealed() && !type.isEnum() && !Modifier.isAbstract(type.getModifiers())) {
        throw TypeGraph.refusal(
            type.getSimpleName(),
            "it is sealed, but only an abstract class has cases, so its subclasses could not be"
                + " stored. Make it abstract, with a subclass for its own instances");
      }
    }
  }

  /** For a type whose values Reprise decodes. */
  public static void asDecoded(Class<?> root) {
    for (NamedType named : new TypeGraph(root).namedTypes()) {
      if (KotlinObjects.instanceOf(named.type()) != null
          && !KotlinObjects.isConstant(named.type())) {
        throw TypeGraph.refusal(
            named.type().getSimpleName(),
            "it is an object that inherits a var, so it can't both keep each record's value and be"
                + " the only instance. Make it a class, or the property a val");
      }
    }
  }

  /** For a type that is encoded, and decoded again. */
  public static void asStored(Class<?> root) {
    asEncoded(root);
    asDecoded(root);
  }

  /** For a type that is kept in state, where code goes on with what it made earlier. */
  public static void asState(Class<?> root) {
    asStored(root);
    for (NamedType named : new TypeGraph(root).namedTypes()) {
      // No class file shows what is put here, so a set would come back as a list unnoticed.
      if (named.structure instanceof TypeGraph.Wrapper(TypeUse type)
          && type.raw() == Collection.class) {
        throw TypeGraph.refusal(
            "a Collection on its own",
            "a set would come back as a list. Declare it a List or a Set");
      }
      for (int i = 0; named.structure instanceof ClassStructure it && i < it.parts().size(); i++) {
        String made =
            named.fields.get(i) instanceof TypeNode.Holder
                    && it.parts().get(i).declaration() instanceof Field field
                ? MadeCollections.notByKeys(field)
                : null;
        if (made != null) {
          throw TypeGraph.refusal(
              named.type().getSimpleName() + "." + it.parts().get(i).name(), losesOrder(made));
        }
      }
    }
  }

  static String losesOrder(String made) {
    return "it is given a "
        + made
        + ", but sets and maps come back from state in order of their keys. Use a List,"
        + " or a HashSet or HashMap if no order is meant";
  }
}
