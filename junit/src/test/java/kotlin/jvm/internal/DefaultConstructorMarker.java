package kotlin.jvm.internal;

/** The last parameter of the constructors that Kotlin's compiler adds. */
public final class DefaultConstructorMarker {}
