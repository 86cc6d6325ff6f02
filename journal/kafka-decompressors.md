# Bounding a Kafka task's decompressors

A task reads about 64 KiB of each partition in turn, and kept each half-read batch's decompressor open. The producer chooses its size. A model's check wrote under 3 MB to 200 partitions in
lz4 frames with 4 MB blocks, and filled a heap of 512 MB before the first commit.

| Option | Verdict |
|---|---|
| Read each batch to its end | Not built. A read must keep to its limit, which pacing and barriers rest on. |
| Expand each batch whole | Not built. Memory would then depend on how well the batches compress. |
| Close the decompressor after each turn | Not built. A batch of 1 MB would be decompressed 16 times in part. |
| Keep two open for each task; the others decode ahead and close | Built. |

The partitions share 16 MiB for decoding ahead, with at least 128 KiB each. Most batches fit, and are decompressed once. A larger one is decompressed again from its start for each
such stretch, which costs time only in a task with more than two partitions.
