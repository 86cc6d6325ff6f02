# Readers without a fuzz test

**Found by** the independent check of the release, a model, which listed the readers. The faults below were found by the new tests.

| Reader | Test | What it found |
|---|---|---|
| Protobuf files and messages | `InputFuzzTest.protobuf` | Nothing. The first version of the test took the stop at a damaged length for a fault, but no later record can be found after one. |
| gzip, zstd and bzip2 | `InputFuzzTest.compressedFiles` | Nothing |
| The trace codec | `TraceFuzzTest` | Nothing |
| Epoch marks | `NotesFuzzTest.epochMarks` | Nothing |
| Notes of seen files | `NotesFuzzTest.notesOfSeenFiles` | Seed 0: `not a valid Note: Invalid UTF-8 start byte`, which did not say which object. |
| A repair's folder | `RepairFolderTest.aDamagedFolderIsRefusedWithAReasonOrIsApplied` | Seed 89: `IllegalStateException: a pipeline can't have -1 key groups`. |

**Fix.** A damaged note is named, with the way past it. Its cursor is parsed and its lengths are checked as it is read, since they decide what is
allocated. A repair whose plan no pipeline can have is refused as damaged. All six then passed with `-Dfuzz.times=10`.

**Limits.** Notes and marks have no checksum, so damage that leaves a possible number is not noticed. The repair in the test has no runs of state.

**Cost.** Not measured.

## Files as people save them

78 variants of one CSV file and 55 of one file of JSON Lines were read through the test kit. None was misread or crashed, and each refusal named a
field or the header, or said what the line should be. One differs by design: where every cell is in quotes, `""` is an empty string and no null.
