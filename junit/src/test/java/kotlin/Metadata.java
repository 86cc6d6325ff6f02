package kotlin;

/** Kotlin's compiler puts one of this name on each class. */
public @interface Metadata {}
