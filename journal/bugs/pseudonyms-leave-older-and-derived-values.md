# Pseudonyms left older and derived values, and an undeclared map's keys

**Found by** testers of earlier releases, models. It is mended in part.

**How it showed.** A kept test had a real address that was older than its bundle, the same in capitals, and the keys of a map that no class declares. `keep` only listed some of them.

**Cause.** A value was replaced only if something showed it to be a named field's.

**Fix.** The doubt now goes the other way. A text in a key or a starting state is replaced unless an event brings it under another field's name, or the code spells it. So is a number as long as a named one, and a key within a named field that no class has.
`Disguised` confirms the test with all of them replaced, and halves the places until it finds those that the test needs.

**Set aside.** Replacing every long number scrambles times and sums, which nobody asked to hide. Refusing a value that must stay would leave only a test with no pseudonyms at all.

**What is left.** `keep` lists a value that the bug depends on, or that lies in a list or a map of the state. A field that was derived before the test's first operator is one more field to name.

**Test.** `DoubtfulValuesTest`. **Cost.** One more run of the small test, and about two for each place that must stay.
