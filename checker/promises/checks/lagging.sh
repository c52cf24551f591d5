# An agent that hangs, readers that are far behind, and a long IXFR that leads to a zone which the primary never had.

# hanging-agents gives each replica an ssh-agent of its own, and pauses the leader's under load.
hanging-agents() {
	local node how stuck
	watched && audit w3 && RANDOM=1
	ssh-keygen -q -t ed25519 -N '' -f agent.key || give_up "no ssh-keygen"
	agent_for() {
		rm -f "$1.sock"
		ssh-agent -D -a "$out/$1.sock" >>agent.log 2>&1 &
		pid[$1-agent]=$! && disown
		SSH_AUTH_SOCK=$out/$1.sock must 5 ssh-add -q agent.key 2>/dev/null
	}
	for node in "${replicas[@]}"; do agent_for "$node"; done
	next_key --ssh-agent "$out/r0.sock" && moves r0
	"$halden" roster fetch "${reading[@]}" $(servers r0) >"$net/roster.now" 2>>tools.log && mv "$net/authority.key.next" "$net/authority.key"
	for node in "${replicas[@]}"; do
		(umask 077 && sed "s|$out/r0.sock|$out/$node.sock|" "$net/authority.key" >"$node.key")
		sed -i "s|^key = .*|key = \"$out/$node.key\"|" "$(config "$node")" && crash "$node" && start "$node" && must 60 all_vote
	done
	for how in pause stutter kill two restart pause stutter; do
		must 60 all_vote && elect "${replicas[@]}" && stuck=$leader && sleep "0.$((RANDOM % 10))"
		case $how in
		pause) pause "$stuck-agent" ;;
		stutter) for _ in {1..8}; do pause "$stuck-agent" && sleep "0.$((2 + RANDOM % 6))" && resume "$stuck-agent" && sleep 0.2; done ;;
		kill) crash "$stuck-agent" ;;
		two) pause "$stuck-agent" "${others[0]}-agent" ;;
		restart) pause "$stuck-agent" && sleep 0.3 && crash "$stuck" && start "$stuck" ;;
		esac
		expect "B23 D419" "$how: the log goes on" eval 'sleep 2; moves w0 30'
		[ $how != kill ] || agent_for "$stuck"
		resume r{0..2}-agent
	done
	reviewed r0
	expect B6 "no witness signed twice" one_each
	expect D11 "there is no evidence" not evidence_at w0
	expect D20 "no node has crashed" not grep -aE -m1 '^(panic|fatal error)' "$net"/*/log
}

# readers-across-a-handover stops an archive, a monitor, a resolver and a witness. They return hundreds of statements later, and are killed as they catch up.
readers-across-a-handover() {
	local n last
	network --interval 100ms && url[archive]=http://127.0.0.1:7481 && RANDOM=1 && touch counted
	readers() {
		"$halden" archive "${reading[@]}" $(servers r0 w1) --data archived --http 127.0.0.1:7481 >>archive.log 2>&1 &
		pid[archive]=$! && disown
		"$halden" monitor count. "${reading[@]}" $(servers r1 w2) --state monitored --follow >>monitor.log 2>&1 &
		pid[monitor]=$! && disown
		feed fed $(servers w0)
	}
	publish r0 count0 'replace count. 60 TXT "count-0-"' && readers && must 30 fed count-0- && sleep 3 && crash archive monitor resolver w9
	writer &
	for ((n = 1; ; n++)); do
		published "r$((n % 3))" "count$n" "replace count. 60 TXT \"count-$n-\"" && echo "count-$n-" >>counted
		[ ! -e enough ] || break
	done &
	n=$(tip r0) && must 200 past r0 $((n + 200)) && hand_over --remove witness-8
	n=$(tip r0) && must 200 past r0 $((n + 200)) && touch enough && wait %% && kill %%
	for _ in 1 2 3 4; do readers && start w9 && sleep "0.$((2 + RANDOM % 8))" && crash archive monitor resolver w9; done
	readers && start w9 && account r0 && last=$(tip r0)
	for n in archive w9; do expect "B23 D420" "$n catches up" within 120 past "$n" "$last"; done
	expect "B20 D420" "the archive has the replicas' $last statements and payloads" test "$(log_of archive "$last")" = "$(log_of r0 "$last")"
	expect "B20 D420" "and they verify from the first roster" test "$(copies archive 'TXT "count-')" = "$(copies r0 'TXT "count-')"
	expect "B20 D12" "the resolver has the last change" within 60 fed "$(tail -1 counted)"
	expect "B27" "so has the witness" has w9 count. "$(tail -1 counted)"
	reported() { [ -z "$(comm -23 <(sort counted) <(grep -o 'count-[0-9]*-' monitor.log | sort -u))" ]; }
	expect B20 "the monitor reports each of $(wc -l <counted) changes" within 60 reported
	expect D20 "nothing has crashed" not grep -aE -m1 '^(panic|fatal error)' "$net"/*/log archive.log monitor.log resolver.log
}

# long-false-ixfr has Knot use a serial twice, so that its next IXFR, of 80,000 records, lacks one change.
long-false-ixfr() {
	local secret node serial
	secret=$(openssl rand -base64 32) && (umask 077 && echo "hmac-sha256:halden:$secret" >tsig.key) && RANDOM=1
	version() { zone "$1" "s$1" "x$2" 40000 >root.zone; }
	printf '%s\n' server: '  listen: 127.0.0.1@5353' "  rundir: $out" '  udp-workers: 1' '  tcp-workers: 4' '  tcp-io-timeout: 0' log: '  - target: stderr' '    any: info' \
		database: "  storage: $out/knot" key: '  - id: halden' '    algorithm: hmac-sha256' "    secret: $secret" acl: '  - id: replicas' '    key: halden' '    action: transfer' remote: >knot.conf
	for node in 0 1 2; do printf '%s\n' "  - id: r$node" "    address: 127.0.0.1@536$node" '    key: halden'; done >>knot.conf
	printf '%s\n' zone: '  - domain: .' "    file: $out/root.zone" '    notify: [r0, r1, r2]' '    acl: replicas' '    zonefile-sync: -1' '    zonefile-load: difference' >>knot.conf
	restart_knot() {
		[ -z "${pid[knot]:-}" ] || crash knot
		rm -rf knot knot.pid knot.sock && mkdir knot
		/usr/sbin/knotd -c knot.conf >>knot.log 2>&1 &
		pid[knot]=$! && disown
		must 60 eval 'dig @127.0.0.1 -p 5353 +time=1 +tries=1 +short . SOA | grep -q "^a\. "'
	}
	version 1 1 && restart_knot && network --zone "$out/root.zone" --witnesses 2
	for node in "${replicas[@]}"; do
		printf '[primary]\naddress = "127.0.0.1:5353"\nzone = "."\ntsig_key = "%s"\nnotify = "127.0.0.1:536%s"\n' "$out/tsig.key" "${node#r}" >>"$(config "$node")"
		crash "$node" && start "$node" && must 30 all_vote
	done
	for serial in {2..6}; do
		must 60 all_vote && elect "${replicas[@]}" && sleep 3
		version $((serial - 1)) "$serial" && restart_knot && version "$serial" "$serial" && /usr/sbin/knotc -b -c knot.conf zone-reload . >>tools.log
		((serial % 2 == 0)) || { sleep "0.$((RANDOM % 10))" && crash "$leader" && start "$leader"; }
		expect "B23 D44" "version $serial is published" within 120 has w0 n1. "s$serial\."
		expect "B20 D44" "and is the primary's" within 20 is_zone root.zone
	done
	grep -q 'IXFR, outgoing.*finished' knot.log || give_up "Knot sent no IXFR"
	timeout 120 "$halden" follow "${reading[@]}" $(servers w0) --from 1 --count "$(tip w0)" --json --max-age 1h >statements
	expect D44 "the log has no zone but those six" test "$(jq -r .snapshot statements | uniq | wc -l)" = 6
}
