# Heirs, prepared moves and scaling

## The problem

At 60% of peak with 4 GB of state, release 0.4.0's output was stale for 18 s after a kill, 31 s after a silence, 12 s after an upgrade, 25 s after a drain, 48 s after a rescale and 67 s after a join (`bench/disturb.py`, one run each,
on a quiet machine). A task that landed without its runs stopped the pipeline while two threads fetched them.

## What was chosen

| Question | Options | Choice |
|---|---|---|
| Who owns a task | A formula over seats and vacancies, as before; or a stored table | A table. A formula can't express uneven shares or heirs, and a new leader must find both. |
| Neighbouring tasks on one node | All operators; or only keyed ones | Only keyed ones. With fewer partitions than tasks, neighbouring sources would put all reading on one node. |
| How an heir learns its runs | It polls the manifest, as the experiment did; or the leader sends changes | Changes. Polling costs requests for every heir, and every heir would read every run's name. |
| How an heir lets go | A message; or a lease | A lease. It also covers a dead leader and a restored store, with no more code. |
| Keeping memory | Tell the node that the last barrier committed; or compare runs | Compare runs. A table that has not changed since a snapshot equals that snapshot, so no message can make it wrong. |
| Keeping classes at a clean switch | | Not built. Replays load a pipeline's classes once for each attempt, so static constants that outlived an attempt would diverge. |
| Silence | One shorter limit; or one that depends on the evidence | 1.5 s only for a busy live pipeline whose nodes have all been prompt, and only once for each process. |
| A task's cost | `busy`; or time on a carrier | Time on a carrier. `busy` includes waiting for a core, so every task of a full node looks alike. |

## Figures

These are single runs on a shared machine whose other cores were fully loaded. They show the size of the gain, and no more. They include the short epochs after a restart, so the changes' gains were not measured apart.

| Seconds until fresh (`bench/disturb.py`) | First run | Second | Third |
|---|---|---|---|
| Kill | 6.1 | | 25.9 |
| Kill of the leader's node | | 18.0 | |
| Silence | 8.5, noticed after 1.7 | | |
| Upgrade | 2.6 | | |
| Rescale from 12 to 16 | 8.8 | | |
| Drain | | 19.7 | |
| Join | 18.9 | 24.4, with a small first share | 10.3 |

Only the silence and the upgrade meet their gates. No start waited for downloads, so what remains is compiling and catching up. In the second and third runs the machine's load average was 60 to 90 on 32 cores, and the nodes barely
outran their input. That probably explains the spread, but it was not shown. The third run was cut off before its output was checked. Release 0.4.0 was not run beside them, and nor was four times the state.

With `bench/uneven.py mode=swing auto=1`, a fivefold load grew the pipeline from 2 tasks to 4 and then 8, but the machine could not carry that load, so output was not fresh in 30 s. With `mode=slow` it shifted tasks twice, once off a
node of full speed, and no gain in the peak was shown. Both targets need a quiet machine.

Heirs' fetching took 2.5 of 79 processor seconds in the steady state, or 3%. That pipeline writes state unusually fast.

## What went wrong

- The controller at first always appointed the lost leader's heir. For small state that only spoils the balance, so it now does so above 32 MB.
- Ties among heirs went to the first node, which in a wide pipeline would have been everyone's heir. Ties now go round, and a node inherits at most twice its own tasks.
- Other random draws in the simulation showed an old bug. An election on a full store spent the manifest's reserve while no upload was failing, so the leader never put it back, and later could not write the change that frees space.
- The balancer could move a pipeline just as its load soared, which delayed its spreading. Such a pipeline now does not count as measured.
- In one run, a new process got one task of each operator for 25 s, so as to compile before it took a full share. Its first seconds were as slow as before, and it cost a second switch. It is in `paths/small-first-share.patch`.
- On real nodes, a fivefold load grew a pipeline from 2 tasks to only 4, as its measure still had some of the calm in it. It then refused to grow again, since its nodes looked full. The simulation's one-core nodes had shown neither.
- A node that was given up after 1.5 s was banned for 30 s like any other, so a short pause cost its cores for that long. It now returns after 4.5 s if the controller still hears it.
- Shrinking went in two steps, since the first readings of a calm spell had some of the load before it.

## Left to try

[Compiled code across attempts](compiled-code.md) takes up the first four.

1. **Compiled code is now the stall.** After any switch, the first second runs at a fifth of the load or less, and a new process is worse. Keep the generated codecs and loops across attempts, by giving them a loader
   with no static state. Or load the next attempt's classes while its nodes warm, and run a capture through them, which needs their static initializers' readings to be recorded for that attempt.
2. Write the last commit and `AttemptStarted` as one change, and deploy while the old attempt runs. That is about 0.3 s on S3.
3. Keep a survivor's clean pages across a rollback, and at a rescale keep a table whose range overlaps.
4. A silent leader or controller still takes 4.5 s. Workers of a pressed attempt could tell the controller that they have stopped hearing the leader.
5. With no heir, a task looks only 256 keys ahead, so few cold reads overlap where cold keys are rare. Gather up to a number of misses instead.
6. Broadcast tables, followed folders' ledgers, and state that an upgrade rewrites are read from the store, and not from an heir.
7. Let folders count their backlog, scale each operator by itself, and scale for tasks that wait on lookups.

## Three rounds of faults

`faults/run --rounds 3` ran 48 faults at `496ed0fd`, on nine cores that the whole test suite was also using. Two rounds kept every promise, and 2,332 captures replayed identically. The third was cut short at its third fault:
`upgrade` took 33 s, and refused since no listed capture had a record of an operator. That round keeps captures for 20 s, so they had probably expired between the command's reading of the manifest and its trial.
It now reads the manifest again when its captures have gone. Why the command is so slow on starved cores is not known.
