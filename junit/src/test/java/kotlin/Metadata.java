package kotlin;

/** Kotlin's compiler puts one of this name on each class. */
public @interface Metadata {
  int k() default 1;

  String[] d1() default {};

  String[] d2() default {};
}
