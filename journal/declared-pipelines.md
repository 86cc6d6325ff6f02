# Pipelines as files, and names that are used again

## The problem

From CI, a second `submit` failed, and an `upgrade` that changed nothing restarted the job. A cancelled pipeline's name stayed taken for ever.

## Telling that nothing has changed

| Compare | Verdict |
|---|---|
| The jar's hash | Each build has new times in its entries, so all would restart. |
| The stored jar's entries | It downloads every jar on each run, and compiles every script. |
| A digest of the entries, or of the script's text, kept in the submission | It was chosen. It needs only the manifest. |

`bench/apply` ran 400 pipelines on two nodes, which shared three cores with the command, on a directory store. Applying them unchanged took 4.9, 3.8 and 4.1 s, and the nodes' logs showed 400 attempts in all. Submitting them took 167 s, one at a time.

`apply` does not start a pipeline that has ended. Otherwise a cancelled pipeline whose captures had expired would begin again days later, and repeat its output.

## Using a name again

Deleting the manifest would free its numbers, and a stalled leader could then commit to the new pipeline. So the manifest goes on through an entry `Forgotten`, and attempts keep their count. A stalled sweep of an ended pipeline took everything under its name for garbage. It now lists first, and deletes only if the manifest still shows the same end.

## Planned restarts

The alert for crash loops counted attempts. Counting only crashes would miss a pipeline that keeps killing its leader's node. So the manifest notes the restarts that are planned, and counts all others as failures.

## Left to try

- Submit new pipelines several at a time.
- Run `upgrade`'s checks of the state under `--dry-run`.
- Keep the console's charts through a change of leader.
