#!/usr/bin/env bash
# A followed file is read and archived, and its pipeline is cancelled. A fork from the last commit goes to a new folder, and an upgrade then
# moves it to its parent's. Nothing would come twice, so that needs no --republish. CONTROL=1 leaves the file where it is.
# With HOW=back the pipeline itself steps back by one empty epoch into a new folder, reads on, and then returns.
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"
up 1 --memory 128m; mkdir archive; printf '{"id":%s,"v":0}\n' {1..200} | put in/0.json
echo "$INPUT CREATE TABLE o (id INT, v INT) $(folder old json); INSERT INTO o SELECT * FROM t;" >p.sql
run submit p.sql --name p --parallelism 1 --epoch 1s; within 60 shows 200 old || broken "no output"
! triggered || mv in/0.json archive
sleep 12; send 201 0; within 60 shows 201 old || broken "no output"
if [ "${HOW:-}" = back ]; then
  name=p; epoch=$(next_epoch); send 202 0; within 60 shows 202 old; run upgrade p --from-epoch $epoch --out "o=$D/new"
else name=f; run cancel p; run fork p f --out "o=$D/new"; send 202 0; fi
send 203 0; within 60 shows 2 new || broken "no new output"
ask upgrade $name --out "o=$D/old"; ((code == 0)) && right "it moved"
wrong "it is refused, though it has read all that the old folder has"
