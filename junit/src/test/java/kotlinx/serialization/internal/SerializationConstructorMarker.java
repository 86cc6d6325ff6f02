package kotlinx.serialization.internal;

/** The last parameter of the constructor that Kotlin's serialization adds to a class. */
public final class SerializationConstructorMarker {}
