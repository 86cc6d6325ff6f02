# A key that changed its record was mistaken for one that only reads

**Found by** a tester of [the proofs](../classes-with-collections.md#proofs-that-were-taken-out), a model. No release had them.

**How it showed.** A `keyBy` counted in a field of its record, and another branch of the same flow published the changed count.

**Cause.** A lambda's class does not name its body, so the proof read every lambda of that signature in the host class. What ran could be none of those: a default method of the lambda's own interface,
or a getter that `LambdaMetafactory` had been given at run time. The record then went with no witness.

**Fix.** The proofs are gone, and such a record has a witness again. The first case could have been refused, but no public part of the JDK tells the second from a compiled lambda.

**Test.** `DisguisedKeysTest`. Both cases failed first, with `["1"]` where `["0"]` was expected.

**Cost.** By the proofs' own figures, about 450 ns an event of 6,100 in exams, and 900 of 31,600 in carts. It was not measured again.
