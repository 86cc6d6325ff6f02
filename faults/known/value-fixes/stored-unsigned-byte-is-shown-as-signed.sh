#!/usr/bin/env bash
# A Kotlin class in state has a UByte of 200. It is published rightly, but `reprise state` shows -56. Right: it shows 200.
source "$(dirname "$(readlink -f "$0")")/kotlin.sh"
run_with UByte 'byte v = (byte) 200'
grep -q '"v":200' out/* || broken "even the output has $(cat out/*)"
"$R" state get p a >shown 2>&1 || broken "$(<shown)"
grep -q -- -56 shown && wrong "$(<shown)"
right "$(<shown)"
