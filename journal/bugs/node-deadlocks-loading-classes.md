# A new node deadlocks as it loads classes

**Found by** a model whose build never ended. The rehearsal that makes the cache of classes had hung on three cores, and ignored `SIGTERM`.

**How it showed.** Every thread waited for the jar's lock. Its holder waited for the lock of the JDK's list of cleaners, which no thread in the dump held.

**Cause.** A virtual thread keeps its carrier while it loads a class, and all three carriers were doing so. The free lock had presumably been promised to a fourth task, which had no carrier to wake on; the dump does not list such threads.
The watchdog adds a carrier for each that is held. But it was itself loading a class, for a stream in `Carriers.relieve`. The rehearsal would have hung anyway, since it runs on the JDK's scheduler.

**Fix.** Carriers are now relieved by a thread that does nothing else, takes no shared lock, and has run its code before any task starts. The rehearsal gives the JDK's scheduler more threads than it has tasks, and its time limit kills it.
`CarriersTest` holds every carrier in a class's initializer, and starts no watchdog. We could not stage the promise of the lock itself.
