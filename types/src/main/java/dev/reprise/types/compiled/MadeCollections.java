package dev.reprise.types.compiled;

import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which collections a class, or one nested with it, constructs and puts in a field, as in {@code
 * Queue<Long> best = new PriorityQueue<>()}. The stored bytes don't say.
 */
public final class MadeCollections {
  /** Those that behave otherwise than a list or a linked table, and what is like each. */
  private static final Map<String, Class<?>> KINDS =
      Map.of(
          "PriorityQueue", PriorityQueue.class,
          "PriorityBlockingQueue", PriorityQueue.class,
          "TreeSet", TreeSet.class,
          "ConcurrentSkipListSet", TreeSet.class,
          "TreeMap", TreeMap.class,
          "ConcurrentSkipListMap", TreeMap.class,
          "HashSet", HashSet.class);

  private static final Set<String> NOT_BY_KEYS =
      Set.of("LinkedHashMap", "LinkedHashSet", "IdentityHashMap");

  /** For a nest's host, the constructors that its code calls for each field. */
  private static final ClassValue<Map<String, List<InvokeInstruction>>> CALLS =
      new ClassValue<>() {
        @Override
        protected Map<String, List<InvokeInstruction>> computeValue(Class<?> host) {
          Map<String, List<InvokeInstruction>> calls = new HashMap<>();
          methodsOfNest(host)
              .forEach(method -> addCalls(CompiledClasses.instructions(method), calls));
          return calls;
        }
      };

  /**
   * For a nest's host, the names of the fields and methods whose values it casts to hash tables.
   */
  private static final ClassValue<Set<String>> CAST =
      new ClassValue<>() {
        @Override
        protected Set<String> computeValue(Class<?> host) {
          Set<String> names = new HashSet<>();
          methodsOfNest(host).flatMap(it -> it.code().stream()).forEach(it -> addCast(it, names));
          return names;
        }
      };

  private MadeCollections() {}

  private static Stream<MethodModel> methodsOfNest(Class<?> host) {
    return Stream.of(host.getNestMembers())
        .flatMap(it -> CompiledClasses.of(it).stream())
        .flatMap(file -> file.methods().stream());
  }

  private static void addCast(CodeModel code, Set<String> names) {
    String last = "";
    for (CodeElement element : code) {
      switch (element) {
        case FieldInstruction it -> last = it.owner().asSymbol().descriptorString() + it.name();
        case InvokeInstruction it -> last = it.owner().asSymbol().descriptorString() + it.name();
        case TypeCheckInstruction it
            when it.opcode() == Opcode.CHECKCAST
                && it.type().asInternalName().matches("java/util/Hash(Map|Set)") ->
            names.add(last);
        case Instruction _ -> last = "";
        default -> {}
      }
    }
  }

  /** Whether its class, or one nested with it, casts the field or its getter's result so. */
  public static boolean isCastToHashTable(Field field) {
    Class<?> owner = field.getDeclaringClass();
    String name = field.getName();
    return Stream.of(name, "get" + Character.toUpperCase(name.charAt(0)) + name.substring(1))
        .anyMatch(it -> CAST.get(owner.getNestHost()).contains(owner.descriptorString() + it));
  }

  private static void addCalls(List<Instruction> code, Map<String, List<InvokeInstruction>> calls) {
    for (int i = 1; i < code.size(); i++) {
      if (code.get(i) instanceof FieldInstruction put
          && put.opcode() == Opcode.PUTFIELD
          && code.get(i - 1) instanceof InvokeInstruction call
          && call.name().equalsString("<init>")) {
        String field = put.owner().asSymbol().descriptorString() + put.name();
        calls.computeIfAbsent(field, _ -> new ArrayList<>()).add(call);
      }
    }
  }

  private static List<InvokeInstruction> callsFor(Field field) {
    Class<?> owner = field.getDeclaringClass();
    return CALLS
        .get(owner.getNestHost())
        .getOrDefault(owner.descriptorString() + field.getName(), List.of());
  }

  /** The one kind that the field is given, or null. One with a comparator can't be made again. */
  public static @Nullable Class<?> kindOf(Field field) {
    List<Class<?>> kinds =
        callsFor(field).stream()
            .<Class<?>>map(call ->
                call.type().stringValue().matches(".*(Comparator|Sorted).*")
                    ? Object.class
                    : KINDS.getOrDefault(jdkName(call.owner().asSymbol()), Object.class))
            .distinct()
            .toList();
    return kinds.size() == 1 && field.getType().isAssignableFrom(kinds.getFirst())
        ? kinds.getFirst()
        : null;
  }

  /** The name of a class that the field is given and that goes by more than its keys, or null. */
  public static @Nullable String notByKeys(Field field) {
    // Kotlin makes linked tables where the code asks for any.
    return CompiledClasses.isKotlins(field.getDeclaringClass()) ? null : linked(field);
  }

  /** The same, for a class in any language. */
  public static @Nullable String linked(Field field) {
    Class<?> owner = field.getDeclaringClass();
    return callsFor(field).stream()
        .map(call -> call.owner().asSymbol())
        .map(made ->
            jdkName(made).isEmpty()
                ? CompiledClasses.of(made, owner)
                    .flatMap(it -> it.superclass())
                    .map(it -> jdkName(it.asSymbol()))
                    .orElse("")
                : jdkName(made))
        .filter(NOT_BY_KEYS::contains)
        .findFirst()
        .orElse(null);
  }

  private static String jdkName(ClassDesc type) {
    return type.packageName().startsWith("java.util") ? type.displayName() : "";
  }
}
