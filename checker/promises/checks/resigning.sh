# A large zone that Knot signs, while nodes fail in the midst of its load and of each re-signing.

# re-signings holds each version against Knot's, record for record. If FORMER names an earlier halden, that plays the first three rounds and the last.
re-signings() {
	local nodes=(r0 r1 r2 w0 w1) current=$halden halden=${FORMER:-$halden} secret node n round=0 step how serial
	RANDOM=${SEED:-1} secret=$(openssl rand -base64 32) && (umask 077 && echo "hmac-sha256:halden:$secret" >tsig.key) && mkdir knot
	trap 'kill -KILL "${pid[@]}" $(jobs -p) 2>/dev/null; ((status)) || rm -rf ./*.zone ./*.old exported* fed knot "$net"/*/data' EXIT
	{
		printf '%s\n' server: '  listen: 127.0.0.1@5353' "  rundir: $out/knot" '  udp-workers: 1' '  tcp-workers: 4' '  tcp-io-timeout: 0' \
			database: "  storage: $out/knot" key: '  - id: halden' '    algorithm: hmac-sha256' "    secret: $secret" remote:
		for n in 0 1 2; do printf '%s\n' "  - id: r$n" "    address: 127.0.0.1@536$n" '    key: halden'; done
		printf '%s\n' acl: '  - id: replicas' '    key: halden' '    action: transfer' policy: '  - id: hashed' '    nsec3: on' '    signing-threads: 2' \
			zone: '  - domain: .' "    file: $out/knot/root.zone" '    notify: [r0, r1, r2]' '    acl: replicas' '    zonefile-sync: -1' \
			'    journal-max-usage: 200M' '    dnssec-signing: on' '    dnssec-policy: hashed'
	} >knot.conf
	zone 1 old old 1 >first.zone
	{ zone 2 old old "${NAMES:-130000}" && seq -f "n%.0f. 60 DS 1 13 2 $(digest 1)" "${NAMES:-130000}"; } >knot/root.zone
	network --zone "$out/first.zone" --witnesses 2 && audit w1 && feed fed $(servers r1 r2 w0)
	for node in "${replicas[@]}"; do
		printf '[primary]\naddress = "127.0.0.1:5353"\nzone = "."\ntsig_key = "%s"\nnotify = "127.0.0.1:536%s"\n' "$out/tsig.key" "${node#r}" >>"$(config "$node")"
		crash "$node" && start "$node" && must 30 all_vote
	done

	knot() { local line; for line; do /usr/sbin/knotc -b -t 0 -c knot.conf $line >>tools.log || give_up "knotc $line"; done; }
	serial_at() { dig @127.0.0.1 -p "$1" +time=1 +tries=1 +short . SOA | awk '$1 == "a." { print $3 }' | grep .; }
	records_at() { dig @127.0.0.1 -p "$1" +time=60 +noall +answer +noidnout +nosplit "${@:2}" . AXFR | awk '$4 != "TSIG" { $1 = $1; print }' | LC_ALL=C sort; }
	same_records() { records_at 5353 -y "$(<tsig.key)" >knots.zone && records_at 5300 >ours.zone && (($(wc -l <ours.zone) > 1000)) && cmp -s knots.zone ours.zone; }
	for step in load:leader re-sign:all edit:replicas re-sign:leader edit:all re-sign:pause re-sign:old-disks edit:damaged-indexes re-sign:twice re-sign:wiped-replicas edit:replicas; do
		if ((++round == 4 || round == 11)) && [ -n "${FORMER:-}" ]; then
			((round == 4)) && halden=$current || halden=$FORMER
			crash "${nodes[@]}" && start "${nodes[@]}" && feed fed $(servers r1 r2 w0)
			expect "B8 D18" "$halden opens the other release's folders, and the log goes on" moves w0 120
		fi
		must 180 all_vote && elect "${replicas[@]}"
		case ${step%:*} in
		load) /usr/sbin/knotd -c knot.conf >knot.log 2>&1 & pid[knot]=$! && disown ;;
		re-sign) knot 'zone-sign .' ;;
		edit) knot 'zone-begin .' "zone-unset . n$round." "zone-set . new$round. 60 NS new." 'zone-commit .' ;;
		esac
		must 300 serial_at 5353 >/dev/null && serial=$(serial_at 5353)
		[[ $step == edit:* ]] && sleep "0.$((RANDOM % 10))" || sleep "$((RANDOM % ${SPAN:-10})).$((RANDOM % 10))"
		echo "$(date +%T) $step, with serial $serial at Knot and $(serial_at 5300) at the resolver"
		case ${step#*:} in
		leader) crash "$leader" && start "$leader" ;;
		replicas) anew crash ;;
		all) crash "${nodes[@]}" && start "${nodes[@]}" ;;
		pause) pause "$leader" w0 && sleep 5 && resume "$leader" w0 ;;
		old-disks) roll_back r0 r1 && start r0 r1 ;;
		damaged-indexes)
			crash "${replicas[@]}"
			for n in "$net"/authority-0/data/indexes "$net"/authority-1/data/indexes.undo; do [ ! -e "$n" ] || { echo "spoiling $n" && printf spoilt | dd of="$n" bs=1 seek=100 conv=notrunc status=none; }; done
			start "${replicas[@]}" ;;
		twice) crash "$leader" w1 && start "$leader" w1 && sleep 4 && elect "${replicas[@]}" && crash "$leader" && start "$leader" ;;
		wiped-replicas) anew wipe ;;
		esac
		expect "B23 D418" "$step: serial $serial is published" within 300 is "$serial\$" serial_at 5300
		expect "B20 D418" "$step: its records are Knot's" same_records
		((status == 0)) || exit 1
		((round != 5)) || save r0 r1
	done
	right() { rm -rf exported && exits 0 "$halden" export "exported.$1" "${reading[@]}" $(servers "$1") --state exported && grep -q "^new$round\." "exported.$1" && cmp -s <(grep -v '^;' "exported.$1") <(grep -v '^;' exported.r0); }
	for node in "${nodes[@]}"; do expect "B20 B28 D418" "$node has the last version" within 180 right "$node" && [ "$node" = r0 ] || rm -f "exported.$node"; done
	n=$(timeout 300 "$halden" follow "${reading[@]}" $(servers w0) --from 1 --count "$(tip w0)" --json --max-age 1h | tee statements | jq -r .snapshot | uniq | wc -l)
	expect D418 "the log has $n zones: the first, and Knot's $round" test "$n" = $((round + 1))
	mv w1.audit w3.audit # the name that one_each wants
	expect B6 "no witness signed twice" one_each
	expect D11 "there is no evidence" not evidence_at w0
	expect D20 "no node has crashed" not grep -aE -m1 '^(panic|fatal error|unexpected fault)' "$net"/*/log resolver.log
}
