# A script whose subqueries are planned anew was told to drop its state

**Found by** the model that mended subqueries, when it upgraded jars of 0.5.0.

**How it showed.** The refusal offered `--drop` or `--keep-state`. Either would have given wrong rows.

**Cause.** The checks of state speak to someone who has edited the code.

**Fix.** `Replanning` words the refusal of a script that is only compiled anew. It offers a repair from epoch 1, which computes the new operators' state from the captures, or else a new pipeline.

**Test.** None in the project, since it needs a cluster of 0.5.0. The advice was followed on one, and later rows were joined with the old ones rightly.

**What failed on the way.** The old state can't be handed over, even where it was right: the general plan keeps each distinct outer value with its answer, which Calcite's joins never stored.

**Cost.** A repair needs every epoch's capture, and lists corrections for a folder of changes even where they add up to nothing.
