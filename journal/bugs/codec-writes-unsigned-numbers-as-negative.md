# A codec of Avro wrote unsigned numbers as negative

**Found by** a model, as a lead from reading the code.

**How it showed.** `Pipeline.codec` encoded a large `uint64` that an output would have refused.

**Cause.** The check was only in the outputs' path.

**Fix.** `SingleValues` makes it too.

**Test.** `ProtobufValuesTest.aCodecOfAvroRefusesANumberThatWouldBeNegative`.

**What failed on the way.** Nothing.

**Cost.** None is known.
