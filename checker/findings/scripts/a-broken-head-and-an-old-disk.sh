#!/bin/bash
# F2673. A name is removed, and BIND denies it. The authority then forces a change that breaks the zone's signatures. Over 600 statements
# later the resolver's machine boots on a backup from before both. BIND must not have the name again.
# With CONTROL=1 the zone does not break. With FULL=1 it does not either, but the resolver can at first write no file (F2820).
# HALDEN may name a program that is already built. Give it a network namespace of its own.
set -u
PATH=$PATH:/usr/sbin
earlier=$PWD/e2e/testdata/earlier work=$(mktemp -d) server=http://127.0.0.1:8080
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work"' EXIT
halden=${HALDEN:-$work/halden}
[ -n "${HALDEN:-}" ] || go build -o "$halden" ./cmd/halden || exit 2
cd "$work" || exit 2

give_up() { echo "cannot tell: $*"; exit 2; }
within() { local end=$((SECONDS + $1)); shift; until "$@" >/dev/null 2>&1; do ((SECONDS < end)) || return 1; sleep 0.1; done; }
submit() { "$halden" submit --server $server --token-file net/token "$@" >submit.log 2>&1 || give_up "$(tail -n 1 submit.log)"; }
number() { curl -s $server/checkpoint | sed -n 2p; }
past() { (($(number) > $1)); }
status() { dig @127.0.0.1 +time=1 +tries=1 gone.tld TXT | grep -oE 'NOERROR|NXDOMAIN'; }
says() { [ "$(status)" = "$1" ]; }
version() { # SERIAL RECORD…
	printf '%s\n' '$ORIGIN tld.' '$TTL 1' "@ SOA ns h $1 1800 900 604800 1" '@ NS ns' 'ns A 127.0.0.98' "${@:2}" >zone && ldns-signzone zone "$key" || give_up "cannot sign"
}
boot() { # [the most blocks that the resolver may write to a file]
	(ulimit -Sf "${1:-unlimited}" && exec "$halden" resolver --roster net/roster --server $server --data resolver --notify 127.0.0.1:53 --http 127.0.0.1:9530) > >(cat >>resolver.log) 2>&1 &
	resolver=$!
	named -g -n 1 -c "$work/named.conf" >>named.log 2>&1 &
	bind=$!
}
halt() { kill $resolver $bind; wait $resolver $bind; }

key=$(ldns-keygen -a ECDSAP256SHA256 -k tld.)
version 1 'gone TXT here'
"$halden" dev --dir net --witnesses 4 --listen 127.0.0.1:8080 --interval 50ms --zone zone.signed >dev.log 2>&1 &
within 120 curl -sf $server/head || give_up "no network: $(tail -n 1 dev.log)"
printf '. 3600 NS a.root.\na.root. 3600 A 127.0.0.99\n' >hints
cat >named.conf <<END
options { directory "$work"; pid-file none; session-keyfile none; listen-on { 127.0.0.1; }; listen-on-v6 { none; }; dnssec-validation no; };
controls { };
$(sed 's|"\."|"tld."|; s|_halden\."|_halden.tld."|; /^ *forward only/d; s|match-recursive-only yes;|& zone "." { type hint; file "hints"; };|' "$earlier/bind.conf")
END

boot
within 60 says NOERROR || give_up "BIND never had the name"
halt && cp -a resolver backup
boot
version 2 && submit --zone zone.signed
within 60 says NXDOMAIN || give_up "BIND never denied the name"
halt
rm -r resolver && mv backup resolver

if [ -n "${FULL:-}" ]; then
	boot 0
	within 10 status || prlimit --pid $resolver --fsize=unlimited
else
	[ -n "${CONTROL:-}" ] || submit --force 'add unsigned.tld. TXT x'
	within 300 past $(($(number) + 620)) || give_up "the log stands"
	boot
fi
within 120 status || give_up "no answer: $(curl -s 127.0.0.1:9530/readyz)"
echo "/readyz: $(curl -s 127.0.0.1:9530/readyz)"
says NOERROR || exit 0
echo "BUG: the removed name is back"
exit 1
