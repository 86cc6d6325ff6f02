package dev.reprise.types;

import dev.reprise.types.compiled.CompiledClasses;
import dev.reprise.types.compiled.KotlinObjects;
import java.lang.classfile.Instruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.regex.Pattern;

/** Says from a type's declaration whether code could change any of its values. */
public final class Mutability {
  private static final Mutability CONSTANT = new Mutability(false, false, false, false);
  private static final Mutability UNKNOWN = new Mutability(true, true, true, false);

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

  private final boolean asDeclared;
  private final boolean asDecoded;
  private final boolean asMade;
  private final boolean asWritten;

  private Mutability(boolean asDeclared, boolean asDecoded, boolean asMade, boolean asWritten) {
    this.asDeclared = asDeclared;
    this.asDecoded = asDecoded;
    this.asMade = asMade;
    this.asWritten = asWritten;
  }

  private static Mutability of(TypeGraph graph) {
    boolean asDeclared = graph.mayChange(true);
    boolean asMade = graph.mayChange(false);
    boolean asDecoded =
        asDeclared
            || (asMade && graph.namedTypes().stream().anyMatch(it -> mayReplaceParts(it.type())));
    return new Mutability(asDeclared, asDecoded, asMade, graph.hasOwnConverter);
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

  /** Whether the type has a part that can always be changed, such as a plain class or an array. */
  public static boolean hasMutableParts(Class<?> type) {
    return ALL.get(type).asDeclared;
  }

  /**
   * Whether a value that a codec made could be changed. A record's collections can't, unless its
   * constructor replaces them.
   */
  public static boolean mayChangeAsDecoded(Class<?> type) {
    return ALL.get(type).asDecoded;
  }

  /** Whether a value that the pipeline's code made could be changed. Its collections may be any. */
  public static boolean mayChangeAsMade(Class<?> type) {
    return ALL.get(type).asMade;
  }

  /** Whether writing a value shows a part of it to one of the pipeline's converters. */
  public static boolean mayChangeAsWritten(Class<?> type) {
    return ALL.get(type).asWritten;
  }
}
