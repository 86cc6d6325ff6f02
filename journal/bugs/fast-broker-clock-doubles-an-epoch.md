# A broker whose clock is days ahead gets an epoch twice

**Open.** [The case](../../faults/known/brokers/fast-broker-clock-doubles-an-epoch.sh) shows it. No code was tried.

**Found by** a fixer, a model, in landing 4, as it checked why the guarantees no longer said that no promise depends on clocks. They said so in 0.3.0, whose page on connectors already named this dependence.

**How it shows.** An epoch is in its topic, but does not yet count as published, and the node dies. The broker restarts with its clock eight days ahead, and expires the marker and the producer. The next leader sends the epoch again, so 100 records become 200.

**Cause.** With neither a marker nor a producer, a lane looks like one that has never begun. `Takeover.mayHaveBegun` then goes by the epoch's age on the nodes' clocks, while Kafka forgets by its own.

**Set aside, on paper.**

| Design | Why not |
|---|---|
| Refuse whenever both are missing and the topic has had records | That is every first epoch of a new lane in such a topic. |
| Refuse only an epoch that has been given before | A plain kill, or an outage of Kafka, before a lane's first marker would stop a healthy output. |
| Search the topic for the epoch's `reprise-id` | With no marker it must read the whole topic, and retention leaves the answer unknown. |
| Ask the broker's clock too | It misses a clock that has been put right since, and a broker that stays ahead would stop every new lane. |
| Note in the store that a lane has its marker, before it sends a record | This would remove the kind, since a noted marker that is missing has been lost. It needs a way for a sink to write to the store from any node, and is the thing to try next. |
