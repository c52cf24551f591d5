# Versions of over 64 MiB, which nodes keep in temporary files, while those nodes fail.

# filling VERSION prints 72 MiB of records that no other version has.
filling() {
	head -c 56250000 /dev/zero | openssl enc -aes-128-ctr -K "$(printf %032d "$1")" -iv "$(printf %032d 0)" | base64 -w 250 | paste - - - - - - |
		awk -v version="$1" '{ printf "f%d. 60 TXT \"v%d\"", NR, version; for (i = 1; i <= NF; i++) printf " \"%s\"", $i; print "" }'
}
# texts gives the filling and the small changes of a zone one form.
texts() { awk '/^(f|small)[0-9]+\./ { if ($3 == "IN") $3 = ""; $0 = $0; $1 = $1; print }' | LC_ALL=C sort; }
temporary_files() { awk '/\/#[0-9]+ \(deleted\)/ { print $1, $5 }' "/proc/${pid[$1]}/maps" | sort -u; }
has_a_new_file() { temporary_files "$1" | grep -qvxFf "$1.files"; }
signs() { local n; n=$(tip "$1") && ((n > 0)) && is 200 ask "$1" /readyz && ! get "$1" /status | grep -qE 'sitting_out|"forgetful": ?true'; }

# weather SEND has that function send one version after another. Each fault comes once a certain node has the version in a file.
weather() {
	local nodes=(r0 r1 r2 w{0..3}) version=1 how node sender watching n
	RANDOM=${SEED:-1} && feed fed $(servers r1 r2 w0) && save r1 w1
	trap 'kill -KILL "${pid[@]}" $(jobs -p) 2>/dev/null; ((status)) || rm -rf edits *.zone *.old wanted exported* fed knot "$net"/*/data' EXIT
	for how in leader witnesses pauses wiped-witness wiped-replicas old-disks all resolver; do
		must 120 all_vote && elect "${replicas[@]}"
		for node in w{0..3}; do must 120 signs "$node"; done
		for node in "${nodes[@]}" resolver; do temporary_files "$node" >"$node.files"; done
		"$1" $((version + 1)) &
		sender=$! version=$((version + 1)) watching=w2
		[ $how != resolver ] || watching=resolver
		must 120 has_a_new_file $watching
		sleep "$((RANDOM % 3)).$((RANDOM % 10))"
		echo "$(date +%T) $how, $(WAIT=1 has w0 f1. "\"v$version\"" && echo after || echo before) version $version was published"
		case $how in
		leader) crash "$leader" && start "$leader" ;;
		witnesses) crash w1 w2 && start w1 w2 ;;
		pauses) pause w2 "$leader" && sleep 12 && resume w2 "$leader" ;;
		wiped-witness) wipe w2 "${others[0]}" && start w2 "${others[0]}" ;;
		wiped-replicas) wipe "${replicas[@]}" && start "${replicas[@]}" ;;
		old-disks) roll_back r1 w1 && start r1 w1 && sleep 4 && crash r1 w1 && start r1 w1 ;;
		all) crash "${nodes[@]}" && start "${nodes[@]}" ;;
		resolver) feed fed $(servers r1 r2 w0) ;;
		esac
		expect "B23 D395" "$how: the version is published" eval 'wait $sender && within 180 has w0 f50000. "\"v$version\""'
		for node in "${nodes[@]}" resolver; do ! gone "${pid[$node]}" || { expect D20 "$node still runs" false && exit 1; }; done
	done
	touch enough && wait "$small" && { filling $version && cat confirmed; } | texts >wanted
	must 120 has w0 "$(tail -1 confirmed | cut -d' ' -f1)" TXT
	right() { rm -rf exported* && exits 0 "$halden" export exported.zone "${reading[@]}" $(servers "$1") --state exported && texts <exported.zone | cmp -s - wanted; }
	for node in "${nodes[@]}"; do expect "B20 B28 D395" "$node has the last version, and all $(wc -l <confirmed) small changes" within 120 right "$node"; done
	expect "D12 D395" "so has the resolver" within 120 eval 'dig @127.0.0.1 -p 5300 +time=30 +noidnout . AXFR | texts | cmp -s - wanted'
	expect B6 "no witness signed twice" one_each
	expect D11 "there is no evidence" not evidence_at w0
	expect D20 "no node has crashed" not grep -aE -m1 '^(panic|fatal error|unexpected fault)' "$net"/*/log resolver.log
}

batches-in-files() {
	local small n i=0
	zone 1 old old 1 >first.zone && network --zone "$out/first.zone" --witnesses 4 && audit w3
	for ((n = 1; ; n++)); do
		until PATIENCE=1 published "r$((RANDOM % 3))" "small$n" "add small$n. 60 TXT x"; do :; done
		echo "small$n. 60 TXT \"x\"" >>confirmed && [ ! -e enough ] || break
	done &
	small=$!
	for n in 0 1 2; do while [ ! -e enough ]; do post "r$n" "load$n-$i" "replace load$n. 60 TXT $i" >/dev/null & ((++i)) && sleep 0.3; done & done
	batch() { filling "$1" | sed 's/^/replace /' >edits && exits 0 "$halden" submit "${writing[@]}" $(servers "${replicas[@]}") --file edits --timeout 4m; }
	weather batch
	expect "D3 D395" "each batch is in the log once" test "$(copies w0 'replace f1\. ')" = 8
}

# transfers-in-files has Knot as the primary, which also makes the small changes.
transfers-in-files() {
	local small secret node n
	secret=$(openssl rand -base64 32) && (umask 077 && echo "hmac-sha256:halden:$secret" >tsig.key) && mkdir knot && touch confirmed
	printf '%s\n' server: '  listen: 127.0.0.1@5353' "  rundir: $out/knot" '  background-workers: 1' '  udp-workers: 1' '  tcp-workers: 3' '  tcp-io-timeout: 0' \
		database: "  storage: $out/knot" key: '  - id: halden' '    algorithm: hmac-sha256' "    secret: $secret" \
		remote: >knot.conf
	for n in 0 1 2; do printf '%s\n' "  - id: r$n" "    address: 127.0.0.1@536$n" '    key: halden'; done >>knot.conf
	printf '%s\n' acl: '  - id: replicas' '    key: halden' '    action: transfer' \
		zone: '  - domain: .' "    file: $out/knot/root.zone" '    notify: [r0, r1, r2]' '    acl: replicas' '    zonefile-sync: -1' >>knot.conf
	zone 1 old old 1 | tee first.zone >knot/root.zone
	/usr/sbin/knotd -c knot.conf >knot.log 2>&1 &
	pid[knot]=$! && disown
	network --zone "$out/first.zone" --witnesses 4 && audit w3
	for node in "${replicas[@]}"; do
		printf '[primary]\naddress = "127.0.0.1:5353"\nzone = "."\ntsig_key = "%s"\nnotify = "127.0.0.1:536%s"\n' "$out/tsig.key" "${node#r}" >>"$(config "$node")"
		crash "$node" && start "$node" && must 30 all_vote
	done
	knot() { local line; { flock 9 && for line; do /usr/sbin/knotc -b -c knot.conf $line >>tools.log || return; done; } 9>lock; }
	for ((n = 1; ; n++)); do
		knot 'zone-begin .' "zone-set . small$n. 60 TXT x" 'zone-commit .' && echo "small$n. 60 TXT \"x\"" >>confirmed && [ ! -e enough ] || break
		while sleep 0.3 && [ -e loading ]; do touch idle; done
	done &
	small=$!
	reload() {
		{ zone "${1}000000" old old 1 && filling "$1"; } >knot/root.zone && rm -f idle && touch loading && must 30 test -e idle
		cat confirmed >>knot/root.zone && knot 'zone-reload .' && rm loading
	}
	weather reload
}
