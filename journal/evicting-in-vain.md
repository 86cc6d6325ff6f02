# When deleting captures brings no room

`EvictionBrake` has since been deleted, as [captures go only while commits wait](bugs/full-store-deletes-captures-though-no-commit-waits.md).

## The problem

A leader answered a full store by expiring a quarter of its captures every 4 s until the store took writes again. That assumes that a
deletion frees space for Reprise. MinIO frees it about five minutes later, a file system with snapshots may never, and another program may take it
first. Thirty rounds leave almost nothing, so every capture could go in two minutes, to no purpose. This was found by reading the manual's own caveat
against the code, and not in a run.

It needs a store that still takes small writes. One that refuses everything refuses the manifest's `Expired` entry too, and so loses nothing.

## Options

| Option | Why not |
|---|---|
| Never expire below a fixed share | Where deleting does let epochs commit, keeping captures would delay records, which the promises forbid. |
| Go on only while epochs commit | Small commits get through while logs are refused, so MinIO would still lose everything. |
| Measure where the freed bytes went | It takes a listing of the whole store, and a versioned bucket would still count them as freed. |
| Stop for good after rounds in vain | A neighbour with no captures of its own may need more than two rounds free, and would then wait for ever. |

None of these was built; they were weighed on paper.

## The choice

`EvictionBrake` takes a newly listed capture, or two minutes with no refused write, as proof that room has come. Without it, eviction stops after two rounds, if they
freed enough for the pipeline's state and 8 epochs. Further rounds follow after 10 minutes, 40 minutes, and so on.

In `StorageTest`, a simulated store leaves room for a manifest's change but never for a capture. After five minutes 113 of about 200 captures remain.
The first version of that test left too little room: after eight minutes a change no longer fitted, and it looked as if the brake never let go.

A program that fills the store slowly still costs every capture, since each round lets epochs go on. The price of the brake is that a pipeline which
needs over 44% of its neighbours' captures for one checkpoint waits ten minutes for the next round.
