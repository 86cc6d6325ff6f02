# A short line of JSON could fill the heap

Script: none; it is a relative of `release/small-record-fills-heap.sh`.

**Found by** reading the code for that bug, by a model. It was not reproduced on a node.

**How it showed.** A list of a million `{}` takes 3 MB, and becomes a million records with every optional field.

**Cause.** Nothing bounded the fields that a line leaves out.

**Fix.** Under `Rule.DECODING`, a line that leaves out over 16,000,000 is a bad record. A skeleton leaves any line that is long enough for that to the general
parser, so both give the same.

**Test.** `ForeignFieldsTest.aLineThatLeavesOutMillionsOfFieldsIsBadHoweverItIsParsed` failed with `the following element(s) were unexpected: [1000001,
1000001]`.

**What failed on the way.** A bound on the encoded size, as Avro has, was set aside: it would refuse a long array of small numbers.

**Cost.** A line of over 125 KB is parsed by the general parser, and logged as it is. It was not measured.
