#!/usr/bin/env bash
# A keyed broadcast function has a keyed map state, whose descriptor is in a field and whose keys cache their hash.
# Right: it runs, as it does in any other keyed function.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
. "$HERE/hosted.sh"
cat >Job.java <<'J'
import org.apache.flink.streaming.api.functions.co.*;
import org.apache.flink.util.Collector;
public final class Job implements PipelineDefinition {
  public static class Id {
    public String name; private int hash;
    public boolean equals(Object other) { return other instanceof Id it && it.name.equals(name); }
    public int hashCode() { return hash != 0 ? hash : (hash = name.hashCode()); }
  }
  static final MapStateDescriptor<Id, Long> SEEN = new MapStateDescriptor<>("seen", Id.class, Long.class);
  static class Screen extends KeyedBroadcastProcessFunction<String, String, String, String> {
    public void open(OpenContext context) { getRuntimeContext().getMapState(SEEN); }
    public void processElement(String line, ReadOnlyContext context, Collector<String> out) { out.collect(line); }
    public void processBroadcastElement(String line, Context context, Collector<String> out) {}
  }
  public void define(Pipeline p) {
    var text = FlinkType.of(String.class);
    var in = new FlinkJob(p).read("in", text, new SimpleStringSchema()).untimed();
    in.keyBy(text, line -> "").connectBroadcast(in).process("screen", text, new Screen()).writeTo("out", new SimpleStringSchema());
  }
}
J
build_hosted job Job "${CONTROL:+s/private int hash/private transient int hash/}"; up 1 --memory 64m
mkdir in; printf '%s\n' a b a >in/0
run_once job.jar || wrong "$said"
[ "$(lines)" = "a b a" ] && right "$(lines)"
wrong "Flink gives a b a, and Reprise $(lines)"
