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
	cut_off "$stale" && KEEP=1 publish "$leader" hijack 'replace example. 60 NS evil.example.'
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
	echo "server: interface: 127.0.0.1@5353 username: \"\" chroot: \"\" pidfile: \"\" use-syslog: no verbosity: 3 include: $root/e2e/testdata/earlier/unbound.conf" >unbound.conf
	/usr/sbin/unbound -d -c "$out/unbound.conf" >unbound.log 2>&1 &
	pause w9 && change first.
	expect "D12 D15" "a change reaches Unbound, though the first server lags and the second hangs" arrives first. 15
	for n in 1 2 3; do
		crash resolver && change "again$n."
		"${resolver[@]}" >>resolver.log 2>&1 &
		pid[resolver]=$! && disown
		expect "D12 D15" "and so does one that was made while halden resolver was dead" arrives "again$n." 15
	done
	expect D13 "it is ready" within 10 ready_but_for_a_guard
	pause w{6..8}
	expect D59 "past --max-age, halden resolver says SERVFAIL" within 25 is '.*SERVFAIL' dig @127.0.0.1 -p 5300 . SOA
	expect D13 "and is not ready" not ready_but_for_a_guard
	resume w{6..9} && change last.
	expect D59 "it resumes by itself" arrives last. 20
}

# zone SERIAL SERVER OTHER N prints a zone in which n1 to nN have one server, and x another.
zone() {
	printf '%s\n' ". 60 SOA a. b. $1 1 1 1 1" '. 60 NS a.' "x. 60 NS $3."
	seq -f "n%.0f. 60 NS $2." "$4"
}
# is_zone FILE succeeds if the published zone is the file's.
is_zone() { "$halden" submit $(servers r0) --zone "$1" --dry-run --force --serial keep 2>&1 | tail -1 | grep -q 'differ: 0,'; }

# mixed-zones sends whole zones among single changes, with no fault but an outage.
mixed-zones() {
	zone 1 old old 1 >first.zone && zone 10 early old 400000 >early.zone && zone 20 old late 1 >late.zone
	network --zone "$out/first.zone" --witnesses 4
	local sender i
	submit() { "$halden" submit "${writing[@]}" $(servers r0) --timeout 3m "$@" >>tools.log 2>&1; }
	zone 2 second old 1 >second.zone
	pause w2 w3 && sleep 2
	QUERY='?serial=keep' WAIT=2 post r0 earlier 'add earlier. 60 TXT "mark-earlier"' >/dev/null
	submit --zone second.zone & sender=$!
	sleep 2 && resume w2 w3
	if wait $sender && moves r0; then
		"$halden" follow "${reading[@]}" $(servers r0) --from 2 --count $(($(tip r0) - 1)) --changes | grep -oE 'mark-earlier|second' | head -1 >first
		expect D43 "a whole zone leaves no earlier change in place" eval 'is_zone second.zone || grep -q second first'
	fi
	for i in 3 4 5; do
		zone $i "v$i" old 1 >next.zone
		submit --zone next.zone & sender=$!
		must 20 has r0 n1. "v$i"
		KEEP=1 publish r0 "after$i" "replace x. 60 NS after$i."
		expect D43 "a zone that is published is reported so, though a change follows at once" wait $sender
		expect B28 "and that change stays" eval 'moves r0 && has r0 x. "after$i"'
	done
	submit --zone first.zone --serial keep --force || submit --zone <(zone 6 old old 1) --force || give_up "submit --zone"
	i=$(grep -c 'is submitted' "$(home r0)/log")
	submit --zone early.zone & sender=$!
	must 60 eval '(($(grep -c "is submitted" "$(home r0)/log") > i))'
	KEEP=1 PATIENCE=120 publish r0 between 'replace x. 60 NS between.'
	submit --zone late.zone --force && echo late.zone >>taken
	wait $sender && echo early.zone >>taken
	moves r0
	[ -s taken ] || give_up "neither zone was taken"
	# The single change may have come after the early zone.
	sed 's/^x. 60 NS old/x. 60 NS between/' early.zone >changed.zone
	expect "D43 D66" "of two zones with a change between them, one is published, and no mixture" eval 'is_zone late.zone || is_zone early.zone || is_zone changed.zone'
}

# bad-transfers has the replicas follow a BIND, whose zone or key is wrong at times.
bad-transfers() {
	local secret node before
	secret=$(openssl rand -base64 32) && (umask 077 && echo "hmac-sha256:halden:$secret" >tsig.key)
	# primary SECRET runs BIND anew, on the zone of the standard input.
	primary() {
		[ -z "${pid[named]:-}" ] || crash named
		{ cat && echo 'a. 60 A 192.0.2.1'; } >primary.zone
		cat >named.conf <<-END
			controls { };
			key halden { algorithm hmac-sha256; secret "$1"; };
			options { directory "$out"; pid-file none; session-keyfile none; recursion no; dnssec-validation no; check-integrity no; listen-on port 5353 { 127.0.0.1; }; listen-on-v6 { none; }; };
			zone "." { type primary; file "primary.zone"; allow-transfer { key halden; }; notify explicit; notify-delay 0;
			    also-notify { 127.0.0.1 port 5360 key halden; 127.0.0.1 port 5361 key halden; 127.0.0.1 port 5362 key halden; }; };
		END
		/usr/sbin/named -g -n 1 -c "$out/named.conf" >>named.log 2>&1 &
		pid[named]=$! && disown
	}
	snapshot() { get r0 "/statement/$(tip r0)" | grep '^snapshot'; }
	complaints() { cat "$net"/authority-*/log | grep -c 'cannot follow the primary'; }
	# spurned WHAT SECRET gives the primary a version that must be logged, and change nothing.
	spurned() {
		local n
		n=$(complaints); before=$(snapshot) && primary "$2"
		expect D44 "$1 is logged" within 45 eval '(($(complaints) > n))'
		expect D44 "and publishes nothing" eval 'sleep 3; moves r0 && [ "$(snapshot)" = "$before" ]'
	}
	# followed [SERIAL] waits for the primary's zone. Once a change by hand has taken its serial, it must come under the next free one.
	followed() { sed "${1:+1s/ b. [0-9]* / b. $1 /}" primary.zone >expected.zone && within 45 is_zone expected.zone; }
	primary "$secret" < <(zone 1 old old 2000)
	network --zone "$out/primary.zone"
	for node in "${replicas[@]}"; do
		printf '[primary]\naddress = "127.0.0.1:5353"\nzone = "."\ntsig_key = "%s"\nnotify = "127.0.0.1:536%s"\n' "$out/tsig.key" "${node#r}" >>"$(config "$node")"
		crash "$node" && start "$node" && must 30 all_vote
	done
	primary "$secret" < <(zone 2 new old 2000)
	expect D44 "a new version is published" followed
	spurned "a version without most delegations" "$secret" < <(zone 3 new old 100)
	spurned "a wrong key" "$(openssl rand -base64 32)" < <(zone 4 forged old 2000)
	nft -f - <<<'table inet cut { chain in { type filter hook input priority 0; tcp sport 5353 meta length > 4000 reject with tcp reset; }; }' || give_up "no nft"
	spurned "a transfer that breaks off" "$secret" < <(zone 5 halved old 2000)
	heal && primary "$secret" < <(zone 6 newer old 2000)
	expect D44 "the next good version is published" followed
	exits 0 "$halden" submit "${writing[@]}" $(servers r0) --wait 'replace x. 60 NS byhand.' || give_up submit
	primary "$secret" < <(zone 7 newest old 2000)
	expect D44 "and so is the one after a change by hand, which it undoes" followed 8
	primary "$secret" < <(zone 7 newest old 1999) && sleep 3 && primary "$secret" < <(zone 8 newest other 1999)
	expect D44 "and the one after a serial that was used twice" followed 9
}

# old-resolver starts halden resolver on an old folder, and takes its DNS server away.
old-resolver() {
	network
	resolver() {
		"$halden" resolver "${reading[@]}" $(servers r0) --data resolver --notify 127.0.0.1:5353 --http 127.0.0.1:9530 >>resolver.log 2>&1 &
		pid[resolver]=$! && disown
	}
	change() { exits 0 "$halden" submit "${writing[@]}" $(servers r0) --wait "replace moved. 60 TXT \"$1\"" || give_up submit; }
	gives() { dig @127.0.0.1 -p "$1" +time=1 +tries=1 . AXFR | grep -q "$2"; }
	ready() { ready_but_for_a_guard; }
	{
		sed 's/allow-transfer { none/allow-transfer { any/' "$root/e2e/testdata/earlier/bind.conf"
		echo "controls { }; options { directory \"$out\"; pid-file none; session-keyfile none; recursion no; dnssec-validation no; listen-on port 5353 { 127.0.0.1; }; listen-on-v6 { none; }; };"
	} >named.conf
	resolver && change before && must 20 gives 5300 before
	/usr/sbin/named -g -n 1 -c "$out/named.conf" >named.log 2>&1 &
	pid[named]=$! && disown
	must 30 gives 5353 before
	kill "${pid[resolver]}" && must 10 gone "${pid[resolver]}" && cp -a resolver resolver.old && resolver
	change after && must 30 gives 5353 after
	crash resolver && rm -r resolver && mv resolver.old resolver && pause r0 && resolver
	expect "B27 D12" "on an old folder, it hands out no old zone before it has caught up" not within 3 gives 5300 before
	resume r0 && change last
	expect "D12 D15" "it catches up" within 20 gives 5353 last
	must 30 ready && crash named
	expect D13 "it stops being ready once its DNS server has been dead for a minute" within 75 not ready
}
