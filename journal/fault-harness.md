# Checking the promises from outside

## The problem

The simulation runs the real control plane, but with a model of the engine, the network and the store. The promises
are about processes, sockets and files. Something had to check them there without trusting the product's own account,
and without switches in the product.

## Choices

**A pipeline made to be checked.** parcel-eta's checker needs the whole input and output, so it can only judge at the
end. The ledger's input is a function of a seed and an id, so a count records all that went in, and each output file
is judged as it appears. Its entries form a hash chain for each branch. The chain depends on merge order, so a file
from a rolled-back attempt breaks it even if it holds the right ids. parcel-eta still runs beside it, in 15 s jobs,
which put submission and the end of input in the way of faults.

**List first, read the manifest second.** That order turns "published before its commit" into a check with no timing in
it. Pins work the same way: an object that is pinned both before and after a listing must be in it.

**A proxy for the steps of the protocol.** Holding one request gives four moments for each step, two of which a
random kill would hardly ever hit: a write that lands after its sender's successor has committed, with the sender dead or
about to wake. A directory has no such place to stand, so there the harness polls for the step's file every 0.2 ms. That
strikes just after a step and never inside one.

**A trace for fsync.** No kill can show a missing `fsync`. The options were a FUSE or device-mapper disk that forgets, or
a model over `strace`. A forgetful disk tests the few moments at which it is cut; the model tests every moment of the
run, on the weakest file system that POSIX allows, and needs no privilege. Only the model was built. Real power cuts
on separate machines back it up.

**Progress is required while a fault lasts.** Three faults in five stand until the ledger has committed three more
epochs. A harness that always heals first would pass a cluster that only ever waits.

## Bugs that it found

The first 100 faults broke no promise about output or captures, and found three ways in which one node that could still
reach the store restarted pipelines with nothing on it. They are fixed in 3b0d6a3; [failover.md](failover.md) has the causes.

| Fault | What the harness saw |
|---|---|
| The controller is isolated, or deaf | It took over every pipeline. The bystander was restarted three times in 8 s. |
| A worker is deaf | It elected itself, and did the same. |
| A paused node wakes | The bystander was restarted. |

It also showed that nodes' logs had no times in them.

The full run of 530 faults, at 8d7bb77, found no further bug. It ran six clusters at a time on 8 cores, and listed 14,101 of
14,183 epochs. Three things in it are worth keeping in mind:

- It failed one check. A purge may cost no gap, and epoch 235 of one round lost its source's log to shedding. That was
  some 80 s before the purge, just after the pipeline had moved to a fourth node, and while the harness was auditing
  it on the same MinIO and the same saturated cores. Gaps between faults are charged to the next one. That is unfair to the
  purge, but it is the only thing that judges them at all, so the check stays.
- 46 of the two ledgers' 74 gaps were shed, against 25 lost with a leader or a node. Slowed log uploads account for 11 gaps. On
  a short machine, the burst of catching up after a fault seems to be taken for a slow store.
- A node that loses only the store holds its pipelines up for 15 to 19 s, against a target of 12 s for a silent node.
  The wait is deliberate, to tell that from an outage of the store.

The same 530 faults were run once more at 42249b9, twelve clusters at a time on 16 cores, and passed.
[docs/reference/guarantees.md](../docs/reference/guarantees.md) has those figures, with recovery times and separate machines from the same
commit. 26 of the ledgers' 68 gaps were shed. One pass does not show that the stray gap above is cured.

## Can the checks fail?

Each row is a temporary change to the product, run against the harness as committed.

| Sabotage | Options | First finding |
|---|---|---|
| `Leader.adopt` and `Fold` ignore fences | `--stores directory --only '(isolate\|mute\|deafen) leader'` | `FENCED`: leader 1.4 wrote change 26 after leader 2.2 had written |
| `Manifest.append` writes without create-if-absent | `--stores s3 --only 'during (commit\|list)'` | `FENCED`: change 18 was overwritten |
| `Recording` reports a log before its upload ends | `--stores s3 --only 'slow log\|kill before upload-log'` | `NEVER_TORN`, at epoch 3 |
| No `fsync` of a file | `--rounds 0` | `DURABLE`: it appeared before its bytes were synced |
| No `fsync` of its folder | `--rounds 0` | `DURABLE`: change 2 appeared while a power cut could still take change 1 |
| No `fsync` of the folders above | `--rounds 0` | `DURABLE`: change 1 appeared while a power cut could still take the store's root |
| `Collector` ignores the next pinned snapshot | `--round 1 --stores directory --only 'hold\|kill worker\|rescale'` | `PINNED`, then `REPLAYS` |
| `Collector` forgets a capture's starting snapshot | The same | `PINNED`, then `REPLAYS` |

The second one passed at first. The harness compared changes with what it had seen only at the end of a round, and by
then the overwritten ones had been trimmed. It now reads them again every 3 s (8d7bb77).

The build without the file's `fsync` also went through one real power cut, and came back with a damaged manifest. So the
cuts that the real build survived did drop what was not synced.

## Wrong guesses in the harness

- The first trace model reported the store's root as never synced. It had thrown away calls outside the store, and the
  `fsync` of the root's parent is one.
- One thread listed the outputs and followed the manifest. At a load average of 200, a listing of MinIO outlasted the
  20 s retention, and expired epochs were reported as torn, then as lost. The manifest now has its own thread, and falling
  behind is reported as that.
- That overloaded run also gave up to 11 gaps after one fault, and restarted a bystander whose node had been silent for
  4.5 s with no fault on it. Both are what the design asks for on a starved machine. The limits stayed as they were, and the
  run moved to cores of its own.
- In the same run a paused node shut down in good order, as on a signal, at the moment that the shell which had started
  the harness ended. The kernel sends `SIGHUP` when a process group with a stopped member is orphaned, which is the likely
  cause, though the other nodes lived.
- Running the command line under `nice`, to spare the nodes, starved it on saturated cores: one poison record took 65 s
  to check. It is now limited to two cores' worth of threads instead.
