# A fork repeated output without --republish

This also covers `fork-repeats-into-same-folder`, `own-folder-refused` and `namesake-on-another-server-is-not-refused`.

**Found by** the independent checks of the promises (`promises/`), the protocol (`protocol/`) and restores (`restores/`), all models.

**How it showed.** A second fork of a cancelled pipeline wrote again all that the first had. So did a fork whose `--out` was its origin's folder, spelt as a `file:` URL.
The other way round, a pipeline was refused its own earlier folder, and was not refused a namesake's on another server.

**Cause.** The client knew only the places of the origin's retained versions, and compared them as text without their options.

**Fix.** `OutputPlaces` resolves paths and lists of brokers, and reads the folders that the store has noted. A fork is compared with every pipeline that reads one of its inputs, which takes in all its relatives.
Only those that ended before a cancelled origin's oldest epoch began, in its own places, are let pass.

**Test.** `ForkTest`. `OutputPlacesTest` came later, for a pipeline's own earlier folder and a namesake's server. With those two fixes undone, it failed with "Expecting value to be true but was false", and the reverse.

**What failed on the way.** We first designed links between forks in the store. Those would miss every fork that 0.3.0 made.
Our first fix took any pipeline that had ended before the origin for its ancestor. A tester of the fixes, a model, doubled output that way (`fork-repeats-a-fork-that-ended-first`).

**What remains.** Two forks that are asked for within the same second can both pass. Two lists of brokers with none in common pass for two clusters.

**Cost.** A fork reads every manifest in the store, twice. An unrelated pipeline with the same input and the same output makes it ask for `--republish`.
