# Lombok's `@Builder.Default` became null

**Found by** a tester of clients, which is a model, with `lombok-builder-default-becomes-null.sh`. Release 0.3.0 has it too.

**How it showed.** A `@Value @Builder` class got null for a field that the input lacked, and not `"EUR"`.

**Cause.** Lombok moves the initializer to a static method, `$default$currency`, and `InitialValue` looked only in constructors.

**Fix.** That method is called, unless a constructor without parameters may set the field. Like that constructor it runs inside the event, and only under `Rule.DECODING`.

**Test.** `InitializersTest.aBuildersDefaultIsTheFieldsDefault`, which failed first.

**Cost.** Such a class is now read as slowly as others that have defaults.
