#!/usr/bin/env bash
# A POJO in state has an empty list that nothing can change, and another empty list, which the first does not show.
# Right: it is stored, as in release 0.7.0.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
. "$HERE/hosted.sh"
cat >Job.java <<'J'

public final class Job implements PipelineDefinition {
  public static class Account { public List<String> tags = Collections.unmodifiableList(new ArrayList<>()), errors = new ArrayList<>(); }
  static class Keep extends RichMapFunction<String, String> {
    transient ValueState<Account> state;
    public void open(OpenContext context) { state = getRuntimeContext().getState(new ValueStateDescriptor<>("account", Account.class)); }
    public String map(String line) throws Exception { state.update(new Account()); return line; }
  }
  public void define(Pipeline p) {
    var text = FlinkType.of(String.class);
    var in = new FlinkJob(p).read("in", text, new SimpleStringSchema()).untimed();
    in.keyBy(text, line -> "").map("keep", text, new Keep()).writeTo("out", new SimpleStringSchema());
  }
}
J
build_hosted job Job "${CONTROL:+s/, errors = new ArrayList<>()//}"; up 1 --memory 64m
mkdir in; printf '%s\n' a b a >in/0
run_once job.jar || wrong "$said"
[ "$(lines)" = "a b a" ] && right "$(lines)"
wrong "Flink gives a b a, and Reprise $(lines)"
