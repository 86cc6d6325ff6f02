#!/usr/bin/env bash
# A longer batch, which starts like the last one, overwrites that in place.
# Right: both batches are read, or the input asks. With CONTROL=1 it is delivered by a rename.
. "$(dirname "$(readlink -f "$0")")/../lib.sh"; . "$HERE/../wild/common.sh"
build_copy; up 1; echo a | put in/batch; start copy.jar --in 'in=in?follow=true' --out out=out
within 60 has_lines 1 || broken "no output"
if triggered; then printf 'a\nb\n' | dd of=in/batch conv=notrunc status=none; else printf 'a\nb\n' | put in/batch; fi
settle 2 60; judge 'a a b' 'batch'
