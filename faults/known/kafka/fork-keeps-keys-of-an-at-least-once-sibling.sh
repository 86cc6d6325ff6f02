#!/usr/bin/env bash
# A fork sends a key to its parent's compacted topic at least once, and is cancelled. A second fork, whose code skips that key, takes its place with --republish.
# Right: the key is deleted, or the command asks for --tables rewind. With CONTROL=1, the output is exactly-once.
source "$(dirname "$0")/../lib.sh"; source "$HERE/common.sh"

up 1 --memory 128m; start_kafka "$(free_port)"; topic create o || broken "no topic"; build_latest latest true; build_latest fixed 'it.id() != 2'
triggered && delivery=at-least-once || delivery=exactly-once
arrives() { send "$1" "$1"; within 60 eval "topic values o | grep -q '\"id\":$1'" || broken "the key $1 did not arrive"; }
mkdir in; run submit latest.jar --name p --set to=o --in "in=$D/in?follow=true" --out "o=kafka://$KAFKA/o?delivery=$delivery" --epoch 1s --parallelism 1
arrives 1; run stop p; run cancel p; run fork p q; arrives 2; run stop q; run cancel q

ask fork p r fixed.jar --republish
grep -q 'tables rewind' said && right "the command asks"
[ $code = 0 ] || broken "no fork"
arrives 3; topic values o | grep -qx null && right "the key is deleted"
wrong "the topic still has the first fork's key: $(topic values o | paste -sd ' ')"
