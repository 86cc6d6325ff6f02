# An added field or constant made `upgrade` ask

**Found by** the fourth tester of [following keys](../following-keys.md), a model, before any release had it.

**How it showed.** No function had changed, but an optional field in an input, or a new constant in an enum, needed `--keep-state`. That hit keys from `name()`, keys from either of two fields, and aggregates that fill a class. Release 0.7.0 did not ask.

**Cause.** A digest has all the fields and constructors of each class that it meets, and an enum's whole initializer.

**It is open.** We tried this fix, and undid it.

**The fix that was tried.** If there is a doubt, and a class has all its old members and more, both versions are followed again without those `Additions`. Only a doubt that both passes have is kept, so nothing asks that did not. Code that can notice an addition without naming it still counts: printing or hashing an object, reflection, `values()`, `valueOf`, an ordinal that has moved, and a CSV file with no header. The first pass still decides whether a sample must reach the key, so a computed key is tried as in 0.7.0.

**What was not chosen.** Digesting only the fields that the code reads. That can't tell a renamed constant from a new one, and would have changed every comparison, and not only those of classes that grew.

**Its test.** `OriginChangesTest.anAddedFieldOrConstantCountsOnlyIfTheKeyCanNoticeIt` has a harmless and a harmful edit for each of 15 keys. All failed without the fix, and so did `anAddedFieldHidesNoOtherChange`.

**Its cost.** Such an upgrade follows both jars twice. It still asks if the addition changes a function, as a new argument or a handwritten `equals` does, or if a function before a key that can't be followed prints an object whose class its bytecode does not show.

**Why it was undone.** Within ten minutes, two testers had shown three ways in which it let a changed key through in silence: a record's generated `equals`, an object that is printed in one branch of a choice, and a constant whose constructor puts it in a map. It rests on a list of the ways to notice an addition, and such a list is never known to be whole. A needless question is the lesser bug. [The patch](../paths/ignore-additions.patch) is kept, and `OriginChangesTest.anAdditionThatAKeyCanNoticeCounts` has those three.
