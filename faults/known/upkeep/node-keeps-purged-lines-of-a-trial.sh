#!/usr/bin/env bash
# A node is stopped in the ordinary way during `try --on-node`. Production's lines stay in its folder, through a purge and a further restart.
# Right: a node keeps no purged data after it next starts. CONTROL=1 lets the trial end first.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/common.sh"
build slow Tally 's/out.emit(new Counted(item.id(), item.key(), state.set(state.orElse(0L) + 1), tag)))/{ if (item.id() == 2900) java.util.concurrent.locks.LockSupport.parkNanos(15_000_000_000L); out.emit(new Counted(item.id(), item.key(), state.set(state.orElse(0L) + 1), "b")); })/'
up 1 --memory 128m; items 1 3000
"$R" submit tally.jar --name p --epoch 1s --parallelism 1 --in 'items=in?rate=500' --out counts=out --wait >said 2>&1 || broken "submit: $(<said)"
"$R" try p --code slow.jar --on-node >tried 2>&1 & trial=$!; STARTED+=($trial)
kept() { grep -rhsao '{"id":[0-9]*,"key":"k[0-9]","n":[0-9]*,"tag":"a"}' c/node-0 | wc -l; }
some() { (($(kept) > 0)); }
within 60 some || broken "the trial spooled nothing: $(<tried)"
[ -z "${CONTROL:-}" ] || wait $trial
restart() { "$R" cluster down --dir c >said 2>&1 || broken "down"; up 1; }
restart; "$R" purge p --from '1h ago' --to now >said 2>&1 || broken "purge: $(<said)"; restart
none() { ! some; }
within 25 none && right "the node keeps none of production's lines"
wrong "$(kept) of production's lines stay in $(grep -rlsa '"tag":"a"' c/node-0 | cut -d/ -f1-3 | sort -u)"
