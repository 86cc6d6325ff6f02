# While an output was away the store filled, and it stayed full

**Found by** the independent check of heirs, a model.

| How it showed | Cause | Fix |
|---|---|---|
| In 30 s, 2 MB of state took 150 MB, though nothing was recorded. | An epoch that was not published kept its snapshots, and all the runs that they name. | It keeps only the snapshots, which name its output. |
| The output came back to a full store and got its epochs, but nothing was freed. | Staged output goes only after a `Published` entry, for which there was no room. | That entry may spend the padding. If that has gone on a gap already, it spends the sinks' padding, which is now also set aside when any output is four epochs behind. |

At first any `Published` entry spent the padding. `StorageTest` showed that the expiry which would have freed far more then had none.

**Tests.** `SeparateOutputsTest`, in the simulation.

**Cost.** A pipeline whose output has lagged keeps 256 kB more.
