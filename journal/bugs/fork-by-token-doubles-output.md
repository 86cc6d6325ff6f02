# A guard saw only the pipelines that a token may list

The independent check of the roles found this, a model. This also covers `purge-by-token-stops-a-relative` and `team-cannot-fork-its-own-pipeline`.

**How it showed.** A token forked into a relative's folder and doubled it, stopped a relative by a purge, and could not fork a pipeline whose family began under another prefix.

**Cause.** The command made these checks, and took the fork's number, through a view of the store that the token's roles cut down. The check of a shared replication slot did so too.

**Fix.** Each is a `FamilyCall`, which a node runs on the whole store for a token's holder. Opening every family's notes to every deployer would have shown them other teams' URLs. A fork now takes its number first, and then looks for relatives.

**Test.** `TokenGuardsTest`. Both of its cases fail without the fix.

**Cost.** A refusal names a pipeline that the token can't list. A command of 0.5.0, or one in a cluster with no newer node, still has the short view.
