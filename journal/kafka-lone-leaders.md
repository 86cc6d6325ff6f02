# A Kafka leader that is alone in sync

A reader believes that a partition is caught up only if its leader is confirmed. A leader that was the only replica in sync confirmed itself, on the ground that the controller elects
nobody from outside that set. A model's review of Kafka's source showed that this is false since eligible leader replicas (KIP-966), the default on new clusters from 4.1.

| Option | Verdict |
|---|---|
| Always require another replica's word | Not built. With two replicas and one down, a topic that still takes writes would hold every window open. |
| Ask the leader for the eligible replicas | Not built. Older brokers lack that request. |
| Let it confirm itself only if `min.insync.replicas` is 1, and otherwise take any other broker's word | Built. |

Replicas become eligible only while fewer than that minimum are in sync, so with a minimum of 1 the old argument holds. The setting is read only while some leader is alone, and one that
can't be read counts as higher. A reader that reaches only brokers which have all lost the controller can still be misled, as it could with two replicas in sync.
