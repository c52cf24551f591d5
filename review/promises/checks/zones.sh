# Whole zones, the gate, and the last hop.

gate() {
	local zones
	mapfile -t zones < <(ls "$data"/root-zone/*.zone)
	network --zone "${zones[0]}"
	local s=("${writing[@]}" --server "${url[r1]}") before after
	snapshot() { get r0 "/statement/$(tip r0)" | grep '^snapshot'; }
	before=$(snapshot)
	head -n 3000 "${zones[-1]}" >short.zone
	expect D42 "a zone that is cut short is refused" exits 1 "$halden" submit "${s[@]}" --zone short.zone
	expect D42 "an edit that breaks a signed zone is refused" exits 1 "$halden" submit "${s[@]}" 'add hello. TXT "x"'
	moves r0
	expect D41 "neither changes anything" test "$before" = "$(snapshot)"
	expect D43 "a newer zone is taken" exits 0 "$halden" submit "${s[@]}" --zone "${zones[-1]}"
	moves r0 && after=$(snapshot)
	expect D43 "and is then what is published" eval '[ "$after" != "$before" ] && ! "$halden" submit "${s[@]}" --zone "${zones[-1]}" --dry-run 2>&1 | grep -qE "^[-+]|^(add|remove|replace) "'
	expect D43 "an older one is refused" exits 1 "$halden" submit "${s[@]}" --zone "${zones[0]}"
}

# stale-zone sends a whole zone by way of a replica that was cut off before the last change.
stale-zone() {
	printf '%s\n' '. 60 SOA a. b. 1 2 3 4 5' '. 60 NS ns.example.' 'example. 60 NS ns.example.' >first.zone
	network --zone "$out/first.zone"
	elect "${replicas[@]}"
	local stale=${others[0]}
	cut_off "$stale" && publish "$leader" hijack 'replace example. 60 NS evil.example.'
	if "$halden" submit "${writing[@]}" $(servers "$stale" "$leader") --zone first.zone --timeout 20s >submit.log 2>&1; then
		sed 's/^/        /' submit.log && moves "$leader"
		expect "B22 D43" "when submit --zone succeeds, the published zone is the file's" not has "$leader" example. evil
	fi
	sed 's/ b. 1 / b. 2 /' first.zone >second.zone
	if "$halden" submit "${writing[@]}" $(servers "$stale" "$leader") --zone second.zone --timeout 20s >submit.log 2>&1; then
		sed 's/^/        /' submit.log && moves "$leader"
		expect "B22 D43" "and so with a higher serial" not has "$leader" example. evil
	fi
	heal && must 30 all_vote && sed 's/ b. 1 / b. 9 /' first.zone >third.zone
	expect D43 "after the cut a whole zone is taken there" exits 0 "$halden" submit "${writing[@]}" $(servers "$stale") --zone third.zone --timeout 30s
	expect D43 "and is what is published" eval 'moves "$leader" && not has "$leader" example. evil'
}

unbound() {
	network && cut_off r2
	local resolver=("$halden" resolver "${reading[@]}" $(servers r2 w9 r0) --data resolver --notify 127.0.0.1:5353 --http 127.0.0.1:9530 --max-age 8s) n
	answers() { dig @127.0.0.1 -p 5353 +short +time=1 +tries=1 "$1" TXT | grep -q cosigned; }
	change() { "$halden" submit "${writing[@]}" $(servers r0 r1) --wait "add $1 60 TXT \"cosigned\"" >>tools.log 2>&1 || give_up submit; }
	holds() { grep -q "updated to serial $1$" unbound.log; } # a query would be answered from its cache
	arrives() { within "$2" holds "$("$halden" lookup . "${reading[@]}" $(servers r0) | awk '$4 == "SOA" { print $7 }')" && answers "$1"; }
	"${resolver[@]}" >>resolver.log 2>&1 &
	pid[resolver]=$! && disown
	echo "server: interface: 127.0.0.1@5353 username: \"\" chroot: \"\" pidfile: \"\" use-syslog: no verbosity: 3 include: $root/deploy/unbound/halden.conf" >unbound.conf
	/usr/sbin/unbound -d -c "$out/unbound.conf" >unbound.log 2>&1 &
	pause w9 && change first.
	expect "D12 D15" "a change reaches Unbound, though the first server lags and the second hangs" arrives first. 15
	for n in 1 2 3; do
		crash resolver && change "again$n."
		"${resolver[@]}" >>resolver.log 2>&1 &
		pid[resolver]=$! && disown
		expect "D12 D15" "and so does one that was made while halden resolver was dead" arrives "again$n." 15
	done
	expect D13 "it is ready" within 10 curl -fs -o /dev/null 127.0.0.1:9530/readyz
	pause w{6..8}
	expect D59 "past --max-age, halden resolver says SERVFAIL" within 25 is '.*SERVFAIL' dig @127.0.0.1 -p 5300 . SOA
	expect D13 "and is not ready" not curl -fs -o /dev/null 127.0.0.1:9530/readyz
	resume w{6..9} && change last.
	expect D59 "it resumes by itself" arrives last. 20
}
