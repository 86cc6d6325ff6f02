# Sending committed records to a user's client

**The problem.** Of 38 public Flink jobs, 30 write to a system that Reprise has no connector for. A whole `Sink` is too much to ask for that, and a write from inside a function is made before its epoch commits.

**The choice.** `sendTo` is `writeTo` in JSON, with an opener that only publishing uses. Tasks, logs, plans and replays are therefore unchanged, and no replay can open a client because none publishes. A `send://` URL selects a supplied `ParallelSink`.

| Option | Why it was or was not taken |
|---|---|
| The address is in the code, as for a lookup | The guards of forks, steps back and restores go by an output's URL. A fork given "another place" would still have called the same server. So the opener gets its address from the URL, and the batch size, timeouts and pauses live there too. |
| A plain `Sink` | Every record would pass through the leader. |
| A version with each record, so that a late repeat can be told | Epochs' numbers begin again in a fork and after a restore, so such a system would ignore good records. Ids are enough, since a record is first sent only after its predecessors were taken. |
| A refusal names its record | A status of 400 names none. Halving the batch asks nothing of the client, and costs about 18 calls for one record in 500. |
| Refused records go to another output | They are found after the commit, when no epoch can take them. They go to a folder. |
| Progress within an epoch is kept in the store | That is a write for each batch. Each node keeps it in memory, so a failing output does not send its epoch's start again at every try, and only a node that takes over repeats it. |

**What the existing machinery got wrong for this.** A node that finishes no part for 30 s has its shares published by the leader as well. A slow service makes that usual, and two nodes would then send the same records side by side. `Part.stillWorking` tells the leader that the call is alive.

**Left out.** Records have no key that Reprise knows of, so `repair --apply` writes nothing to such an output.
