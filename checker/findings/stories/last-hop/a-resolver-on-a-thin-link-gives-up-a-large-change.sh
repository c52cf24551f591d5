#!/usr/bin/env bash
# A whole copy has one honest server, behind a link of 2 Mbit/s. A change of 12 MB takes 48 s there.
# The resolver cuts it off after 42 s, while it is coming steadily. It does so twice, and then fetches the whole zone.
# CONTROL=1 has 3 Mbit/s, where the change takes 32 s.
. "$(dirname "$0")/lib.bash"
rate=250000; control && rate=375000
large 1 12 >first.zone
network first.zone
relay 9000 ${URL[0]}
resolver http://127.0.0.1:9000
within 90 offers 5300 1 || give_up "the resolver has no zone"
stop $RELAY
relay 9000 ${URL[0]} 0 $rate
{ cat first.zone; large 2 12 | sed -n 's/^d/e/p'; } | sed 's/ h.nic.example. 1 / h.nic.example. 2 /' >second.zone
submit --zone second.zone --timeout 120s || give_up "the change is not published"
began=$SECONDS
within ${LONGEST:-80} offers 5300 2
grep 'still trying\|fetched a' resolver.log | cut -c1-250
echo "after $((SECONDS - began)) s the resolver has the serial $(serial_at 5300), and the log has 2; the link needs $((12200000 / rate)) s"
offers 5300 2
