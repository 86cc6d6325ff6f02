# A freed name passed for a restore

Independent checks of the operator's tools and of the core found these, both models. This also covers `fork-under-a-freed-name-stops-its-parent`.

**How it showed.** A fork into a deleted fork's table waited for a restore. So did a pipeline whose fork took the name of its deleted ancestor.

**Cause.** A stamp names its pipeline, and was held to the manifest of whichever had that name now.

**Fix.** An ancestor's stamp is told from a later fork's by its block of attempts. A fork into a deleted relative's place is refused without `--republish`, since nothing says which records that wrote. With it, the fork carries the stamps that it may write beside.

**Test.** Two cases of `FamilyPlacesTest`. Both fail without the fix.

**Cost.** A fork reads its places' marks once more. After a restore, blocks of attempts tell nothing, so that restore asks about the deleted ancestor's place.
