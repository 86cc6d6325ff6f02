# Many short logs found no memory

**Found by** the release's check of promises, in `cold-operators`. Its tester was a model. **It is open,** and release 0.7.0 has it too.

**How it showed.** After a cut, 104 tasks ran on one node with 32 MiB. Nine of eleven epochs were gaps, though the store kept up. Output was right. [The case](../../faults/known/load/many-short-logs-find-no-memory.sh) needs no fault.

**Cause,** by reading. Each log takes a whole chunk of 256 KiB as it ends, and all of a node's logs end at one barrier, faster than they are merged.

**A fix to try.** Hand a short log to the packer as a block on the heap, so that only the packer takes a chunk. It was found after the code was frozen.
