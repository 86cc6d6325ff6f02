#!/usr/bin/env bash
# An order has its customer's surname, and a note that repeats it. `keep --pseudonyms surname` must replace that text "wherever it
# stands", or else refuse. With CONTROL=1 the surname has five letters, and not four.
source "$(dirname "$0")/../lib.sh"
source "$HERE/common.sh"
up 1
if triggered; then name=Wong; else name=Huang; fi
script() {
  followed orders 'surname STRING, note STRING, cents BIGINT'
  folder labels 'surname STRING, note STRING, cents BIGINT'
  echo "INSERT INTO labels SELECT surname, note, cents * $1 FROM orders;"
}
mkdir project; script 100 >bug.sql; script 1 >project/fix.sql
echo "{\"surname\":\"$name\",\"note\":\"Leave with Mrs $name\",\"cents\":5}" >>orders/lines.jsonl
submit bug.sql labels
within 30 listed labels 500 && "$R" fetch labels --chain "$ID" -o wrong.bundle >/dev/null 2>&1 || broken "no bundle"

"$R" keep wrong.bundle --code project/fix.sql --project project --name price --pseudonyms surname >keep.log 2>&1 || right "keep refused: $(tail -n 1 keep.log)"
left=$(grep -h "$name" project/src/test/resources/incidents/*.jsonl) && wrong "the approved file has $left, though keep said: $(grep 'are pseudonyms' keep.log)"
right "the surname is gone"
