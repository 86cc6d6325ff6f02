#!/usr/bin/env bash
# A process parses a string of XML in memory, and does no I/O. The console is asked for a key's history.
# Right (as on 0.3.0; the changelog takes the page only from "a key whose code does I/O"): it is shown. CONTROL=1 parses nothing.
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/common.sh"
parse='javax.xml.parsers.DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(new org.xml.sax.InputSource(new java.io.StringReader(xml))).getDocumentElement().getTagName()'
[ -z "${CONTROL:-}" ] || parse=xml
app p <<J
public record Scan(String parcel, String xml) {}
static String root(String xml) { try { return $parse; } catch (Exception e) { throw new IllegalStateException(e); } }
public void define(Pipeline p) {
  p.read("in", Scan.class).untimed().keyBy(Scan::parcel)
    .process("last", String.class, Scan.class, (s, state, out) -> out.emit(new Scan(s.parcel(), state.set(root(s.xml()))))).writeTo("out");
}
J
echo '{"parcel":"a","xml":"<delivered/>"}' >in/a.jsonl; up 1 --memory 64m; run p || broken "$(<said)"; sleep 1
"$R" console >link 2>/dev/null & STARTED+=($!)
within 30 grep -q token= link || broken "no console"; LINK=$(<link)
code=$(curl -s -o page -w '%{http_code}' -H "Authorization: Bearer ${LINK#*token=}" "${LINK%/?token=*}/key?name=p&key=a")
[ "$code" = 200 ] && right "the history is shown"
wrong "$code: $(grep -o 'It takes[^<]*' page)"
