#!/bin/bash
# Settings for logging in to Kafka that hold no secret are refused as credentials: OAuth's client id, and Kerberos's keytab. No broker is needed, since a URL that is let through fails later with another message.
# CONTROL=1 gives settings whose names lack "credential" and "key".
source "$(dirname "$(readlink -f "$0")")/../lib.sh"; source "$HERE/common.sh"
build_copy; up 1; refused=0
settings=(sasl.oauthbearer.client.credentials.client.id=eta 'sasl.jaas.config=com.sun.security.auth.module.Krb5LoginModule required useKeyTab=true keyTab="/etc/eta.keytab" principal="eta";')
[ "$CONTROL" ] && settings=(sasl.oauthbearer.scope=eta 'sasl.jaas.config=com.sun.security.auth.module.Krb5LoginModule required useTicketCache=true principal="eta";')
for each in "${settings[@]}"; do
  timeout 60 "$R" submit copy.jar --name copy --in "in=kafka://127.0.0.1:$(free_port)/t?request.timeout.ms=500&default.api.timeout.ms=1000&$each" --out out=out >said 2>&1
  if grep -q 'holds credentials' said; then echo "refused: $each"; refused=$((refused + 1)); else grep -q 'did not answer' said || broken "$(<said)"; fi
done
((refused == 0)) && right "both reached the Kafka client"
wrong "$refused settings with no secret in them were refused as credentials"
