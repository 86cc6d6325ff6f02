# The first edit of an old script went unchecked

**Found by** reading the fix that compares unions' branches, CSV's places and `RETURNING` types.

**How it showed.** A script that 0.7.0 had compiled could be edited in those ways, and carried on with state that meant something else.

**Cause.** That release noted none of the three, so there was nothing to compare with.

**Fix.** The new script says which of them each operator's state depends on. If the text has changed too, the upgrade is refused until the old text has been compiled again. CSV's places can be read from both plans, so they refuse only if a column has moved.

**Test.** `UncomparedEditsTest`. We also ran the three edits, and two harmless ones, against a cluster of 0.7.0.

**Cost.** One more upgrade for a harmless edit of a script with such a union or `JSON_VALUE`. `try` and `repair` don't make this check.
