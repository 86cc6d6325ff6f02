#!/usr/bin/env bash
# A Kotlin class has a UIntArray, which holds 4,000,000,000. It is published as a negative number. Right: it is published as it is.
source "$(dirname "$(readlink -f "$0")")/kotlin.sh"
run_with UIntArray 'int[] v = {(int) 4_000_000_000L}'
grep -q 4000000000 out/* && right "it is unsigned"
wrong "$(cat out/*)"
