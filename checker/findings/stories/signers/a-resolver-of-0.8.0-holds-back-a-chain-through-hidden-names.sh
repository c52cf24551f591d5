#!/usr/bin/env bash
# upgrades.md: "A network can mix 0.9.0 with 0.8.0 and 0.7.1".
# The replicas are upgraded, and a resolver is still 0.8.0. PowerDNS signs with NSEC, and one registrant has shop.d5.tld. entered below its own
# delegation. Then d51.tld. is taken down. Expected: the resolver follows the log. CONTROL=1 enters shop.tld. instead.
. "$(dirname "$0")/lib.bash"
old=$(release 38943846) || unplayed "0.8.0 does not build"
{ apex 1; delegations 100; } >plain.zone
powerdns plain.zone "${NSEC3:-}"; network; await 1
resolver "$old" 5310; resolver "$old" 5311 --light; resolver "$HALDEN" 5312; resolver "$HALDEN" 5313 --light
for port in 5310 5311 5312 5313; do within 30 has_serial $port 1 || unplayed "no resolver at $port: $(tail -n 1 resolver-$port.log)"; done
pdns add-record tld shop$([ "$CONTROL" ] || echo .d5) NS ns.host.example.; next_version; await 2
pdns delete-rrset tld d51 NS; next_version; await 3
for port in 5311 5312 5313; do within 30 has_serial $port 3 || wrong "the resolver at $port stays behind: $(tail -n 1 resolver-$port.log)"; done
for port in 5312 5313; do
	for name in d51 d5-a; do [ "$(rcode $port $name.tld. A)" = NXDOMAIN ] || wrong "this release's resolver at $port says $(rcode $port $name.tld. A) of $name.tld."; done
done
light=$(rcode 5311 d5-a.tld. A)
within 20 has_serial 5310 3 && [ $light = NXDOMAIN ] && right "the resolvers of both releases follow the log"
tail -n 2 resolver-5310.log
wrong "the log has serial 3 and says \"$(status 0 | tail -n 1)\"; 0.8.0's whole copy stays at $(serial_at 5310) and says $(rcode 5310 d51.tld. A) of the name that was taken down; its light resolver says $light of d5-a.tld."
