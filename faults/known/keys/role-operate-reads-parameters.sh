#!/usr/bin/env bash
# A token with the role operate compares a pipeline with a file that has another value for its parameter.
# Right: it is not shown the value, as `status` hides it. With CONTROL=1 it runs `status`.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/../wild/common.sh"
build_copy; up 1; echo a | put in/a; start copy.jar --in 'in=in?follow=true' --out out=out --set slack.token=hunter2
token=$("$R" token create ops --role operate 2>/dev/null) || broken "no token"
printf 'name: p\ncode: copy.jar\ninputs:\n  in: in?follow=true\noutputs:\n  out: out\nparameters:\n  slack.token: other\n' >p.yaml
REPRISE_TOKEN=$token "$R" $(pick 'apply --dry-run p.yaml' 'status p') --store "reprise://$(<c/node-0/address)" >said 2>&1
grep -q slack.token said || broken "$(<said)"
grep -q hunter2 said && wrong "it was shown the value"
right "the value is hidden"
