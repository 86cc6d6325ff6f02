# A folder that was read in ranges forgot its files

**Found by** the independent checks of Kafka and folders, and of the lake, both models.

**How it showed.** After a restart, a file that had been cut was passed over in silence, and lines that had been appended were read. An old file that had been moved in stopped the pipeline, as if one were missing.

**Cause.** The plan had only a digest of each range's names, and the newest time of writing. Each attempt took the lengths from its own listing.

**Fix.** `PlannedFiles` puts the hash of each name, and its length, in the plan. Beyond 16,384 files they share groups, whose sums give the one length that has changed, and show which files belong. Where the sums can't be met, the input stops.

**Options.** A list in an object beside the plan would be exact at any size, but backups, forks and the collector would all have to know it. Lengths in the digest alone would stop a job whenever any file grew.

The first version kept only lengths. A model that read it saw that a bad line which was mended, and so made longer, would have had its file's end cut off. Ungrouped files now have a checksum of their ends, and a grouped one that is longer stops the input.

**Test.** `FileRangesTest`.

**Cost.** A plan grows by up to 600 kB. The note waits for feature level 6, and a pipeline that was planned earlier has no lengths to go by.
