# The order of changes in files

## Problem

A keyed change stream in files has no single order. The operator remembered two changes of each key, and guessed from their shape. Four fixes had each moved the guess, and three cases still gave wrong rows.
`FolderChangesModelTest` divides random histories by date, by region and among shuffled names. All seven of its configurations failed on that code, though the model then had two faults of its own, which made some of them fail on the new code too.

## Decision

`ChangeRun.decide` computes a key's row from the first and last change of each folder. Times decide, and then paths. A snapshot with no time loses only if the history begins by retracting its very row. If that retraction has only a key, both orders fit, so the pipeline stops at the end of input.

| Question | Options | Choice |
|---|---|---|
| What is "that very row"? | The columns that the query reads, or all that the table declares | All, by a fingerprint of 64 bits. With the former, `COUNT(*)` would see only keys, and disagree with `SELECT *`. So such a table parses every declared column. |
| Do times order a file's lines? | Yes, which needs no knowledge of files, or no | No. A clock that is set back would turn a right answer of 0.6.0 into a wrong one. |
| How does a change know its file? | A header, or a hash of the partition's name from the source's task | The hash, in `CurrentPartition`. Headers turn each line into a message, and can't be followed. Nodes of 0.6.0 lack the class, so this needs plan version 2. In a range of files it is unknown, and times decide. |
| When does a doubt stop the pipeline? | At a barrier, or at the end | At the end. A folder that is still unread may settle it, and partitioned tables are always bounded. |
| What is the order of paths? | Their text, or the partitions' values | The values, so that `hour=9` precedes `hour=10`. |

## What failed

At first an older change from another file began a run of its own. A deletion could then look like its folder's first change, and so end a row that had moved to another folder in the same millisecond. The model found that at its first seed. An older change now joins its folder's run.

## Costs

A deleted key keeps its last change, since an older file may still bring its row. A plain copy of a folder now keeps each key's row. State of 0.6.0 has no fingerprints, so a key that it left in doubt stops the pipeline if another change comes for it.
