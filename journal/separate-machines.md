# Width and recovery on separate machines

## The questions

One machine can't answer these, since its nodes share a memory bus and a loopback, and all run at one speed.

1. Now that watermarks and credit go by the node, does each of 32 machines keep 80% of its speed in a cluster of four, with no restart, at three times Flink? If not, where does the time go?
2. With eight workers, 10 GB of state each and 70% load, is output fresh within 15 s of a power loss, and 25 s of a partition?

The first needs 32 workers, and enough servers that they limit neither shape. Sixteen servers limited eight clusters of four, so we run four such clusters at a time.
