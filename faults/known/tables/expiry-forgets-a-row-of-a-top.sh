#!/usr/bin/env bash
# A game's two best players go to a table by player, and state lasts 8 s. Bob beats his own score every second, so the
# top-N's key is renewed. Ann leads throughout, until two better players come. With CONTROL=1 state lasts an hour.
source "$(dirname "$0")/../lib.sh"
source "$HERE/common.sh"

start_postgres fsync=off
must "CREATE TABLE best (player text PRIMARY KEY, score int)"
cat >p.sql <<SQL
SET 'table.exec.state.ttl' = '$(triggered && echo 8 s || echo 1 h)';
CREATE TABLE scores (game INT, player STRING, score INT) $(folder in json "$FOLLOW");
CREATE TABLE best (player STRING PRIMARY KEY NOT ENFORCED, score INT) $(jdbc best);
INSERT INTO best SELECT player, LAST_VALUE(score)
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY game ORDER BY score DESC) AS place FROM scores) WHERE place <= 2 GROUP BY player;
SQL
score() { echo "{\"game\":1,\"player\":\"$1\",\"score\":$2}" >>in/1; }
mkdir in; score ann 100
up 1
run submit p.sql --name p --epoch 1s --parallelism 1
within 40 gives "TABLE best" "ann|100" || broken "nothing came"
for i in {1..12}; do score bob "$i"; sleep 1; done
within 5 gives "TABLE best ORDER BY 1" "ann|100 bob|12" || broken "it is behind"
score cy 200; score di 300
within 30 gives "SELECT score FROM best WHERE player = 'di'" 300 || broken "di did not come"
gives "TABLE best ORDER BY 1" "cy|200 di|300" && right "the table has the two best"
wrong "the top two are $(rows 'TABLE best ORDER BY 1'), though the game was never quiet"
