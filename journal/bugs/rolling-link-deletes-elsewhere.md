# A link in a rolling folder made the node delete what was behind it

The independent check of the lake found this, a model. It put a link in place of the folder of drafts, and the node cleared the files behind it away as stale drafts.

`RollingSink` opened its directory in a view that followed links. Every user of an output folder now goes through `OutputFolder.withoutLinks`, and the output waits until the link is removed.

`RollingGuardsTest.noLinkIsFollowed` tests it. It was written after the fix, and was not run without it. Each part of a path is now checked, whose cost was not measured.
