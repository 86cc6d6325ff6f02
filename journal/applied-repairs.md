# A repair that reaches the table

## The problem

`repair` left its corrections in a file. In a trial as a new user, the topic stayed wrong, and consumers heard nothing for 59 s. `upgrade --repair` took 53 s of that, in repeating trials that the repair had made.

| Option | Verdict |
|---|---|
| The command writes to the sinks | It would need the nodes' secrets and network, and a protocol of its own for each sink. |
| Tasks send each key's value after the upgrade | An output's last value is not in any state. |
| Stage the last values as the output of the repair's own epoch | Chosen. That epoch already commits with the state, and every sink already publishes an epoch exactly once and in order. |

Three things took an epoch with no events to have no output. The collector would have deleted the client's parts at once, an epoch with no token counted as an old release's, and an at-least-once output skipped staged parts.

The repair now notes that it has made the trials, and the upgrade leaves them out.

## Result

Two nodes ran a script with three tables, at 3,000 rows a second and a freshness of 1 s. They shared three cores with the database and the repair, on a loaded machine. A repair of 714,598 events put 832 keys right,
and the longest wait between two commits to a table was 5.3 s.

## Left

- The pause grows with the state, which is saved to the folder and copied to the store while the pipeline is stopped. Runs that exist before the stop could be copied then.
- It also grows with the corrections, which are summed up after the stop.
- A corrected row's id is in an epoch with no capture, so `trace` can't follow it.
- An append-only table with an id column could be corrected too, by deleting the withdrawn ids.
