# A script's URLs replaced those that commands had given

**Found by** the independent check in `upkeep/`, and two testers of the second landing, all models.

**How it showed.** `apply` dropped `repeats=new` (`apply-resets-an-input-to-the-scripts.sh`). An upgrade of a fork took its parent's slot or group, or lost its own. A fork read a new partition column as NULL. `apply` passed over a new `lost=` (`apply-ignores-lost.sh`).

**Cause.** `upgrade` and `apply` took a script's URLs whole, and `fork` dropped them whole. Nothing knew which part of a URL had come from where.

**Fix.** A version notes what its script said. `ScriptUrls` applies just the script's edits to the URLs in use, for all five commands that take a script. Any change of an input is checked for a slot that another pipeline needs. `apply` passes over a lapsed option only if a version has had it.

**Test.** `ScriptUrlsTest`, which can't run on the old code, and `TeamsIT`. The scripts showed the failures.

**What failed on the way.** A list of the options that only operators give would have missed those that both can give. A new tester then found three flaws in the merge, which are mended: a fork of a pipeline of 0.5.0 lost `files=`, so did a script that came to name the folder in use, and Kafka's options were merged into a folder's URL.

**Cost.** A version holds its script's URLs. For a pipeline of 0.5.0, the first upgrade with an edited script must guess, and takes the options that follow from a table's shape for the script's.
