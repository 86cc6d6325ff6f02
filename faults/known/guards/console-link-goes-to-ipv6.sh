#!/usr/bin/env bash
# The console listens on 127.0.0.1 alone, but its link says localhost, which a browser tries as [::1] first.
# Whatever listens on that port of [::1], another user's process included, is sent the link with its token.
# Right: the link leads to the console alone, or the console refuses a port that is taken on either address. It needs Chromium.
# Marks: race
source "$(dirname "$(readlink -f "$0")")/../lib.sh"
command -v chromium >/dev/null || broken "no chromium"
REPRISE_AUDIT_EVERY=0s up 1 --memory 64m
PORT=$(free_port)
python3 - "$PORT" <<'PY' & STARTED+=($!)
import http.server, socket, sys
class Server(http.server.ThreadingHTTPServer):
    address_family = socket.AF_INET6
class Other(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        open("asked", "a").write(self.path + "\n")
        self.send_response(200); self.end_headers()
    def log_message(self, *_): pass
server = Server(("::1", int(sys.argv[1])), Other)
open("listening", "w").close()
server.serve_forever()
PY
within 10 test -e listening || broken "no IPv6 loopback"
"$R" console --port "$PORT" >link 2>/dev/null & CONSOLE=$!; STARTED+=($!)
within 20 grep -q http link || { kill -0 $CONSOLE 2>/dev/null && broken "no console" || right "the port was refused"; }
timeout 60 chromium --headless --no-sandbox --no-proxy-server --disable-background-networking --disable-component-update --user-data-dir="$D/browser" \
  --host-resolver-rules='MAP * ~NOTFOUND, EXCLUDE localhost, EXCLUDE *.localhost, EXCLUDE 127.0.0.1' --dump-dom "$(<link)" >page 2>/dev/null
[ -s page ] || broken "the browser showed nothing"
[ -s asked ] || right "the link led to the console"
wrong "expected the link to reach the console; got another process, which was asked for $(head -1 asked | cut -c1-16)..."
