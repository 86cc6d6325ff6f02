#!/usr/bin/env bash
# The input is a company's own envelope, which has an `id` of its own and the order under `order`, which is no usual name for contents. The record's other fields are nullable.
# It gives the envelope's id and nulls, with no error, though the record's fields all lie one level down.
# Right: a bad record, as for other wrappers.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat > Orders.java <<'EOF'
package com.example;
import dev.reprise.api.*;
public final class Orders implements PipelineDefinition {
  public static final class Order { public String id; public String customer; public Long cents; }
  public void define(Pipeline p) { p.read("orders", Order.class).untimed().writeTo("out"); }
}
EOF
build app Orders; up 1 --memory 256m; mkdir in
echo '{"id":"event-1","type":"order.placed","source":"/shop","order":{"id":"order-7","customer":"ann","cents":1250}}' > in/a.jsonl
"$R" submit app.jar --name p --epoch 1s --parallelism 1 --in orders=in --out out=out >/dev/null || broken "submit"
settled() { has_lines 1 || "$R" status p | grep -q 'a\.jsonl'; }; within 60 settled || broken "nothing happened"
has_lines 1 || right "it stopped at the line"
grep -q order-7 out/* && right "it read the order"
wrong "expected a bad record; got $(cat out/*)"
