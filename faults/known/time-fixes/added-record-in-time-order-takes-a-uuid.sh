#!/usr/bin/env bash
# A filter wrongly drops order 2. The next operator, inTimeOrder, gives each order a random ticket. Orders 2 and 3 have one time. The fix lets order 2 through.
# Right (P84, P78): order 3 keeps the ticket that production gave it. One timer hands out all records of a time, so order 2 takes order 3's draw. CONTROL=1 gives each order its own time.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Tickets.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
import java.time.Duration;
import java.util.UUID;
public final class Tickets implements PipelineDefinition {
  public record Order(String customer, long ts, long order, long amount) {}
  public record Ticket(long order, String ticket) {}
  public void define(Pipeline p) {
    p.read("in", Order.class).eventTime(Order::ts, Duration.ofHours(1)).filter(it -> it.amount() > 0).keyBy(Order::customer).inTimeOrder(late -> {})
        .process("issue", Long.class, Ticket.class, (order, state, out) -> out.emit(new Ticket(order.order(), UUID.randomUUID().toString())))
        .writeTo("out");
  }
}
JAVA
build app Tickets; build fix Tickets 's/amount() > 0/amount() >= 0/'; mkdir in; up 1
for i in 1 2 3 4; do echo "{\"customer\":\"ann\",\"ts\":$((1700000000000 + (${CONTROL:-0} ? i : i / 2) * 1000)),\"order\":$i,\"amount\":$((i == 2 ? 0 : 5))}"; done >in/a.jsonl
"$R" submit app.jar --name p --parallelism 1 --in in=in --out out=out --wait >said 2>&1 || broken "$(<said)"
id=$("$R" find p --field order=3 --json 2>/dev/null | jq -r .id) && "$R" fetch p --chain "$id" --wide -o it.bundle >said 2>&1 || broken "$(<said)"
"$R" replay it.bundle >said 2>&1 || broken "production's code does not replay: $(<said)"
"$R" try p --code fix.jar --from-epoch 1 --corrections try.jsonl >/dev/null 2>&1; echo "try: $(jq -r .action try.jsonl | xargs)"
"$R" replay it.bundle --code fix.jar --print >printed 2>/dev/null
was=$(cat out/* | jq -r 'select(.order == 3).ticket'); is=$(jq -r 'select(.order == 3).ticket' printed)
[ -n "$was" ] && [ -n "$is" ] || broken "no line for order 3"
[ "$was" = "$is" ] && right "order 3 keeps its ticket"
wrong "the fix does not touch order 3, but its ticket goes to order $(jq -r "select(.ticket == \"$was\").order" printed)"
