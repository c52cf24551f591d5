#!/bin/bash
# Ways to keep an Unbound with a root-hints line from the root servers (F2660). The mock root, at 127.0.0.99, says "outside" for v., and the log says "cosigned".
# Each line has Unbound's answers for v., for a name in a child, and for the root's NS records. Run it as root, in an empty folder and a network namespace of its own.
# HALDEN names the program, and SRC a checkout.
PATH=$PATH:/usr/sbin
trap 'kill $(jobs -p) 2>/dev/null; wait' EXIT
zone() { printf '%s\n' '$TTL 60' '. SOA a.root-servers.net. h. 1 1800 900 604800 60' '. NS a.root-servers.net.' 'a.root-servers.net. A 127.0.0.99' "v. TXT $1" 'arpa. NS a.ns.arpa.' 'a.ns.arpa. A 127.0.0.99'; }
zone cosigned >zone && zone outside >outside
printf '%s\n' '$TTL 60' 'arpa. SOA a. b. 1 1 1 1 1' 'arpa. NS a.ns.arpa.' 'a.ns.arpa. A 127.0.0.99' 'x.arpa. TXT child' >arpa
printf '. 60 NS a.root-servers.net.\na.root-servers.net. 60 A 127.0.0.99\n' >hints
printf '. 60 NS halden.\nhalden. 60 A 127.0.0.153\n' >ours
printf '%s\n' '$TTL 60' 'rpz. SOA a. b. 1 1 1 1 1' '*.root-servers.net.rpz-nsdname.rpz. CNAME rpz-drop.' >rpz
conf() { echo "server: username: \"\" chroot: \"\" pidfile: \"\" directory: \"$PWD\" use-syslog: no do-ip6: no $*"; }
conf 'interface: 127.0.0.99 auth-zone: name: . zonefile: outside auth-zone: name: arpa zonefile: arpa' >root.conf
unbound -d -c "$PWD/root.conf" 2>root.log &
"$HALDEN" dev --dir net --witnesses 4 --listen 127.0.0.1:8080 --zone zone >dev.log 2>&1 &
until curl -sf 127.0.0.1:8080/head >/dev/null; do sleep 0.3; done
"$HALDEN" resolver --light --roster net/roster --server http://127.0.0.1:8080 --data light --listen 127.0.0.153:53 2>light.log &
sed 's/127.0.0.1@5300/127.0.0.153/; s|127.0.0.1/32|127.0.0.153/32|' "$SRC/e2e/testdata/earlier/unbound-light.conf" >halden.conf
ask() { dig @127.0.0.1 +time=3 +tries=1 "$@" | awk '/status:/ { s = $6 } /^;; ANSWER/ { getline; r = $NF } END { printf " %-22s", r ? r : s ? s : "timeout" }'; }
try() { # NAME, THE OPERATOR'S LINES BEFORE THE FILE, OURS, THE OPERATOR'S AFTER IT, [A COMMAND]
	conf "interface: 127.0.0.1 $2 include: \"$PWD/halden.conf\" $3 server: $4 remote-control: control-enable: yes control-interface: \"$PWD/control\"" >unbound.conf
	unbound -d -c "$PWD/unbound.conf" 2>unbound.log &
	sleep 1 && eval "${5:-}" >/dev/null
	printf '%-44s' "$1" && ask v. TXT && ask x.arpa. TXT && ask . NS && echo && grep fatal unbound.log
	kill $! && wait $!
}
hints='root-hints: hints' control="unbound-control -c $PWD/unbound.conf"
both() { try "$1, alone" '' "$2" '' && try "$1, hints before" "$hints" "$2" '' && try "$1, hints after" '' "$2" "$hints"; }
both 'the file' ''
both 'our own hints' 'server: root-hints: ours'
both 'an empty auth-zone' 'auth-zone: name: . for-downstream: no fallback-enabled: no'
both 'an auth-zone that falls back' 'auth-zone: name: . for-downstream: no fallback-enabled: yes'
both 'a forward zone' 'forward-zone: name: . forward-addr: 127.0.0.153'
both 'do-not-query-address' 'server: do-not-query-address: 127.0.0.99'
both 'a response policy' 'server: module-config: "respip validator iterator" rpz: name: rpz zonefile: rpz'
try "a response policy, the operator's modules" '' 'server: module-config: "respip validator iterator" rpz: name: rpz zonefile: rpz' 'module-config: "validator iterator"'
try 'stub_add' '' '' "$hints" "$control stub_add . 127.0.0.153"
try 'stub_add, and a reload' '' '' "$hints" "$control stub_add . 127.0.0.153; $control reload; sleep 1"
