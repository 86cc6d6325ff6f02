#!/usr/bin/env bash
# A lookup's client sets the default zone to Tokyo. The operator then gives each record's day in that zone. New code does the same, but keeps the zone in a helper's constant.
# Right (P95, P96): try finds no change, since the new code publishes the same on a cluster. CONTROL=1 has the helper read the zone each time.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/constants.sh"
for v in old new; do
zone='ZoneId.systemDefault()'; [ $v = old ] || [ -n "${CONTROL:-}" ] || zone=Days.ZONE
app $v <<J
static final String VERSION = "$v";
static final class Db { static { TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo")); } static String name(String k) { return k; } }
static final class Days { static final ZoneId ZONE = ZoneId.systemDefault(); }
public void define(Pipeline p) {
  var names = p.lookup("names", String.class, String.class).calling(k -> Db.name(k));
  p.read("in", Long.class).untimed().keyBy(x -> "k").process("day", Long.class, String.class, (x, s, out) -> out.emit(names.get("a") + " " + Instant.ofEpochMilli(x).atZone($zone).toLocalDate())).writeTo("out");
}
J
done
export TZ=UTC; echo 1799182800000 >in/a.jsonl; up 1 --memory 64m; run old && run new || broken "$(<said)"; "$R" cluster down --dir c >/dev/null
[ "$(cat out-old/*)" = "$(cat out-new/*)" ] || broken "they differ on a cluster"
"$R" try old --code new.jar --corrections fix.jsonl >said 2>&1 && right "$(tail -1 said)"
wrong "both publish $(cat out-new/*) on a cluster, but try says: $(cat fix.jsonl || cat said)"
