package dev.reprise.types;

import dev.reprise.api.GenericType;
import dev.reprise.api.JacksonNames;
import dev.reprise.api.JsonName;
import dev.reprise.api.StoredAs;
import dev.reprise.types.compiled.CompiledClasses;
import dev.reprise.types.compiled.KotlinUnsigned;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Date;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds all that a type is made of, and which of those parts need stand-ins. */
public final class TypeGraph {
  /** A generic class can hold itself with ever longer arguments. */
  private static final int MAX_NAME_CHARS = 2000;

  /** The codecs take these as they are. They are copied, since they can be changed. */
  private static final Set<Class<?>> NUMBER_ARRAYS =
      Set.of(int[].class, long[].class, float[].class, double[].class);

  private final Map<TypeUse, NamedType> found = new LinkedHashMap<>();
  private final List<NamedType> all = new ArrayList<>();
  private final UnsignedField.Way unsigned;
  private final boolean recordsChange;
  private boolean widensKotlins;
  boolean hasOwnConverter;
  private final List<Object> converters = new ArrayList<>();
  private final Set<NamedType> unfinished = new HashSet<>();
  private boolean recursive;
  private boolean hasDates;
  private final List<String> kotlinsPlaces = new ArrayList<>();
  final TypeNode root;

  /** Throws {@link IllegalArgumentException} for some types that can't be stored, but not all. */
  public TypeGraph(Class<?> type) {
    this(type, UnsignedField.Way.SIGNED);
  }

  /** See {@link StandIn#unsigned}. */
  TypeGraph(Class<?> type, UnsignedField.Way unsigned) {
    this(type, unsigned, false);
  }

  /** See {@link StandIn#changeable}. */
  TypeGraph(Class<?> type, UnsignedField.Way unsigned, boolean recordsChange) {
    this.recordsChange = recordsChange;
    this.unsigned = unsigned;
    root =
        wrappedIfBare(
            node(
                TypeUse.namedBy(type),
                new Place(GenericType.erasure(type).getSimpleName(), null, true, false, false)));
    boolean jackson =
        all.stream()
            .anyMatch(it ->
                it.structure instanceof ClassStructure
                    || it.type().isAnnotationPresent(JacksonNames.class));
    found.values().forEach(it -> name(it, jackson));
    spreadReplacement();
  }

  public List<NamedType> namedTypes() {
    return List.copyOf(all);
  }

  /** Whether it holds a {@link Date} of any class that no converter of the pipeline's takes. */
  public boolean hasDates() {
    return hasDates;
  }

  /** The pipeline's own converters, once for each use. */
  public List<Object> converters() {
    return List.copyOf(converters);
  }

  /**
   * A field.
   *
   * @param mutable whether its collections must allow changes
   * @param remade whether the pipeline's own code makes them again as they are decoded
   */
  private record Place(
      String name, @Nullable StoredAs converter, boolean mutable, boolean remade, boolean nested) {}

  private TypeNode node(TypeUse use, Place place) {
    Class<?> raw = use.raw();
    if (NUMBER_ARRAYS.contains(raw) && place.converter == null) {
      return new TypeNode.Converted(
          use, new TypeNode.Known(use.notNull()), Transform.NONE, ArrayLists::copy, true);
    }
    Conversion conversion = Conversion.find(use, place.converter, place.name);
    if (conversion != null) {
      hasOwnConverter |= conversion.isOwn();
      hasDates |= !conversion.isOwn() && Date.class.isAssignableFrom(raw);
      if (conversion.to() instanceof Conversion.Own own) {
        converters.add(own.converter());
      }
      // An array's elements may be what the field's converter is for.
      var inside =
          new Place(
              place.name,
              conversion.isOwn() ? null : place.converter,
              false,
              place.remade || conversion.isOwn(),
              true);
      if (conversion.stored().raw() == raw) {
        throw refusal(place.name, "its converter must give another type");
      }
      return new TypeNode.Converted(
          use,
          node(conversion.stored(), inside),
          conversion.to(),
          conversion.from(),
          conversion.mutable());
    }
    Class<?> holder = Holders.storedAs(raw);
    if (holder != null && !use.arguments().isEmpty()) {
      var inside = new Place(place.name, place.converter, place.mutable, place.remade, true);
      List<TypeNode> held = use.arguments().stream().map(it -> node(it, inside)).toList();
      return new TypeNode.Holder(
          use,
          holder,
          held,
          holder != Optional.class && (place.mutable || holder != raw),
          raw,
          place.remade ? null : place.name,
          place.nested);
    }
    if (raw == LinkedHashMap.class || raw == LinkedHashSet.class) {
      throw refusal(
          place.name,
          "sets and maps are stored in order of their keys, so its own order would be lost. Use a"
              + " List, or a Set or Map if no order is meant");
    }
    boolean definite = raw.getTypeParameters().length == use.arguments().size();
    boolean concrete = !Modifier.isAbstract(raw.getModifiers());
    return raw.isEnum()
            || (definite && !CompiledClasses.isJdks(raw) && (concrete || raw.isSealed()))
        ? new TypeNode.Named(use, named(use.notNull(), place.name))
        : new TypeNode.Known(use);
  }

  private NamedType named(TypeUse use, String where) {
    NamedType known = found.get(use);
    if (known != null) {
      recursive |= unfinished.contains(known);
      return known;
    }
    Class<?> raw = use.raw();
    if (use.toString().length() > MAX_NAME_CHARS) {
      throw refusal(where, raw.getName() + " holds itself with other type arguments");
    }
    var named = new NamedType(use, structure(use, where));
    found.put(use, named);
    all.add(named);
    unfinished.add(named);
    named.replaced =
        !use.arguments().isEmpty()
            || !((raw.isRecord() && !recordsChange) || raw.isEnum() || raw.isInterface());
    if (named.structure != null) {
      boolean remade = named.structure.remakesFields();
      for (Structure.Part part : named.structure.parts()) {
        StoredAs converter =
            part.declaration() == null ? null : part.declaration().getAnnotation(StoredAs.class);
        String name = raw.getSimpleName() + "." + part.name();
        var place = new Place(name, converter, named.structure.isMutable(), remade, false);
        named.fields.add(field(named, part, place));
        if (converter != null
            && !named.fields.getLast().has(it -> Conversion.takes(converter, it.type()))) {
          throw refusal(name, converter.value().getSimpleName() + " converts another type");
        }
      }
    } else if (!raw.isEnum()) {
      addCases(named, use, where);
    }
    unfinished.remove(named);
    return named;
  }

  private TypeNode field(NamedType owner, Structure.Part part, Place place) {
    if (unsigned != UnsignedField.Way.SIGNED
        && place.converter == null
        && part.declaration() instanceof Field field
        && KotlinUnsigned.isIn(field)) {
      var wide =
          UnsignedField.of(
              field.getType(), unsigned == UnsignedField.Way.CHECKED ? place.name : null);
      widensKotlins = true;
      kotlinsPlaces.add(owner.standInName() + "." + part.name());
      boolean array = field.getType().isArray();
      TypeNode stored = node(wide.type(), new Place(place.name, null, false, place.remade, true));
      return new TypeNode.Converted(part.type(), stored, wide.widen(), wide.narrow(), array);
    }
    return Holders.asMade(node(part.type(), place), part.declaration());
  }

  /** Where it has unsigned numbers. */
  Stream<String> unsignedPlaces() {
    return Stream.concat(
        all.stream()
            .flatMap(it ->
                it.structure instanceof ProtobufStructure message
                    ? message.unsignedPlaces.stream().map(at -> it.standInName() + "." + at)
                    : Stream.empty()),
        kotlinsPlaces.stream());
  }

  /** Whether it has unsigned numbers in wider types than those that they are stored as. */
  boolean widens() {
    return widensKotlins
        || all.stream()
            .anyMatch(it ->
                it.structure instanceof ProtobufStructure message && !message.widened.isEmpty());
  }

  private @Nullable Structure structure(TypeUse use, String where) {
    Class<?> raw = use.raw();
    if (raw.isEnum() || Modifier.isAbstract(raw.getModifiers())) {
      return null;
    }
    if (raw.isRecord()) {
      return new RecordStructure(use, recordsChange);
    }
    return ProtobufClasses.isMessage(raw)
        ? new ProtobufStructure(raw, unsigned)
        : new ClassStructure(use, where);
  }

  private void addCases(NamedType sealed, TypeUse use, String where) {
    for (Class<?> permitted : use.raw().getPermittedSubclasses()) {
      TypeUse option = asCaseOf(use, permitted);
      boolean concrete = permitted.isEnum() || !Modifier.isAbstract(permitted.getModifiers());
      if (!concrete && permitted.isSealed()) {
        addCases(sealed, option, where);
      } else if (!concrete || permitted.isAnnotationPresent(StoredAs.class)) {
        throw refusal(
            where,
            permitted.getName()
                + " is not supported as a case. Make it a record, an enum or a class with fields");
      } else if (!sealed.cases.contains(named(option, where))) {
        sealed.cases.add(named(option, where));
      }
    }
  }

  /** Gives a case the type arguments that it passes on to its sealed type. */
  private static TypeUse asCaseOf(TypeUse sealed, Class<?> option) {
    Map<Type, TypeUse> given = new HashMap<>();
    Stream.concat(
            Stream.of(option.getGenericInterfaces()),
            Stream.ofNullable(option.getGenericSuperclass()))
        .forEach(parent -> {
          if (parent instanceof ParameterizedType generic && generic.getRawType() == sealed.raw()) {
            for (int i = 0; i < sealed.arguments().size(); i++) {
              given.put(generic.getActualTypeArguments()[i], sealed.arguments().get(i));
            }
          }
        });
    return TypeUse.of(
        option,
        Stream.of(option.getTypeParameters())
            .map(it -> given.getOrDefault(it, TypeUse.of(Object.class)))
            .toArray(TypeUse[]::new));
  }

  private static void name(NamedType named, boolean obeysJackson) {
    Class<?> type = named.type();
    JacksonNaming jackson = obeysJackson ? new JacksonNaming(type) : null;
    Map<String, @Nullable AnnotatedElement> members = new LinkedHashMap<>();
    if (named.structure != null) {
      named.structure.parts().forEach(it -> members.put(it.name(), it.declaration()));
    }
    for (Object each : type.isEnum() ? type.getEnumConstants() : new Object[0]) {
      var constant = (Enum<?>) each;
      if (ProtobufClasses.isUnrecognized(constant)) {
        named.replaced = true;
      } else {
        members.put(
            constant.name(),
            Stream.of(type.getFields())
                .filter(it -> it.getName().equals(constant.name()))
                .findAny()
                .orElse(null));
      }
    }
    members.forEach((name, declaration) -> {
      JsonName own = declaration == null ? null : declaration.getAnnotation(JsonName.class);
      String chosen = own != null ? own.value() : jackson == null ? null : jackson.ofMember(name);
      named.members.add(new NamedType.Member(name, chosen, own != null));
      named.replaced |= own == null && chosen != null;
    });
    JsonName own = type.getAnnotation(JsonName.class);
    named.jsonName = own != null ? own.value() : jackson == null ? null : jackson.ofClass();
    named.replaced |= own == null && named.jsonName != null;
    if (jackson != null && named.structure != null) {
      jackson.checkAllUsed(
          members.keySet().stream()
              .map(it -> Objects.requireNonNullElse(jackson.ofMember(it), it))
              .collect(Collectors.toSet()));
    }
  }

  /** What holds a stand-in needs one, and so does each case of a sealed type that has one. */
  private void spreadReplacement() {
    for (long before = -1; before < countReplaced(); ) {
      before = countReplaced();
      for (NamedType named : all) {
        named.replaced |=
            named.fields.stream().anyMatch(TypeNode::isReplaced)
                || named.cases.stream().anyMatch(it -> it.replaced);
        named.cases.forEach(it -> it.replaced |= named.replaced);
        for (TypeNode field : named.fields) {
          // A stand-in is in another class loader, so the JVM lets it hold only public classes.
          if (named.replaced && field.last() instanceof TypeNode.Named held) {
            held.target().replaced |= !isVisibleEverywhere(held.target().type());
          }
        }
      }
    }
  }

  /** To the JVM, a protected nested class is public. */
  private static boolean isVisibleEverywhere(Class<?> type) {
    return Modifier.isPublic(type.getModifiers()) || Modifier.isProtected(type.getModifiers());
  }

  private long countReplaced() {
    return all.stream().filter(it -> it.replaced).count();
  }

  boolean isMutable() {
    return root.isMutable()
        || all.stream()
            .anyMatch(it ->
                (it.structure != null && it.structure.isMutable())
                    || it.fields.stream().anyMatch(TypeNode::isMutable));
  }

  /**
   * Whether a quick way to write or copy a value may give up, and leave it to the stand-in. No
   * converter must run twice, and the stand-in alone counts how deep a value is.
   */
  boolean allowsShortcuts() {
    return !hasOwnConverter && !recursive;
  }

  /** Whether making or reading a value runs a converter, or a record's own code. */
  boolean runsOwnCode() {
    return hasOwnConverter
        || all.stream()
            .anyMatch(it -> it.type().isRecord() && !TrivialRecords.isTrivial(it.type()));
  }

  boolean hasAvroFixed() {
    return Stream.concat(Stream.of(root), all.stream().flatMap(it -> it.fields.stream()))
        .anyMatch(field ->
            field.has(node -> Reflected.extendsClass(node.type().raw(), AvroClasses.FIXED)));
  }

  /** Unlike {@link #isMutable}, this counts bytes, and whatever the codecs would refuse. */
  boolean mayChange(boolean decoded) {
    return isMutable()
        || root.mayChange(decoded)
        || all.stream()
            .anyMatch(it -> it.fields.stream().anyMatch(field -> field.mayChange(decoded)));
  }

  /**
   * A codec needs a class, which can't say what a list holds. So an array becomes a record's field.
   */
  private TypeNode wrappedIfBare(TypeNode node) {
    if (!(node.last() instanceof TypeNode.Holder)
        && !NUMBER_ARRAYS.contains(node.last().type().raw())) {
      return node;
    }
    var wrapper = new NamedType(node.type(), new Wrapper(node.type()));
    wrapper.members.add(new NamedType.Member("values", null, false));
    wrapper.fields.add(node);
    wrapper.replaced = true;
    all.add(wrapper);
    return new TypeNode.Named(node.type(), wrapper);
  }

  record Wrapper(TypeUse type) implements Structure {
    @Override
    public List<Part> parts() {
      return List.of(new Part("values", type, null));
    }

    @Override
    public MethodHandle getter(int part) {
      return MethodHandles.identity(Object.class);
    }

    @Override
    public MethodHandle maker(List<MethodHandle> values) {
      return values.getFirst();
    }
  }

  static IllegalArgumentException refusal(String where, String reason) {
    return new IllegalArgumentException("Can't encode " + where + ": " + reason + ".");
  }
}
