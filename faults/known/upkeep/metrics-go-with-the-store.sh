#!/usr/bin/env bash
# The store's server is down. The node lives, and its leader knows what is wrong, but /metrics gives no figure at all, and `status` no pipeline.
# Right: they still answer, and show a problem. CONTROL=1 leaves the server up.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/common.sh"
start_minio bkt; export REPRISE_STORE="s3://bkt/s?endpoint=$S3"; port=$(free_port); items 1 100
"$R" node --dir "$D/n" --memory 128m --metrics 127.0.0.1:$port >node.log 2>&1 & STARTED+=($!)
joined() { "$R" nodes >/dev/null 2>&1; }
within 60 joined || broken "no node"
"$R" submit tally.jar --name p --epoch 1s --parallelism 1 --in 'items=in?follow=true' --out counts=out >said 2>&1 || broken "submit: $(<said)"
within 30 has_lines 100 || broken "no output"
token=$("$R" console --metrics-token)
scrape() { code=$(curl -sm 10 -o scraped -w '%{http_code}' -H "Authorization: Bearer $token" http://127.0.0.1:$port/metrics); grep -q '^reprise_pipeline_problem' scraped; }
within 20 scrape || broken "no metrics at first"
[ -n "${CONTROL:-}" ] || { kill -9 $MINIO; wait $MINIO; } 2>/dev/null
sleep 10; : >scraped
within 20 scrape && right "$(grep '^reprise_pipeline_problem' scraped)"
wrong "expected metrics; got HTTP $code, '$(cut -c1-150 scraped)', while /healthz says $(curl -sm 5 http://127.0.0.1:$port/healthz)"
