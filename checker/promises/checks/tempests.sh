# Faults that are drawn at random and overlap, so that several replicas lead at once. Clients give orders all the while.
# In the environment, SEED draws other faults, and SPAN is their time in seconds. The file "struck" says what was done when.

port_of() { sed -n 's/^listen = ".*:\(.*\)"/\1/p' "$(config "$1")"; }
# draw COUNT NODE… sets $drawn to so many of those. No subshell may draw, or the seed would not count.
draw() {
	local rest=("${@:2}") i
	drawn=()
	while ((${#drawn[@]} < $1 && ${#rest[@]} > 0)); do
		i=$((RANDOM % ${#rest[@]})) && drawn+=("${rest[i]}") && rest=("${rest[@]:0:i}" "${rest[@]:i+1}")
	done
}
# sever FROM>TO… drops those packets, in place of what was dropped before.
sever() {
	local pair rules=''
	for pair; do rules+="udp sport ${ports[${pair%>*}]} udp dport ${ports[${pair#*>}]} drop; "; done
	nft -f - <<<"table inet cut; delete table inet cut; table inet cut { chain in { type filter hook input priority 0; $rules }; }" || give_up "no nft"
}
apart() { local node; for node in "${@:2}"; do cuts+=("$1>$node" "$node>$1"); done; }
running() { local node; for node; do [[ -z ${pid[$node]:-} || -n ${asleep[$node]:-} ]] || echo "$node"; done; }
chief() { WAIT=1 find_leader $(running "${replicas[@]}") || leader=r$((RANDOM % 3)); }
sound() { [[ $(WAIT=1 get "$1" /status) == *'"head"'* ]] && ! sits_out "$1"; }

# strike does one thing, and leaves in $did what. What it cuts stays so until the next cut.
strike() {
	local node other how
	case $((RANDOM % 16)) in
	0 | 1 | 2) # no replica hears another, and each misses up to three witnesses of its own
		cuts=() && apart r0 r1 r2 && apart r1 r2
		for node in "${replicas[@]}"; do draw $((RANDOM % 4)) "${witnesses[@]}" && apart "$node" "${drawn[@]}"; done
		sever "${cuts[@]}" && did="cut ${cuts[*]}" ;;
	3) chief && cuts=() && apart "$leader" $(printf '%s\n' "${replicas[@]}" | grep -v "$leader") && sever "${cuts[@]}" && did="cut ${cuts[*]}" ;;
	4) # the leader keeps its standbys, or one of them, and too few witnesses
		chief && cuts=() && draw $((4 + RANDOM % 6)) "${witnesses[@]}" && apart "$leader" "${drawn[@]}" "r$((RANDOM % 3))" && sever "${cuts[@]}" && did="cut ${cuts[*]}" ;;
	5) # paths that work one way
		cuts=()
		for node in "${replicas[@]}"; do for other in "${replicas[@]}"; do ((RANDOM % 2)) || cuts+=("$node>$other"); done; done
		chief && draw $((RANDOM % 9)) "${witnesses[@]}" && cuts+=("${drawn[@]/%/>$leader}") && sever "${cuts[@]}" && did="cut ${cuts[*]}" ;;
	6 | 7) sever && revive && did=calm ;;
	8 | 9) chief && did="pause $leader" && [ -n "${pid[$leader]:-}" ] && pause "$leader" && asleep[$leader]=1 ;;
	10 | 11 | 12)
		draw 1 crash wipe roll_back roll_back && how=$drawn && draw $((1 + RANDOM % 3)) $(running "${replicas[@]}") && did="$how ${drawn[*]}"
		$how "${drawn[@]}" && { ((RANDOM % 3 == 0)) || { start "${drawn[@]}" && did+=", started"; }; } ;;
	13) draw 1 $(running "${replicas[@]}") && did="save ${drawn[*]}" && save "${drawn[@]}" && revive ;;
	*) # at most three have forgotten at once, so that those who remember are a threshold
		for node in "${!forgot[@]}"; do ((SECONDS < forgot[$node] + 5)) || ! sound "$node" || unset "forgot[$node]"; done
		draw 1 wipe wipe roll_back roll_back_in_one_boot crash && how=$drawn
		draw $((spare - ${#forgot[@]})) "${witnesses[@]:1}" && did="$how ${drawn[*]}"
		$how "${drawn[@]}" && start "${drawn[@]}"
		for node in "${drawn[@]}"; do [ "$how" = crash ] || forgot[$node]=$SECONDS; done
		chief && [ -n "${pid[$leader]:-}" ] && ((RANDOM % 2)) && crash "$leader" && unset "asleep[$leader]" && start "$leader" && did+=", restart $leader" ;;
	esac
}
revive() {
	local node
	for node in "${replicas[@]}"; do if [ -n "${pid[$node]:-}" ]; then resume "$node"; else start "$node"; fi; done
	asleep=()
}

anyone() { echo "r$((RANDOM % 3))"; }
# insist COMMAND ARGUMENT… tries at one replica after another until that succeeds, or the run is ending.
insist() { until "$1" "$(anyone)" "${@:2}"; do [ ! -e ending ] || exit; sleep 0.2; done; }
try() { is "$2" post "$1" "${@:3}"; }

# give_tokens adds tokens and revokes two in three. A name enters "added" or "ended" only once that was confirmed.
give_tokens() {
	local i name
	for ((i = 0; ; i++)); do
		name=t$1-$i && openssl rand -hex 24 >"$name.secret" && insist regrant "$name"
		if ((i % 3)); then insist order "/tokens/$name" -X DELETE && echo "$name" >>ended; else echo "$name" >>added; fi
		sleep 0.3
	done
}
# try_tokens NODE uses the newest of both kinds, and holds the list against all.
try_tokens() {
	local i added ended all name
	for ((i = 0; ; i++)); do
		mapfile -t added <added && mapfile -t ended <ended
		((${#ended[@]} == 0)) || echo "$(date +%T.%3N) revoked $1 ${ended[-1]} $(WAIT=4 post "$1" "e$1-$i" 'replace stolen. 60 TXT "mark-stolen"' "${ended[-1]}.secret")" >>wrong &
		((${#added[@]} == 0)) || echo "$(date +%T.%3N) good $1 ${added[-1]} $(WAIT=4 post "$1" "a$1-$i" 'replace good. 60 TXT "x"' "${added[-1]}.secret")" >>wrong &
		if all=$(tokens "$1"); then
			for name in "${added[@]}"; do [[ $all == *"\"$name\""* ]] || echo "$(date +%T.%3N) lost $1 $name"; done
			for name in "${ended[@]}"; do [[ $all != *"\"$name\""* ]] || echo "$(date +%T.%3N) listed $1 $name"; done
			echo "list $1"
		fi >>wrong &
		sleep 0.4
	done
}
# undo_refusals has a change refused, takes the reason away, and sends late copies of it to every replica.
undo_refusals() {
	local i node sent
	copy() { ask "$1" /changes -H "$(bearer)" -H "Idempotency-Key: refused$i" -H "Halden-Sent: $sent" --data-binary "add x$i. 60 CNAME mark-refused."; }
	refused() { sent=$(now_ms) && is 422 copy "$1"; }
	for ((i = 0; ; i++)); do
		insist try 200 "obstacle$i" "add x$i. 60 TXT here" && insist refused && insist try 200 "clear$i" "remove x$i."
		(for _ in {1..6}; do for node in "${replicas[@]}"; do echo "$(date +%T.%3N) refused $node $(copy "$node")" >>wrong & done; sleep 3; done) &
	done
}
# change_rosters withdraws a roster that lacks one approval, gives it that, and then hands over to another. It does all that twice.
change_rosters() {
	local round node needed
	says() { "$halden" "${@:2}" "${writing[@]}" $(servers "$1") --timeout 8s >>rosters.log 2>&1; }
	approves() { timeout 15 "$halden" roster approve "$id" --config "$(config "$2")" $(servers "$1") >>rosters.log 2>&1; }
	fetches() { timeout 10 "$halden" roster fetch --stopped "${reading[@]}" $(servers "$1") >roster.now 2>>rosters.log && [ "$(field "$1" generation)" = $round ] && cmp -s roster.now "${2:-$net/roster}"; }
	offer() {
		local senders=()
		"$halden" roster next roster.now --remove "witness-$1" >"roster.$1" 2>>rosters.log && id=$(openssl dgst -sha256 -binary "roster.$1" | base64)
		insist says roster propose "roster.$1"
		for node in "${witnesses[@]:0:$2}"; do insist approves "$node" & senders+=($!); done
		wait "${senders[@]}"
	}
	cp "$net/roster" roster.now
	for round in 2 3; do
		needed=$(awk '$1 == "threshold" { print $2 }' roster.now)
		offer "$round" $((needed - 1)) && insist says roster withdraw && echo "$id" >>withdrawn
		for node in "${replicas[@]}"; do approves "$node" w9 && echo "$(date +%T.%3N) approved $node" >>wrong; done
		offer $((15 - round)) "$needed" && insist fetches "roster.$((15 - round))" && echo "$id" >>handovers
	done
}
# change_replicas takes one off the list and puts it back, while it runs on.
change_replicas() {
	says() { "$halden" "${@:2}" "${writing[@]}" $(servers "$1") --timeout 8s >>replicas.log 2>&1; }
	until [ -e ending ]; do
		insist says replica remove "$(address r2)" && echo removed >>listings && sleep 12
		until says "$(anyone)" replica add "$(address r2)"; do sleep 0.2; done
		sleep 6
	done
}

# send_bundles sends 400 changes a second, each to two replicas, and notes the answers for account.
send_bundles() {
	local i delay
	for ((i = 0; ; i++)); do
		[ ! -e ending ] || return
		for delay in 0 $((1 + RANDOM % 7)); do
			{ sleep "$delay" && jq -nc --arg b "b${i}x" 'range(200) | {key: "\($b)\(.)", edits: "replace b\(.). 60 TXT mark-\($b)\(.)-"}'; } >"bundle$i.$delay" &&
				curl -fsN -m 15 -H "$(bearer)" --data-binary "@bundle$i.$delay" "${url[$(anyone)]}/bundle" |
				jq -r --unbuffered 'select(.status != 429) | "mark-\(.key)- \(.status) \(tojson)"' >>sent 2>/dev/null &
		done
		sleep 0.5
	done
}

# storm SEED [CLIENT] has 14 witnesses, of whom 10 must sign.
storm() {
	local -A ports asleep=() forgot=()
	local witnesses=(w{0..13}) spare=3 node end did cuts clients=()
	[ "${2:-}" != change_rosters ] || witnesses=(w{0..11})
	watched --witnesses 14 --interval "${INTERVAL:-500ms}" && audit w3 && touch added ended wrong && save "${replicas[@]}" "${witnesses[@]}"
	for node in "${!url[@]}"; do ports[$node]=$(port_of "$node"); done
	for node in a b; do give_tokens $node & clients+=($!); done
	for node in "${replicas[@]}"; do try_tokens "$node" & load+=($!); done
	undo_refusals &
	clients+=($!)
	[ -z "${2:-}" ] || { $2 & }
	RANDOM=${SEED:-$1} end=$((SECONDS + ${SPAN:-150}))
	while ((SECONDS < end)); do
		((RANDOM % 3)) || { revive && echo "$(date +%T.%3N) revive" >>struck; }
		did=nothing && strike
		echo "$(date +%T.%3N) $did" >>struck && sleep "$((RANDOM % 4)).$((RANDOM % 10))"
	done
	sever && revive && echo "$(date +%T.%3N) the end" >>struck
	expect B23 "the log goes on" moves w0 30
	[ "${2:-}" != change_rosters ] || expect "B23 D127" "both rosters that were approved take office, and neither that was withdrawn" within 120 eval '[ "$(wc -l <handovers)" = 2 ]' 2>/dev/null
	touch ending && kill "${clients[@]}"
	expect "B23 D33" "all three replicas follow one leader" within 60 all_vote
	reviewed r0
	expect "B29 D35" "none of $(wc -l <ended) revoked tokens is ever taken" never ' revoked [^ ]+ [^ ]+ 2'
	expect "B29 D26" "none of $(wc -l <added) others is ever refused" never ' good [^ ]+ [^ ]+ 4([01].|2[0-8])'
	expect "B25 B29" "each of $(grep -c ^list wrong) lists has all that were added, and none that was revoked" never ' (lost|listed) '
	expect "D86 D130" "none of $(grep -c ' refused ' wrong) late copies undoes a refusal" eval 'never " refused [^ ]+ 2" && [ "$(copies w0 mark-refused)" = 0 ]'
	expect D127 "no withdrawn roster takes an approval" never ' approved '
	expect "D11 D84" "no witness has evidence" eval '! for node in "${witnesses[@]}"; do evidence_at $node && break; done'
	expect D20 "no node has crashed" not grep -aE -m1 '^(panic|fatal error)' "$net"/*/log
	(($(wc -l <ended) >= 5)) || give_up "too few orders were confirmed to show anything"
}
tempest() { storm 1; }
tempest-and-handovers() { storm 2 change_rosters; }
tempest-and-bundles() { storm 4 send_bundles; }
tempest-and-removals() { storm 3 change_replicas; }
