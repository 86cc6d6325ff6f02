# What a verdict rests on

## The problem

Six of the checks behind "identical" could be switched off together with every test of replay still passing. The verifier, the audit and
the sample each had a loop of their own, and the sample's compared neither watermarks nor the digest. A shrunk bundle compared state by
16 bits alone. Logs were about to keep only 8.

## One loop

`Verifier` now judges all three (`dbb1bb39`). The audit differs in one thing: it hashes the records for other tasks and compares the two
ends of each edge itself, so that each log is read once.

## 64 bits for a few events

Production's evidence of state is a digest of a whole task's epoch, the closing snapshot, and a byte for each event. None gives 64 bits for
some events of one key.

| Option | Why not, or why |
|---|---|
| Log 8 bytes an event | 26 bytes a scan, a third of the whole budget |
| Carry every slice on to the next anchor | More to read, and it says nothing of a state that is overwritten before then |
| Run production's jar beside the code under test | Chosen. It costs production nothing, and works on old bundles that have their jar |

`WholeHashes` takes a step's hashes from production's jar only while that jar gives production's bytes and fingerprints. If it does not, a
partial bundle cannot be verified. Shrunk bundles and kept tests store the hashes, so they need no jar.

This is evidence of what production's code does, not of what production's machine held. A chain that is replayed with its own code has no
second opinion, so its verdict rests on outputs and says so. Where production's own code is not deterministic in state alone, one such event
in 256 is named too late; a whole task's digest still finds it. A replay with other code takes about twice as long.

## Mutation testing

PIT forces each condition both ways, drops calls and replaces results. After tests for the six known mutants had been added, it made 794
mutants and 287 survived or were not reached. Most only change wording, cost or a refusal's message, or make a check stricter. Those that
could turn a difference into a pass were in these checks, each of which now has a test:

- a crash's exception, its message, and that its event is there at all;
- the operator that a record goes to, and the type of its key;
- a timer that only one side fired, in a slice of one key;
- state of another type, alone and in the middle of a chain;
- epochs out of order, a missing broadcast table, and a log that says it is another's;
- an error about an unrecorded lookup that the code swallows;
- whole hashes replacing a fingerprint that they contradict;
- in the audit: a sink's bytes, a second replay that matches, and an early epoch among many.

The first run took 47 minutes, since one class's mutants went to one thread. They are now dealt out a dozen at a time.

A second run over everything was stopped at 694 mutants (499 killed, 154 survived, 41 not reached). One survivor could hide a difference,
and now has a test. A third run took only `Comparison`, `Step`, `Trace` and `Fingerprint`: 215 mutants, 165 killed, 47 survived, 3 not reached.
Read one by one, they make a check stricter or slower, change a message, or are in the reading of old traces, which `SamplesTest` covers.
One looked real: the quick comparison ignoring an exception. The test written for it, of a timer that throws after every recorded event has
matched, passes on the mutant too, because a timer is noted before it fires and so the steps differ anyway. No run over everything has
finished since the tests were added.
