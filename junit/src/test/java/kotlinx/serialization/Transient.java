package kotlinx.serialization;

/** Kotlin's serialization leaves out a property that has one of this name. */
public @interface Transient {}
