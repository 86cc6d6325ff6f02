# A restore repeated what a namesake had published

An independent check of the operator's tools found this, a model.

**How it showed.** A pipeline was purged and submitted afresh after a backup. The restore asked nothing, and doubled its rows.

**Cause.** The old family's mark was still in the table, and vouched for it.

**Fix.** A sink also keeps one mark for all the families of a name, which each writer replaces once. If that is another family's, the place is in doubt. This needs neither a clock nor a new method of `Sink.Marks`.

**Test.** `FamilyPlacesTest.aRestoreAsksAboutATableThatANamesakeHasWrittenTo`. It fails without the fix.

**Cost.** A place has one more mark, which in Kafka is one more group. A namesake that only ever ran on 0.5.0 left none.
