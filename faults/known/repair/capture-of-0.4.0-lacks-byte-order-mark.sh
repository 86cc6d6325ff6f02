#!/usr/bin/env bash
# Release 0.4.0 reads a file as text, which drops its byte order mark before the log has it. The fix reads JSON, and sets the first line aside.
# Right: the corrections have the dead letter of a real run. But its text lacks the mark.
# Marks: release-0.4.0
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
[ -x "${REPRISE_040:-}" ] || broken "REPRISE_040 must be the command of release 0.4.0"
NEW=$R; R=$REPRISE_040
cat >Notes.java <<'JAVA'
package com.example;
import dev.reprise.api.*;
public final class Notes implements PipelineDefinition {
  public void define(Pipeline p) { p.read("in", String.class, Format.text()).deadLettersTo("bad").untimed().writeTo("out"); }
}
JAVA
build bug Notes; build fix Notes 's/text()/json()/'; mkdir in; printf '\xef\xbb\xbfnote\n' >in/a.txt; up 1 --memory 128m
for code in bug fix; do
  "$R" submit $code.jar --name $code --in in=in --out out=$code-out --out bad=$code-bad --wait >said 2>&1 || broken "$(<said)"
done
within 30 "$R" audit bug >said 2>&1 || broken "$(<said)"
"$NEW" try bug --code fix.jar --from-epoch 1 --corrections corrections >said 2>&1
jq -er 'select(.output == "bad").line' corrections >corrected || broken "$(<said)"
cat fix-bad/* | cmp -s - corrected && right "the dead letter is the real run's"
wrong "the dead letter is not the real run's: $(<corrected)"
