#!/usr/bin/env bash
# Sales get their shop's region from a broadcast table, or "unknown", and are added up by that. An upgrade takes the shop's city instead, so every
# captured record gets another key, and it must be refused. The check runs both versions with an empty table, finds "unknown" twice, and accepts it.
# With CONTROL=1 the code has no fallback for a missing shop, and the upgrade is refused.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"
cat >Sales.java <<'J'
package com.example;
import dev.reprise.api.*;
public class Sales implements PipelineDefinition {
  public record Shop(String id, String region, String city) {}
  public record Sale(String shop, long cents) {}
  public record Sum(String place, long cents) {}
  public void define(Pipeline p) {
    var shops = p.read("shops", Shop.class).untimed().keyBy(Shop::id).broadcast("table");
    p.read("sales", Sale.class).untimed().keyBy(Sale::shop).reading(shops)
        .process("enrich", Long.class, Sum.class, (sale, s, out) -> {
          Shop shop = shops.get(sale.shop());
          out.emit(new Sum(shop == null ? "unknown" : shop.region(), sale.cents()));
        })
        .keyBy(Sum::place)
        .process("total", Long.class, Sum.class, (it, s, out) -> out.emit(new Sum(it.place(), s.set(s.orElse(0L) + it.cents()))))
        .writeTo("out");
  }
}
J
cut=${CONTROL:+'s/shop == null ? "unknown" : //'}
build old Sales "$cut"; build new Sales "s/shop.region()/shop.city()/; $cut"
mkdir shops sales; : >sales/a.jsonl; up 1 --memory 128m
printf '%s\n' '{"id":"a","region":"york","city":"leeds"}' '{"id":"b","region":"north","city":"york"}' >shops/a.jsonl
sell() { echo "{\"shop\":\"$1\",\"cents\":$2}" >>sales/a.jsonl; }
"$R" submit old.jar --name p --in shops=shops --in 'sales=sales?follow=true' --out out=out --epoch 1s --parallelism 1 >/dev/null || broken "no submit"
loaded() { [ "$("$R" status p --json | jq .sourceRecords)" = 2 ]; }
within 60 loaded || broken "the table is not read"; sleep 2
sell a 500; sell b 7
within 60 has_lines 2 && "$R" stop p >/dev/null || broken "no output"
"$R" upgrade p new.jar >up.log 2>&1
case $? in 0) ;; 2) right "refused: $(head -1 up.log)" ;; *) broken "$(cat up.log)" ;; esac
"$R" resume p >/dev/null; sell b 1; within 60 has_lines 3 || broken "no third line"
wrong "the upgrade was accepted with no word. The city of york has sold 7 and 1, and gets the region's total: $(cat out/* | tail -1)"
