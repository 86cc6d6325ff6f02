# A backup that was taken across elections never ran

**Found by** the independent check of restores (`restores/`), a model.

**How it showed.** A backup copied `cluster/` first, and the pipelines after two more elections. The restored cluster came up, but the pipeline never ran, and `status` gave up.

**Cause.** The manifest's fence had a later term than the store's newest. Each leader took that for a later leader, and stopped, and the controller appointed another in the same term.

**Fix.** A leader that finds such a fence creates the term after it, in the present controller's name (`Term.reach`).

**Test.** `FailoverTest.aPipelineRunsOnAStoreWhoseTermsAreOlderThanItsManifest`.

**What failed on the way.** Nothing.

**Cost.** None in a store that has all its terms.
