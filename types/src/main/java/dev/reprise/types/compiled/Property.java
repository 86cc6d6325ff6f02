package dev.reprise.types.compiled;

import java.lang.classfile.Annotation;
import java.lang.classfile.AttributedElement;
import java.lang.classfile.ClassModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.reflect.AccessFlag;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A field with the methods that other libraries take for its own, however they are spelt. Kotlin
 * gives those suffixes, and puts a property's annotations on one such as {@code getX$annotations}.
 */
public record Property(List<FieldModel> fields, List<MethodModel> methods) {
  private static final Pattern ACCESSOR = Pattern.compile("(?:get|set|is)(\\p{Lu}*)(.*)");

  static Property of(String name, List<ClassModel> files, boolean output) {
    List<FieldModel> all = files.stream().flatMap(it -> it.fields().stream()).toList();
    List<FieldModel> own = all.stream().filter(it -> it.fieldName().equalsString(name)).toList();
    List<MethodModel> methods = files.stream().flatMap(it -> it.methods().stream()).toList();
    Predicate<MethodModel> anothers =
        method ->
            all.stream()
                .filter(it -> !it.flags().has(AccessFlag.STATIC))
                .anyMatch(it -> isExactlyOf(it.fieldName().stringValue(), method));
    boolean hasGetter =
        methods.stream().anyMatch(it -> isBeanGetter(name, it) && isExactlyOf(name, it));
    Predicate<MethodModel> spelt = it -> hasGetter ? isAlsoOf(name, it) : isLooselyOf(name, it);
    List<MethodModel> named =
        methods.stream()
            .filter(it -> isExactlyOf(name, it) || (spelt.test(it) && !anothers.test(it)))
            .toList();
    Optional<AutoDetection> detection =
        AutoDetection.among(files.stream().flatMap(Annotations::of).toList());
    boolean known =
        named.stream().anyMatch(it -> output ? isSeenGetter(name, it, detection) : isGetter(it))
            || own.stream()
                .anyMatch(it ->
                    it.flags().has(AccessFlag.PUBLIC)
                        || detection.filter(by -> by.detects(it)).isPresent()
                        || Annotations.of(it).anyMatch(Property::shows));
    // A getter of any name is the field's, if nothing else would show that.
    Stream<MethodModel> unnamed =
        methods.stream().filter(it -> !known && onlyReturns(name, it) && !anothers.test(it));
    return new Property(own, Stream.concat(named.stream(), unnamed).distinct().toList());
  }

  public List<Annotation> annotations() {
    return Stream.<AttributedElement>concat(fields.stream(), methods.stream())
        .flatMap(Annotations::of)
        .toList();
  }

  public static boolean isGetter(MethodModel method) {
    return !method.flags().has(AccessFlag.STATIC)
        && method.methodTypeSymbol().parameterCount() == 0;
  }

  /** Jackson passes over a fluent accessor, unless it is a record's. */
  private static boolean isBeanGetter(String field, MethodModel method) {
    return isGetter(method)
        && (!method.methodName().equalsString(field)
            || AutoDetection.isAccessor(method)
            || method.methodName().stringValue().matches("(get|is)\\P{Ll}.*"));
  }

  private static boolean isSeenGetter(
      String field, MethodModel method, Optional<AutoDetection> detection) {
    boolean visible =
        detection.map(by -> by.detects(method, true)).orElse(method.flags().has(AccessFlag.PUBLIC));
    return (isBeanGetter(field, method) && visible)
        || (isGetter(method) && Annotations.of(method).anyMatch(Property::shows));
  }

  /** Whether it has Jackson write a property that it would not detect. */
  public static boolean shows(Annotation annotation) {
    return Annotations.nameOf(annotation)
        .matches("Json(Property|Getter|Format|TypeInfo|RawValue|ManagedReference)");
  }

  private static boolean isExactlyOf(String field, MethodModel method) {
    return Annotations.usualMethods(field).contains(method.methodName().stringValue());
  }

  /** Beside a usual getter. Jackson puts all the capitals that start a name in lower case. */
  private static boolean isAlsoOf(String field, MethodModel method) {
    String name = withoutSuffix(method);
    Matcher parts = ACCESSOR.matcher(name);
    return Annotations.usualMethods(field).contains(name)
        || (parts.matches()
            && field.equals(parts.group(1).toLowerCase(Locale.ROOT) + parts.group(2)));
  }

  private static String withoutSuffix(MethodModel method) {
    return method.methodName().stringValue().replaceFirst("(?<=.)[-$].*", "");
  }

  private static boolean isLooselyOf(String field, MethodModel method) {
    String name = withoutSuffix(method);
    String bare = plain(name.replaceFirst("^(get|set|is)", ""));
    return name.equals(field)
        || (name.matches("(get|set|is).+")
            && (bare.equals(plain(field))
                || bare.equals(plain(field.replaceFirst("^is(?=\\p{Lu})", "")))));
  }

  private static String plain(String name) {
    return name.replace("_", "").toLowerCase(Locale.ROOT);
  }

  private static boolean onlyReturns(String field, MethodModel method) {
    if (!isGetter(method) || !method.methodName().stringValue().matches("(get|is).+")) {
      return false;
    }
    List<Instruction> code = CompiledClasses.instructions(method);
    return code.size() == 3
        && code.get(1) instanceof FieldInstruction read
        && read.name().equalsString(field);
  }
}
