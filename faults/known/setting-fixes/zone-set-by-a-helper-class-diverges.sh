#!/usr/bin/env bash
# A lookup's client sets the default zone when it is opened, as database code often does. The operator formats a day with the default zone.
# Right (P78, P2): later epochs replay, as on 0.3.0, whose logs had the zone in force; or submit warns (P82). CONTROL=1 sets nothing.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/common.sh"
set='TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo"));'; [ -z "${CONTROL:-}" ] || set=
app app "static final class Db { static { $set } static String name(String k) { return k; } }" \
  'names.get(item.key()) + Instant.ofEpochMilli(1799182800000L).atZone(ZoneId.systemDefault()).toLocalDate()' \
  'Lookup<String, String> names = p.lookup("names", String.class, String.class).calling(k -> Db.name(k));'
export TZ=UTC; items 1 20; up 1 --memory 64m
"$R" submit app.jar --name p --epoch 1s --parallelism 1 --in 'items=in?follow=true' --out counts=out >submitted 2>&1 && within 30 has_lines 20 || broken "submit: $(<submitted)"
sleep 3; items 21 40; within 30 has_lines 40 || broken "no output"; sleep 2; "$R" stop p >/dev/null; down
cat submitted; cat out/* | jq -r .tag | cut -c3- | sort | uniq -c
"$R" audit p >said 2>&1 && right "all replays"
wrong "audit exits with $?: $(head -20 said)"
