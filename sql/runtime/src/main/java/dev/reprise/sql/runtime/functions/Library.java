package dev.reprise.sql.runtime.functions;

import java.util.List;

/** Where the planner looks for each {@link SqlFunction}. */
public final class Library {
  public static final List<Class<?>> CLASSES =
      List.of(
          Casts.class,
          MathFunctions.class,
          StringFunctions.class,
          PatternFunctions.class,
          EncodingFunctions.class,
          TimeFunctions.class,
          TimeText.class,
          Zones.class,
          JsonFunctions.class,
          CollectionFunctions.class);

  private Library() {}
}
