package dev.reprise.effects.code;

import dev.reprise.api.Replayable;
import dev.reprise.effects.code.KnownValue.Trait;
import java.lang.classfile.AttributedElement;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what may not replay in a pipeline's own classes, by following calls from its definition.
 * Libraries are not entered, and nor are the clients of lookups, outputs and connectors, which
 * replay never runs. It can miss things, and so it does not replace a replay's own comparison.
 */
public final class CodeCheck {
  private static final Pattern NEVER_REPLAYED =
      Pattern.compile("dev/reprise/api/(Lookup\\$(Client|Opener)|Sender(\\$Opener)?|connect/.*)");

  /** The methods of Flink's functions and schemas that reprise-flink calls as it wires them. */
  private static final Pattern FLINK_OPEN = Pattern.compile("open\\(Lorg/apache/flink/[^;]+;\\)V");

  private static final Pattern ORGANISATION =
      Pattern.compile("^((com|io)/git(hub|lab)/|[a-z]{2}/(co|com|ac|org)/|[^/]+/)?([^/]+/)?");

  /**
   * One way in which a method is reached.
   *
   * @param defining whether it runs as the pipeline is defined, rather than for an event
   * @param arguments what is known of the first ones, the receiver included
   */
  record Visit(
      ClassModel type,
      MethodModel method,
      boolean defining,
      boolean excused,
      List<KnownValue> arguments) {}

  private final String definition;
  private final ClassFiles classes;
  private final List<String> ownPackages;
  private final Queue<Visit> waiting = new ArrayDeque<>();
  private final Set<Object> seen = new HashSet<>();
  private final Map<String, KnownValue> fields = new HashMap<>();
  private final Set<Finding> findings =
      new TreeSet<>(
          Comparator.comparing(Finding::className)
              .thenComparingInt(Finding::line)
              .thenComparing(Finding::hazard));

  boolean changesStatics;

  private CodeCheck(String definition, ClassFiles classes, List<String> ownPackages) {
    this.definition = definition;
    this.classes = classes;
    this.ownPackages = ownPackages;
  }

  /**
   * Checks the packages of the definition's organisation, such as {@code com.example}.
   *
   * @param otherPackages are checked as well
   */
  public static List<Finding> of(Class<?> definition, List<String> otherPackages) {
    return List.copyOf(checked(definition, otherPackages).findings);
  }

  /** Whether one of those findings is that an event changes what a static field holds. */
  static boolean changesStatics(Class<?> definition) {
    return checked(definition, List.of()).changesStatics;
  }

  private static CodeCheck checked(Class<?> definition, List<String> otherPackages) {
    String name = definition.getName().replace('.', '/');
    String organisation = ORGANISATION.matcher(name).results().findFirst().orElseThrow().group();
    var check =
        new CodeCheck(
            name,
            new ClassFiles(definition.getClassLoader()),
            Stream.concat(
                    Stream.of(organisation),
                    otherPackages.stream().map(it -> it.replace('.', '/') + "/"))
                .toList());
    check.run();
    check.run(); // Now that it is known what each field may hold.
    return check;
  }

  private void run() {
    seen.clear();
    List<KnownValue> self = List.of(KnownValue.with(Trait.LONG_LIVED));
    visit(definition, "<init>", "()V", true, false, self);
    visit(definition, "define", "(Ldev/reprise/api/Pipeline;)V", true, false, self);
    while (!waiting.isEmpty()) {
      new MethodCheck(this, waiting.remove()).run();
    }
  }

  @Nullable ClassModel own(String name) {
    boolean own =
        ownPackages.stream()
            .anyMatch(it -> it.isEmpty() ? !name.contains("/") : name.startsWith(it));
    return own && !name.contains("/shaded/") ? classes.find(name) : null;
  }

  /** Whether a value of this type has a hash that differs between runs. */
  boolean hashesByIdentity(ClassDesc type) {
    return hashesByIdentity(type, new HashSet<>());
  }

  private boolean hashesByIdentity(ClassDesc type, Set<ClassDesc> outer) {
    if (!type.isClassOrInterface() || !outer.add(type)) {
      return type.isArray();
    }
    String name = ClassFiles.nameOf(type);
    ClassModel model = classes.find(name);
    if (model == null) {
      return name.matches("java/(lang/Class|time/(DayOfWeek|Month))");
    }
    if (model.findAttribute(Attributes.record()).isPresent()) {
      return model.fields().stream()
          .filter(field -> !field.flags().has(AccessFlag.STATIC))
          .anyMatch(field -> hashesByIdentity(field.fieldTypeSymbol(), outer));
    }
    return model.flags().has(AccessFlag.ENUM);
  }

  boolean neverReplayed(String name) {
    return isA(name, NEVER_REPLAYED.asMatchPredicate());
  }

  private boolean isA(String name, Predicate<String> wanted) {
    ClassModel type = own(name);
    return wanted.test(name) || (type != null && supertypes(type).anyMatch(it -> isA(it, wanted)));
  }

  private static Stream<String> supertypes(ClassModel type) {
    return Stream.concat(type.superclass().stream(), type.interfaces().stream())
        .map(ClassEntry::asInternalName);
  }

  void visit(MemberRefEntry method, boolean defining, boolean excused, List<KnownValue> arguments) {
    String owner = method.owner().asInternalName();
    String name = method.name().stringValue();
    visit(owner, name, method.type().stringValue(), defining, excused, arguments);
    if (!name.startsWith("<") && own(owner) != null && isA(definition, owner::equals)) {
      visit(definition, name, method.type().stringValue(), defining, excused, arguments);
    }
  }

  private void visit(
      String owner,
      String name,
      String descriptor,
      boolean defining,
      boolean excused,
      List<KnownValue> arguments) {
    ClassModel type = own(owner);
    if (type == null) {
      return;
    }
    initialize(owner);
    for (MethodModel method : type.methods()) {
      if (method.methodName().equalsString(name) && method.methodType().equalsString(descriptor)) {
        List<KnownValue> copies = arguments.stream().map(KnownValue::copy).toList();
        var traits = arguments.stream().map(it -> Set.copyOf(it.traits)).toList();
        if (seen.add(List.of(owner, name, descriptor, defining, excused, traits))) {
          boolean quiet = excused || excused(type) || excused(method);
          waiting.add(new Visit(type, method, defining, quiet, copies));
        }
        return;
      }
    }
    if (!name.startsWith("<")) {
      supertypes(type).forEach(it -> visit(it, name, descriptor, defining, excused, arguments));
    }
  }

  private void initialize(String owner) {
    if (seen.add(owner)) {
      visit(owner, "<clinit>", "()V", true, false, List.of());
    }
  }

  /**
   * Says that there may be instances of a class, whose methods anybody may call.
   *
   * @param decoded whether the engine constructs them
   */
  void instantiate(String name, KnownValue instance, boolean decoded) {
    ClassModel type = own(name);
    if (type == null
        || neverReplayed(name)
        || !seen.add(List.of(name, Set.copyOf(instance.traits), decoded))) {
      return;
    }
    for (MethodModel method : type.methods()) {
      String called = method.methodName().stringValue();
      if (!method.flags().has(AccessFlag.STATIC)
          && (called.equals("<init>") ? decoded : overrides(type, method))) {
        String descriptor = method.methodType().stringValue();
        boolean defining = FLINK_OPEN.matcher(called + descriptor).matches();
        visit(name, called, descriptor, defining, false, List.of(instance));
      }
    }
    type.findAttribute(Attributes.permittedSubclasses()).stream()
        .flatMap(it -> it.permittedSubclasses().stream())
        .forEach(subtype -> instantiate(subtype.asInternalName(), instance, decoded));
  }

  /** Others are reached only by calls that name this class. */
  private static boolean overrides(ClassModel type, MethodModel method) {
    return !method.flags().has(AccessFlag.PRIVATE)
        && supertypes(type).anyMatch(it -> !it.matches("java/lang/(Object|Record|Enum)"));
  }

  /** All that a field of the pipeline's own may hold, or null for another's field. */
  @Nullable KnownValue field(MemberRefEntry field) {
    String owner = field.owner().asInternalName();
    ClassModel type = own(owner);
    if (type == null) {
      return null;
    }
    initialize(owner);
    return fields.computeIfAbsent(
        owner + "." + field.name(),
        _ -> {
          var value = new KnownValue();
          value.name = "the field " + field.name().stringValue().replace("val$", "");
          for (FieldModel declared : type.fields()) {
            value.and(
                Trait.EXCUSED, declared.fieldName().equals(field.name()) && excused(declared));
          }
          return value;
        });
  }

  private static boolean excused(AttributedElement element) {
    return element.findAttribute(Attributes.runtimeInvisibleAnnotations()).stream()
        .flatMap(it -> it.annotations().stream())
        .anyMatch(it -> it.className().equalsString(Replayable.class.descriptorString()));
  }

  void report(ClassModel type, int line, Hazard hazard, String what) {
    findings.add(
        new Finding(
            type.thisClass().asInternalName().replace('/', '.'),
            type.findAttribute(Attributes.sourceFile())
                .map(it -> it.sourceFile().stringValue())
                .orElse("Unknown Source"),
            line,
            hazard,
            what,
            hazard.remedy));
  }
}
