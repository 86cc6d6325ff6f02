# Hosted state lost what only its own serializer writes

- **Found by** the independent check `hosted` of release 0.7.0, a model.
- **How it showed.** A `KryoSerializable` sketch lost its transient bits after every record, so a distinct count stayed at 1.
- **Cause.** Only Java's serialization was known to store more than a class's fields. A descriptor's serializer was passed over too.
- **Fix.** If a text of the fields would leave out a transient one, at any depth, `OwnSerializer` has Flink's serializer for the class or the state write the value. A key keeps its old text if that loses nothing, so the state of 0.7.0 is still found.
- **Test.** `KeptWholeTest`, and the random programs.
- **Cost.** A value with such a serializer is walked twice. Tools show its bytes in Base64.
