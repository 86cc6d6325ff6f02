# A bounded cache was barred as if it leaked

**Found by** a tester of [an earlier fix](steady-table-is-barred.md), a model. [The alarm on thrashing](growing-map-freezes-nodes.md) caused it.

**How it showed.** A cache that filled gradually to 379 of 496 MiB was stopped and barred. On 0.3.0 its job ends in 12 s.

**Cause.** Growth was given six collections of the whole heap to end. The collector's log shows that this cache takes about 15, of 90 ms each. So it was stopped after one second of thrashing, on a node that ran nothing else.

**Fix.** Until it stops growing, nothing tells a cache from a leak. So the guard goes by the harm. Growth gets 15 s of thrashing to end, unless the room is under a 32nd of what is held. A pipeline that is alone on its
node counts as thrashing only when collecting takes 95% of the time, where two thirds hold with neighbours. The alarm of 0.3.0, when the heap is about to run out, is as it was.

**Tests.** `HeapGuardTest` has a cache, and the same growth alone and beside a neighbour. `HeapTrendTest` has the 15 s and the last room. They were written with the fix. With the 15 s and the 95% taken out, three failed, two with
`expected: "none" but was: "alarm"`. The script ends in 14 s, and that of the leak finds it after 15 collections, of 6 s in all.

`HeapGuardTest` went by the real share of time, which depends on the machine. It now has a clock that counts collections, two cores' collector and fixed generations. Its three older cases keep their workloads and limits.
In `HeapTrendTest` the rounds of the older cases of growth last 6 s, where they lasted one, and the same rounds must raise the alarm.

**What failed on the way.** With the 15 s alone, the leak's script failed: 33 collections took 19 s and left 1 MiB, and it was the ballast that raised the alarm. The rule of the last room mended that.

**What remains.** A cache is still stopped if it grows on after holding up its neighbours for 15 s, or leaves almost no room. The node can't keep both it and them running, and `status` says why.

**Cost.** A leak can hold up its node for 15 s, where it took 9 to 15 collections. A lone one crawls until collecting takes 95% of the time.
