# Modules and packages

## The problem

`engine` was one module of 33,000 lines with three package cycles, `replay` had 70 files in one package, and about fifty classes knew how a
batch or a log was laid out. The layouts were about to change, in several places at once.

## What we did

6d78577 moved the files in one commit, before any other work branched. A throwaway program used the compiler's own attribution to find the 361 declarations
that a new package boundary crossed, and made those public, and no others. The cycles went by moving `Scout` up to `runtime`, `Bytes` down to
`bytes`, and one constant from `KeyedState` to `Timer`. `LayeringTest` found a fourth that the move itself had made, through `Bytes.hashCode`.

The command line and the cluster's control package were also over 35 files, so they were split in the same commit.

## Choices

- **Packages are named for their modules** (`dev.reprise.state`, not `dev.reprise.engine.state`). No stored data names these classes, and users'
  code names only `api` and `junit`.
- **`replay` depends on `runtime`.** It reads staged output, and the test kit uses the real inbox. Neither brings in the network.
- **`Plan` stays in `store.manifest`,** although it describes a dataflow, because the manifest stores it and `store` is below `data`.

## What broke

Only reflection. `Specialized` defined copies of classes in its own package, which the templates had left, and the samples of old releases caught
it at once.
