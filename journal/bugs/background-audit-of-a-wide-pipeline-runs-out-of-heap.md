# The background audit of a wide pipeline ran out of heap

**Found by** [a run on 64 machines](../packets-on-many-machines.md), in which its process ended with code 3.

**Cause.** A task's records are in its consumers' logs, and a sample opened all 128 of those, with up to 24 blocks of each in memory. We found that by reading, and have no dump of that heap.

**Fix.** A sample draws eight of a task's routes. It still checks each event's trace.

**Test.** `AuditorTest.aSampleOfAWidePipelineReadsFewOfItsLogs` counts 38 reads, and 200 without the fix.

**Cost.** One sample compares the bytes of only those routes. `reprise audit` compares all.
