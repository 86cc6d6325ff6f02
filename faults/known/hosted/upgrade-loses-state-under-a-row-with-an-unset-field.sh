#!/usr/bin/env bash
# A job of release 0.7.0 counts by a row that was made by name, with one field left unset, both as a map's key and as the key of keyBy. It is built again, unchanged, and upgraded.
# Right: both counts go on. It needs REPRISE_070. With CONTROL=1 every field is set.
# Marks: release-0.7.0
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
. "$HERE/hosted.sh"
cat >Job.java <<'J'
import org.apache.flink.types.Row;
public final class Job implements PipelineDefinition {
  static final TypeInformation<Row> ROW = Types.ROW_NAMED(new String[] {"k", "v"}, Types.STRING, Types.STRING);
  static Row named(String line) { Row row = Row.withNames(); row.setField("k", line); /*SET*/ return row; }
  static class Count extends RichMapFunction<Row, Row> {
    transient MapState<Row, Long> counts;
    public void open(OpenContext context) { counts = getRuntimeContext().getMapState(new MapStateDescriptor<>("counts", ROW, Types.LONG)); }
    public Row map(Row row) throws Exception {
      counts.put(row, counts.contains(row) ? counts.get(row) + 1 : 1);
      return Row.of(counts.get(row));
    }
  }
  public void define(Pipeline p) {
    var text = FlinkType.of(String.class); var row = FlinkType.of(ROW); var count = FlinkType.of(Types.ROW(Types.LONG));
    var rows = new FlinkJob(p).read("in", text, new SimpleStringSchema()).untimed().map(row, Job::named).map(row, it -> it);
    rows.keyBy(text, it -> "").map("inmap", count, new Count()).map(text, it -> "map=" + it.getField(0))
        .union(rows.keyBy(row, it -> it).map("bykey", count, new Count()).map(text, it -> "key=" + it.getField(0)))
        .writeTo("out", new SimpleStringSchema());
  }
}
J
[ -x "${REPRISE_070:-}" ] || broken "no REPRISE_070"
edit=; [ -z "${CONTROL:-}" ] || edit='s:/.SET./:row.setField("v", "x");:'
ROOT=$(dirname "$REPRISE_070") build_hosted old Job "$edit"; rm -r hosted; build_hosted new Job "$edit"; up 1 --memory 64m
mkdir in; echo a >in/0
"$R" submit old.jar --name p --epoch 1s --parallelism 1 --in 'in=in?follow=true' --out out=out >/dev/null || broken "submit"
within 60 has_lines 2 || broken "no output"
said=$("$R" upgrade p new.jar --keep-state inmap --keep-state bykey 2>&1) || broken "$said"
echo a >>in/0
within 60 has_lines 4 || broken "no output after the upgrade"
[[ $(lines) == *map=2* && $(lines) == *key=2* ]] && right "$(lines)"
wrong "a count starts again: $(lines)"
