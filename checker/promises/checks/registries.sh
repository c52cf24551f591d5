# What a registry's zone meets: registrants' unfit records, thousands of signatures by one key, and the log's limit.

digest() { printf '%064d' "$1"; }

# unfit-records has Knot sign a DS record with a short digest, and a CNAME record at an NSEC3 hash. A validating Unbound stands
# behind a whole copy, and another behind a light resolver.
unfit-records() {
	local secret node hash port
	secret=$(openssl rand -base64 32) && (umask 077 && echo "hmac-sha256:halden:$secret" >tsig.key) && mkdir knot
	printf '%s\n' server: '  listen: 127.0.0.1@5353' "  rundir: $out/knot" '  background-workers: 1' '  udp-workers: 1' '  tcp-workers: 2' \
		database: "  storage: $out/knot" key: '  - id: halden' '    algorithm: hmac-sha256' "    secret: $secret" \
		remote: '  - id: replicas' '    address: 127.0.0.1@5360' '    key: halden' acl: '  - id: replicas' '    key: halden' '    action: transfer' \
		policy: '  - id: hashed' '    nsec3: on' '    nsec3-salt-length: 0' '    nsec3-iterations: 0' \
		zone: '  - domain: .' "    file: $out/knot/root.zone" '    notify: replicas' '    acl: replicas' '    dnssec-signing: on' '    dnssec-policy: hashed' '    zonefile-sync: -1' >knot.conf
	{ printf '%s\n' '. 1 SOA ns. hostmaster. 1 1800 900 604800 1' '. 1 NS ns.' 'ns. 1 A 192.0.2.1' && for n in {1..40}; do printf '%s\n' "d$n. 1 NS ns." "d$n. 1 DS 1 13 2 $(digest "$n")"; done; } >knot/root.zone
	/usr/sbin/knotd -c knot.conf >knot.log 2>&1 &
	pid[knot]=$! && disown
	knot() { /usr/sbin/knotc -c knot.conf "$@" >>knot.log || give_up "see knot.log"; }
	# edit set|unset RECORD… changes the zone at the signer.
	edit() { knot zone-begin . && knot "zone-$1" . "${@:2}" && knot zone-commit .; }
	must 20 eval 'dig @127.0.0.1 -p 5353 -y "$(<tsig.key)" +onesoa . AXFR | grep -v TSIG >first.zone && grep -q NSEC3PARAM first.zone'
	awk '$4 == "DNSKEY" && $5 == 257' first.zone >anchor && hash=$(awk '$4 == "NSEC3" { print $1; exit }' first.zone)
	network --zone "$out/first.zone" --witnesses 4
	for node in "${replicas[@]}"; do
		printf '[primary]\naddress = "127.0.0.1:5353"\nzone = "."\ntsig_key = "%s"\nnotify = "127.0.0.1:536%s"\n' "$out/tsig.key" "${node#r}" >>"$(config "$node")"
		crash "$node" && start "$node" && must 30 all_vote
	done
	feed whole --notify 127.0.0.1:5401
	"$halden" resolver --light "${reading[@]}" $(servers r0 w0) --data light --listen 127.0.0.1:5302 --http 127.0.0.1:9532 >>light.log 2>&1 &
	pid[light]=$! && disown
	cp "$root/e2e/testdata/earlier/unbound.conf" 5401.conf && sed 's/@5300/@5302/' "$root/e2e/testdata/earlier/unbound-light.conf" >5402.conf && must 20 fed SOA
	for port in 5401 5402; do
		echo "server: interface: 127.0.0.1@$port username: \"\" chroot: \"\" pidfile: \"\" use-syslog: no val-bogus-ttl: 1 trust-anchor-file: $out/anchor include: $out/$port.conf" >"unbound$port.conf"
		/usr/sbin/unbound -d -c "$out/unbound$port.conf" >"unbound$port.log" 2>&1 &
		pid[$port]=$! && disown
	done
	answer() { dig @127.0.0.1 -p "$1" +time=3 +tries=1 "$2" "$3" | tr '\n' ' '; }
	both() { is ".*$3" answer 5401 "$1" "$2" && is ".*$3" answer 5402 "$1" "$2"; }
	valid() { both "$1" "$2" "status: ${3:-NOERROR}.*flags:[a-z ]* ad"; }
	must 30 valid d1. DS
	edit set d1. 1 DS 2 13 2 abcd && edit set new. 1 NS ns. && edit set new. 1 DS 2 13 2 abcd && edit set "$hash" 1 CNAME d2. && edit unset d3.
	expect D312 "a takedown behind three unfit records reaches both validators" within 45 valid d3. DS NXDOMAIN
	expect D312 "the records are published under private types" eval 'has r0 d1. TYPE65323 && has r0 new. TYPE65323 && has r0 "$hash" TYPE65285'
	expect D312 "and logged" grep -q 'set aside.*new\.' "$net"/authority-*/log
	expect "D12 D312" "their names fail, and none passes for unsigned or absent" within 10 eval 'both d1. DS SERVFAIL && both new. DS SERVFAIL && both "$hash" A SERVFAIL'
	expect D312 "all other delegations validate" within 20 eval '(for n in 2 {4..40}; do valid "d$n." DS || exit; done)'
	expect "D42 D312" "nobody can hide a sound DS record in that way" spurns 'other types' --serial keep 'remove d4. DS' "add d4. 1 TYPE65323 \\# 36 00010d02$(digest 4)"
	expect "D42 D312" "or alter one that is set aside" spurns signature --serial keep 'replace new. 1 TYPE65323 \# 6 00020d02abce'
	expect D309 "halden export writes that zone, and BIND loads it" eval 'exits 0 "$halden" export exported.zone "${reading[@]}" $(servers r0) --state exported && exits 0 named-checkzone -i none . exported.zone'
	wipe "${replicas[@]}" && start "${replicas[@]}" && feed empty --notify 127.0.0.1:5401 && edit unset d5.
	expect "D31 D312" "the zone goes on after the replicas and the resolver have lost their disks" within 90 valid d5. DS NXDOMAIN
	edit unset d1. DS 2 13 2 abcd && edit unset new. DS && edit unset "$hash" CNAME
	expect D312 "once they are corrected, the names validate" within 45 eval 'valid d1. DS && valid new. DS && valid "$hash" A NXDOMAIN && ! fed TYPE65'
}

# many-signatures alters one of a zone's 6,000 ECDSA signatures in several ways. ldns-verify-zone says which zones are sound.
many-signatures() {
	local ksk zsk how serial=1
	ksk=$(ldns-keygen -a ECDSAP256SHA256 -k .) && zsk=$(ldns-keygen -a ECDSAP256SHA256 .) || give_up "no ldns-keygen"
	sign() { { zone "$1" old old 3000 && seq -f "n%.0f. 60 DS 1 13 2 $(digest "$1")" 3000; } >plain.zone && ldns-signzone -o . -f signed.zone plain.zone "$ksk" "$zsk"; }
	# alter EXPRESSION gives the next version, in which one signature is that pair. It may use r, s, the group's order n, and another signature.
	alter() {
		sign $((++serial)) && python3 - "$1" "n$((serial * 271)).	" >next.zone <<-'END'
			import base64, sys
			lines, n = open("signed.zone").read().splitlines(), 0xffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632551
			pair = lambda line: divmod(int.from_bytes(base64.b64decode(line.split()[-1]), "big"), 1 << 256)
			first = lambda name: next(i for i, line in enumerate(lines) if line.startswith(name) and "RRSIG\tDS" in line)
			i = first(sys.argv[2])
			(r, s), another = pair(lines[i]), pair(lines[first("n1.\t")])
			lines[i] = lines[i].rsplit(" ", 1)[0] + " " + base64.b64encode(b"".join(x.to_bytes(32, "big") for x in eval(sys.argv[1]))).decode()
			print("\n".join(lines))
		END
	}
	sound() { exits 0 ldns-verify-zone -V 1 next.zone; }
	sign 1 && network --zone "$out/signed.zone" --witnesses 4 && feed running && must 20 fed NSEC
	for how in 'r ^ 1, s' 'r, s ^ 1' '0, 0' 'r, 0' 'r, n' 'n, s' 's, r' another; do
		alter "$how" && ! sound || give_up "($how) is sound"
		expect D313 "the gate refuses ($how) among them" spurns signature --zone next.zone
	done
	put --zone next.zone --force || give_up "$(cat said)"
	expect "D14 D313" "if that is forced, the resolver holds it back" eval 'within 20 held_back && ! fed "$(digest $serial | tail -c 8)\$"'
	alter 'r, n - s' && sound || give_up "(r, n - s) is not sound"
	expect D313 "a zone with the other form of a true signature is taken, and fed" eval 'put --zone next.zone && within 20 not held_back && within 20 fed "SOA.* $serial 1 1"'
}

# overtaking changes glue in a signed zone while batches sign it anew and leaders die. No version may be broken, and no change lost.
overtaking() {
	local ksk zsk serial
	ksk=$(ldns-keygen -a ECDSAP256SHA256 -k .) && zsk=$(ldns-keygen -a ECDSAP256SHA256 .) || give_up "no ldns-keygen"
	# In every other version, under. is no delegation, so that its address must be signed.
	sign() {
		{ zone "$1" old old 2000 && echo 'ns.under. 60 A 192.0.2.1' && { (($1 % 2)) || echo 'under. 60 NS a.'; }; } >plain.zone
		ldns-signzone -o . -f "$1.zone" plain.zone "$ksk" "$zsk"
	}
	sign 1 && network --zone "$out/1.zone" --witnesses 4 && feed running && must 20 fed NSEC
	glue() { local n; for ((n = 1; ; n++)); do is '200.*"number"' post "r$((n % 3))" "$1$n" "add $2 60 AAAA 2001:db8::$n" && echo "$2 2001:db8::$n" >>confirmed; sleep 0.1; done; }
	QUERY='?serial=keep' glue safe ns.x. &
	QUERY='?serial=keep' glue risky ns.under. &
	for serial in {2..9}; do
		sign "$serial" && { ldns-read-zone -E SOA -E RRSIG -E NSEC "$serial.zone" | awk '{ set = $1 " " ($4 == "RRSIG" ? $5 : $4); print (seen[set " " $4]++ ? "add" : "replace"), $0 }'; } >edits
		if ((serial % 2)); then printf '%s\n' 'remove under.' 'remove ns.under. AAAA'; else printf '%s\n' 'add under. 60 NS a.' 'remove ns.under. NSEC' 'remove ns.under. RRSIG A' 'remove ns.under. RRSIG NSEC'; fi >>edits
		((serial % 3)) || { elect "${replicas[@]}" && (sleep 0.5 && kill -KILL "${pid[$leader]}") & }
		"$halden" submit "${writing[@]}" $(servers "${replicas[@]}") --file edits --timeout 60s >>tools.log 2>&1 || give_up "see tools.log"
		for node in "${replicas[@]}"; do ! gone "${pid[$node]}" || start "$node"; done
		sleep 2
	done
	kill $(jobs -p) && moves r0 && (($(grep -c ns.x confirmed) > 10)) && grep -q under confirmed || give_up "too few changes"
	expect "D42 D314" "the resolver has held back no version" not grep -q 'held back' resolver.log
	expect D314 "the last one is sound" eval 'exits 0 "$halden" export last.zone "${reading[@]}" $(servers r0) --state last && exits 0 ldns-verify-zone -V 1 last.zone'
	expect "B28 D314" "and has all $(grep -c ns.x confirmed) confirmed addresses" test -z "$(grep ns.x confirmed | sort | comm -23 - <(awk '{ print $1, $NF }' last.zone | sort))"
}

limit_at() { get "$1" "/statement/$(tip "$1")" | awk '$1 == "limit" { n = $2 } END { print n / 2 ^ 20 "." }'; }
# limited MIB NODE… restarts those replicas one by one, with that limit.
limited() { local node; for node in "${@:2}"; do sed -i "/^zone_limit_mib/d; 1i zone_limit_mib = $1" "$(config "$node")" && crash "$node" && start "$node" && must 120 all_vote; done; }

raised-limit() {
	network && publish r0 first 'add first. 60 TXT "x"'
	"$halden" follow "${reading[@]}" $(servers w0 r0) --json >followed 2>>tools.log &
	expect D315 "a log states no limit unasked" is '0\.' limit_at r0
	limited 1024 "${replicas[@]}"
	expect D315 "it states one once the replicas are given it" within 20 is '1024\.' limit_at w0
	limited 512 "${replicas[@]}" && moves w0
	expect D315 "a lower setting does not lower it" is '1024\.' limit_at w0
	sed -i /^zone_limit_mib/d "$net"/authority-*/authority.toml && wipe "${replicas[@]}" && start "${replicas[@]}" && PATIENCE=90 publish r0 second 'add second. 60 TXT "x"'
	expect "D31 D315" "nor does the loss of the setting and of all disks" eval 'moves w0 && is "1024\." limit_at w0'
	propose r0 && approve r0 w{0..6} && must 90 handed_over r0 && moves w0 && moves w0
	expect "D16 D315" "nor a handover" is '1024\.' limit_at w0
	expect "B12 D315" "a follower goes through all that" eval 'in_turn followed && (($(jq -s ".[-1].number" followed) + 3 > $(tip w0)))'
}

# over-the-limit sends a zone of 530 MiB to a log without a limit, and again once it has one. It takes 10 GB of memory, and 6 of disk.
over-the-limit() {
	zone 1 old old 1 >first.zone && network --zone "$out/first.zone" --witnesses 1
	trap 'kill -KILL "${pid[@]}" $(jobs -p) 2>/dev/null; rm -rf large.zone exported* "$net"/*/data' EXIT
	{ zone 10 new old 1 && seq -f "t%.0f. 60 TXT$(printf ' %0250d' {1..240})" 9230; } >large.zone
	expect D316 "a zone over the limit is refused, and the way out is named" spurns zone_limit_mib --zone large.zone --timeout 2m
	expect D316 "the published one stays, and changes go on" eval 'has r0 n1. old && published r0 small "add small. 60 TXT x" && is "0\." limit_at r0'
	limited 600 "${replicas[@]}" && sleep 60
	expect D316 "within a raised limit it is published" put --zone large.zone --timeout 6m
	expect D316 "in one statement" test "$(for n in $(seq "$(tip r0)"); do get r0 "/statement/$n" | grep '^snapshot'; done | uniq | wc -l)" = 3
	seq -f "add u%.0f. 60 TXT$(printf ' %0250d' {1..240})" 1300 >edits
	expect D316 "edits that would take it over that limit are refused" spurns zone_limit_mib --file edits --timeout 2m
	crash "${replicas[@]}" w0 && forget r1 && start "${replicas[@]}" w0
	expect "B24 D30 D316" "it outlasts a restart of all, and reaches a replica with an empty disk" within 240 eval 'moves r0 && has r1 t9230. 0240 && has w0 t1. 0240 && ! has r0 u1. 0240'
}

# verified-zone has a signed zone of 36 MiB, whose signatures a replica need not check again after a restart.
# A change of glue shows what the leader thinks of the zone, since one that is broken takes no change but a repair.
verified-zone() {
	local ksk zsk n=0 serial
	ksk=$(ldns-keygen -a ECDSAP256SHA256 -k .) && zsk=$(ldns-keygen -a ECDSAP256SHA256 .) || give_up "no ldns-keygen"
	{ zone 1 old old 200 && echo "x. 60 DS 1 13 2 $(digest 1)" && seq -f "t%.0f. 60 TXT$(printf ' %0250d' {1..16})" 9000; } >plain.zone
	ldns-signzone -o . -f signed.zone plain.zone "$ksk" "$zsk" && network --zone "$out/signed.zone" --witnesses 2
	trap 'kill -KILL "${pid[@]}" $(jobs -p) 2>/dev/null; rm -rf ./*.zone r?.old last "$net"/*/data' EXIT
	takes() { put --serial keep --timeout 90s "add ns.x. 60 AAAA 2001:db8::$((++n))" && echo "ns.x. 2001:db8::$n" >>confirmed; }
	# Its own reading of the zone may still be under way at the first try.
	refuses() { for _ in 1 2; do spurns signature --serial keep --timeout 90s "add ns.x. 60 AAAA 2001:db8::bad:$((++n))" && sleep 3 || return; done; }
	ds() { put --serial keep --timeout 90s "${@:2}" "replace x. 60 DS 1 13 2 $(digest "$1")" || give_up "$(cat said)"; }
	noted() { [ "$(cat "$net"/authority-?/data/verified 2>/dev/null | grep -ao halden-verified | wc -l)" = 3 ]; }
	must 60 noted && anew crash
	expect D401 "a sound zone takes a change after a restart" takes
	sleep 2 && save "${replicas[@]}" && ds 2 --force && sleep 3 && anew crash
	expect "D42 D401" "one that was broken by force takes none" refuses
	anew roll_back
	expect "B24 D401" "nor with disks from when it was sound" refuses
	ds 1
	expect D401 "but it does once it is repaired" takes
	printf '[policy]\noff = true\n' | tee -a "$net"/authority-?/authority.toml >/dev/null && anew crash && ds 3 && takes && sleep 3
	sed -i '/^off = true/d' "$net"/authority-?/authority.toml && anew crash
	expect "D42 D401" "one that was broken while the policy was off takes none when that is on again" refuses
	ds 1
	# Glue now passes signed changes at the gate, in a zone that lies in pages.
	glue() { local n; for ((n = 1; ; n++)); do is '200.*"number"' post "r$((n % 3))" "glue$n" "add ns.x. 60 AAAA 2001:db8::1:$n" && echo "ns.x. 2001:db8::1:$n" >>confirmed & sleep 0.05; done; }
	QUERY='?serial=keep' glue &
	for serial in {2..11}; do
		zone "$serial" old old 200 >plain.zone && ldns-signzone -o . -f next.zone plain.zone "$ksk" "$zsk"
		awk '$4 == "SOA" || $5 == "SOA" || $5 == "NSEC" && $1 ~ /^n1/ { print "replace", $0 }' next.zone >edits && put --file edits --timeout 90s || give_up "$(cat said)"
	done
	kill %% && sleep 3 && anew crash && moves r0 60
	expect "D14 D314" "the last zone is sound" eval 'exits 0 "$halden" export last.zone "${reading[@]}" $(servers r0) --state last && exits 0 ldns-verify-zone -V 1 last.zone'
	expect "B28 D26 D314" "and has all $(wc -l <confirmed) confirmed addresses, and none that was refused" eval '! grep -q ::bad last.zone && [ -z "$(sort confirmed | comm -23 - <(awk "{ print \$1, \$NF }" last.zone | sort))" ]'
}
