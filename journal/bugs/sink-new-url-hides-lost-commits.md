# A changed URL hid the commits that a table had lost

This also covers `replica-at-another-address-loses-rows` and `changed-option-hides-lost-epochs`. The independent checks of PostgreSQL, of the design and of the lake each found one. All three were models.

**How it showed.** A database failed over to a late replica, and the output's URL gained a server, a port or another `roll`. The output went on without rows that it had confirmed.

**Cause.** `Delivery.epochAt` compared URLs character by character, and forgot the last epoch at any change. Five other methods compared URLs, each by its own rule.

**Fix.** `Location` parses a URL, and says same, different or unknown. The guards on outputs all use it. A place that may be the old one must have the last epoch that went there. A place that has any epoch is held to all that went where that epoch did, whatever it is called. Each place that an output has left keeps its last epoch, since a redirect to a folder and back hid a loss as well. A survey of marks that fails now leaves a place unknown, and so refuses a fork.

**Tests.** `LocationTest`, and three cases in `BatchPublishingTest`. The tests were written after the fix, and were not run without it. The scripts pass with it.

**What was weighed.** Asking each connector would need its plug-in on every laptop and in the leader's loop, so `Location` has a table of the supplied schemes. Two outputs on servers of different names are still not kept in step, since one that is away would then hold the other.

**Cost.** A move to an empty table of the same name needs `lost-until`. The manifest has the optional field `leftWith` from feature level 6 on, so the check on a return to a place waits for that level. Speed was not measured.
