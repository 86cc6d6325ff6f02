# Nodes that were paused together hung up on each other

**Found by** the independent check of the core (`core/`), a model.

**How it showed.** Three nodes were paused for 8 s. As they woke, the pipeline rolled back, and ran on without one of them.

**Cause.** A connection measured its 6 s of silence by the clock, and so counted time in which its own process could not have heard anything.

**Fix.** It counts silent seconds one by one, so a pause of any length adds one.

**Test.** `TransportTest.twoEndsThatArePausedTogetherKeepTheirConnection` first failed with "something should have arrived".

**What remains.** A handshake that is under way still has 20 s by the clock.

**Cost.** None is known.
