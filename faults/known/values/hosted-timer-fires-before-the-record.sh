#!/usr/bin/env bash
# A hosted function sets a timer a second after each record, and the next record is five seconds later.
# Right: as on Flink, whose watermark follows the record that raises it, that record comes before the timer.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Order.java <<'J'
package com.example;
import dev.reprise.api.Pipeline;
import dev.reprise.flink.*;
import org.apache.flink.api.common.serialization.SimpleStringSchema;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;
public final class Order implements dev.reprise.api.PipelineDefinition {
  static class Remind extends KeyedProcessFunction<String, String, String> {
    public void processElement(String line, Context context, Collector<String> out) {
      context.timerService().registerEventTimeTimer(context.timestamp() + 1000);
      out.collect("record");
    }
    public void onTimer(long time, OnTimerContext context, Collector<String> out) { out.collect("timer"); }
  }
  public void define(Pipeline p) {
    var text = FlinkType.of(String.class);
    new FlinkJob(p).read("in", text, new SimpleStringSchema()).eventTime(Long::parseLong, java.time.Duration.ZERO)
        .keyBy(text, line -> "").process("remind", text, new Remind()).writeTo("out", new SimpleStringSchema());
  }
}
J
build_hosted job Order; up 1 --memory 64m; mkdir in; printf '%s\n' 0 5000 >in/0
"$R" submit job.jar --name p --parallelism 1 --in in=in --out out=out --wait >/dev/null || broken "submit"
got=$(cat out/* | paste -sd' ')
[ "$got" = "record record timer timer" ] && right "$got"
wrong "Flink gives record record timer timer, and Reprise $got"
