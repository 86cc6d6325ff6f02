# A long decimal stopped an Avro output for good

Script: `kernels/long-decimal-blocks-avro-output.sh`.

**Found by** the independent check of kernels, a model.

**How it showed.** A balance of over 1,000 digits was committed, and then could never be published.

**Cause.** Staged lines were read back under the limits of input.

**Fix.** A line that Reprise staged is read with no limit on a number's length or on depth, so an output that is already stuck goes on.

**Test.** `WritersMeaningTest.whatWasStagedIsPublishedWhateverTheLimitsOfInput` failed with `field amount: a number is longer than 1000 characters`. The depth
has no test.

**What failed on the way.** Nothing.

**Cost.** None is known.
