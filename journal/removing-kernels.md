# Removing the kernels

## The problem

[Kernels](kernels.md) were code that a node translated from a pipeline's bytecode, and that made no objects. They had twice corrupted records in silence
([once](bugs/new-key-corrupts-batch.md), [twice](bugs/nullable-key-corrupts-rows.md)), so release 0.4.0 turned them off by default. They still gave every event a second path,
which each change to rows, timers or branches had to keep equal to the first.

## What they gained

| Pipeline | Runs | Speed with kernels, against none |
|---|---|---|
| parcel-eta on 6ae8a8cf ([figures](figures-of-kernels.md)) | 3 rounds | 1.16, from 0.98 to 1.18 |
| parcel-eta on f524bc9c | 6 pairs | 1.05, from 1.00 to 1.09 |
| order-ledger on f524bc9c, with its copies at branches taken out | 3 pairs | 0.72 to 0.88, and the JIT worked 45 to 71% longer |

The last two rows are from a model's study of where 0.4.0 spends its time, on two Zen 5 virtual cores of a busy machine. Kernels could not translate plain classes with
mutable fields, maps or joins at all, and the four ordinary pipelines of that study have those.

## Options

| Option | Verdict |
|---|---|
| Keep them behind their switch | Nobody has a reason to turn them on, and they would have to learn every new rule of the task loop. |
| Extend them to ordinary code | [Nested values](nested-kernels.md) were the last such extension, and gained 6%. |
| Remove them | Chosen. |

The parser's mode that filled rows went too, with the helpers that only kernels called, and the two `--add-opens` of `jdk.internal`. A node that is still given
`-Dreprise.kernels=on` ignores it and calls the functions, which is what a kernel had to be indistinguishable from. Replays never used kernels, so no capture changes.

[paths/kernels.patch](paths/kernels.patch) puts all of it back, with its tests. It applies to the commit that added it.
