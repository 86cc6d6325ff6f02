package dev.reprise.effects;

import java.lang.invoke.MethodHandles.Lookup;
import java.util.Objects;
import java.util.Properties;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a pipeline's classes call, on any thread, in place of the JDK's methods that a {@link
 * Compartment} stands in for. The last argument says whose class is calling.
 */
public final class Isolated {
  private Isolated() {}

  public static Properties getProperties(Lookup caller) {
    return Compartment.of(caller).properties();
  }

  public static @Nullable String getProperty(String name, Lookup caller) {
    return Compartment.of(caller).get(name);
  }

  public static @Nullable String getProperty(
      String name, @Nullable String otherwise, Lookup caller) {
    String value = getProperty(name, caller);
    return value == null ? otherwise : value;
  }

  public static @Nullable String setProperty(String name, String value, Lookup caller) {
    return Compartment.of(caller).set(name, Objects.requireNonNull(value));
  }

  public static @Nullable String clearProperty(String name, Lookup caller) {
    return Compartment.of(caller).set(name, null);
  }

  public static void setProperties(@Nullable Properties properties, Lookup caller) {
    Compartment.of(caller).replaceProperties(properties);
  }

  public static boolean getBoolean(@Nullable String name, Lookup caller) {
    return Boolean.TRUE.equals(decoded(name, Boolean::valueOf, false, caller));
  }

  public static @Nullable Integer getInteger(@Nullable String name, Lookup caller) {
    return decoded(name, Integer::decode, null, caller);
  }

  public static @Nullable Integer getInteger(@Nullable String name, int otherwise, Lookup caller) {
    return decoded(name, Integer::decode, otherwise, caller);
  }

  public static @Nullable Integer getInteger(
      @Nullable String name, @Nullable Integer otherwise, Lookup caller) {
    return decoded(name, Integer::decode, otherwise, caller);
  }

  public static @Nullable Long getLong(@Nullable String name, Lookup caller) {
    return decoded(name, Long::decode, null, caller);
  }

  public static @Nullable Long getLong(@Nullable String name, long otherwise, Lookup caller) {
    return decoded(name, Long::decode, otherwise, caller);
  }

  public static @Nullable Long getLong(
      @Nullable String name, @Nullable Long otherwise, Lookup caller) {
    return decoded(name, Long::decode, otherwise, caller);
  }

  private static <T> @Nullable T decoded(
      @Nullable String name, Function<String, T> decoder, @Nullable T otherwise, Lookup caller) {
    String value = name == null ? null : getProperty(name, caller);
    try {
      return value == null ? otherwise : decoder.apply(value);
    } catch (NumberFormatException _) {
      return otherwise;
    }
  }

  public static void loadDrivers(Lookup caller) {
    Compartment.of(caller).loadDrivers(caller);
  }

  public static void registersDriver(Lookup caller) {
    Compartment.of(caller).registersDriver(caller);
  }
}
