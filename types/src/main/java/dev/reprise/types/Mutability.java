package dev.reprise.types;

import dev.reprise.types.compiled.CompiledClasses;
import dev.reprise.types.compiled.KotlinObjects;
import java.lang.classfile.Instruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.regex.Pattern;

/**
 * Says from a type's declaration whether code could change any of its values.
 *
 * @param asDeclared whether it has a part that can always be changed, such as a plain class or an
 *     array
 * @param asDecoded whether a value that a codec made could be changed. A record's collections
 *     can't, unless its constructor replaces them
 * @param asMade whether a value that the pipeline's code made could be changed. Its collections may
 *     be any
 * @param asWritten whether writing a value shows a part of it to one of the pipeline's converters
 */
public record Mutability(
    boolean asDeclared,
    boolean asDecoded,
    boolean asMade,
    boolean asWritten,
    boolean hasAvroFixed) {
  private static final Mutability CONSTANT = new Mutability(false, false, false, false, false);
  private static final Mutability UNKNOWN = new Mutability(true, true, true, false, false);

  /** Calls that give a record's constructor no collection that can be changed. */
  private static final Pattern GIVES_NO_OPEN_COLLECTION =
      Pattern.compile(
          "java/lang/(Record|String|Enum|Math|Boolean|Integer|Long|Double|Float|\\w+Exception)\\..*"
              + "|java/math/.*|java/util/Objects\\.requireNonNull(Else)?"
              + "|java/util/(List|Set|Map)\\.(of|copyOf|isEmpty|size|contains\\w*)");

  private static final ClassValue<Mutability> ALL =
      new ClassValue<>() {
        @Override
        protected Mutability computeValue(Class<?> type) {
          try {
            return Enum.class.isAssignableFrom(type) || KotlinObjects.isConstant(type)
                ? CONSTANT
                : of(new TypeGraph(type));
          } catch (RuntimeException | LinkageError _) {
            return UNKNOWN; // It can't be stored, so only its values can tell.
          }
        }
      };

  private static Mutability of(TypeGraph graph) {
    boolean asDeclared = graph.mayChange(true);
    boolean asMade = graph.mayChange(false);
    boolean asDecoded =
        asDeclared
            || (asMade && graph.namedTypes().stream().anyMatch(it -> mayReplaceParts(it.type())));
    return new Mutability(
        asDeclared, asDecoded, asMade, graph.hasOwnConverter, graph.hasAvroFixed());
  }

  private static boolean mayReplaceParts(Class<?> type) {
    if (!type.isRecord()) {
      return false;
    }
    var canonical =
        CompiledClasses.constructors(type).stream()
            .filter(it -> !CompiledClasses.delegates(it, type))
            .toList();
    return canonical.isEmpty()
        || CompiledClasses.instructions(canonical.getFirst()).stream()
            .anyMatch(Mutability::mayGiveOpenCollection);
  }

  private static boolean mayGiveOpenCollection(Instruction instruction) {
    return switch (instruction) {
      case InvokeInstruction call ->
          !GIVES_NO_OPEN_COLLECTION
              .matcher(call.owner().asInternalName() + "." + call.name())
              .matches();
      case InvokeDynamicInstruction call -> !call.name().equalsString("makeConcatWithConstants");
      default -> false;
    };
  }

  public static Mutability of(Class<?> type) {
    return of(type, true);
  }

  /** Release 0.5.0 did not see that the bytes of an Avro fixed can be changed. */
  public static Mutability of(Class<?> type, boolean seesAvroFixed) {
    Mutability it = ALL.get(type);
    return seesAvroFixed && it.hasAvroFixed
        ? new Mutability(true, true, true, it.asWritten, true)
        : it;
  }
}
