# Handovers, new keys and new replicas.

# propose NODE proposes a roster without the last witness, and sets $id. With a replica away that need not be confirmed.
propose() {
	"$halden" roster next "$net/roster" --remove "${LEAVES:-witness-9}" >roster.next 2>>tools.log || give_up "roster next"
	"$halden" roster propose roster.next "${writing[@]}" --server "${url[$1]}" --timeout 10s >>tools.log 2>&1 || must 10 proposed "$1"
	id=$(openssl dgst -sha256 -binary roster.next | base64)
}
proposed() { is 200 ask "$1" /handover/roster; }
approve() {
	local node
	for node in "${@:2}"; do
		"$halden" roster approve "$id" --config "$(config "$node")" --server "${url[$1]}" >>tools.log 2>&1 ||
			tail -1 tools.log | grep -q 'in effect, but not yet safe' || give_up "roster approve"
	done
}
handed_over() { [ "$(field "$1" generation)" = 2 ]; }

consent() {
	network
	propose r0 && approve r1 w{0..5} w0 w1
	expect D16 "six approvals of ten, some given twice, hand nothing over" not within 8 handed_over r0
	crash r0 r1 r2 && start r0 r1 r2 && moves r0 && approve r2 w6
	expect "D16 B29" "the seventh does, though all replicas were killed in between" within 60 handed_over r0
	expect D16 "and the log goes on for a client with the first roster" eval 'moves r0 && exits 0 "$halden" lookup x. "${reading[@]}" --server "${url[r0]}"'
}

replace-replica() {
	network && elect "${replicas[@]}"
	local old=$leader address
	writer &
	address=$(sed -n 's/^listen = "\(.*\)"/\1/p' "$(config "$old")")
	mkdir "$(home r3)" && url[r3]=http://127.9.0.2:19001
	sed "s|authority-${old#r}|authority-3|; /^listen\|^advertise/s|= .*|= \"127.0.0.1:19000\"|; s|^http = .*|http = \"127.9.0.2:19001\"|; s|^\(authorities = .*\)]|\1, \"127.0.0.1:19000\"]|" "$(config "$old")" >"$(config r3)"
	"$halden" replica add 127.0.0.1:19000 "${writing[@]}" $(servers "$old") >>tools.log 2>&1 && start r3
	expect D33 "a new replica comes to vote" within 40 eval '[ "$(get "$old" /status | jq "[.replicas[] | select(.voter)] | length")" = 4 ]'
	expect D33 "the leader can be removed" exits 0 "$halden" replica remove "$address" "${writing[@]}" $(servers r3)
	sleep 3 && crash "$old" "${others[0]}"
	expect D33 "the log goes on with the newcomer and one other" moves r3
	kill %% && moves r3 && moves r3
	account r3
}

# move-in-a-running-log is broken while F2480 is open: the witness sits out for about 35 s.
move-in-a-running-log() {
	network && crash w1 && record w1 export record || give_up "see tools.log"
	moves r0 && moves r0 && moves r0 || give_up "the log does not go on"
	rm -rf "$(home w1)/data" && record w1 import record && start w1 || give_up "see tools.log"
	local n
	n=$(tip r0)
	has_signed() { (($(field w1 highest_signed) > n)); } 2>/dev/null
	expect D50 "a witness that has moved in a running log signs at once" within 10 has_signed
	expect D50 "or else within 45 s of its start" within 35 has_signed
}

new-keys() {
	network
	local node
	pause w{7..9} && moves r0 10 # so the log waits for w1. A move in a running log costs a sit-out: see move-in-a-running-log
	crash w1 && "$halden" witness export record --config "$(config w1)" >>tools.log 2>&1 && rm -rf "$(home w1)/data" &&
		"$halden" witness import record --config "$(config w1)" >>tools.log 2>&1
	start w1
	expect D50 "a witness that has moved while the log waited for it signs at once" moves r0 10
	expect D50 "and does not sit out" not sits_out w1
	resume w{7..9}
	"$halden" keygen next --config "$(config r0)" >authority.line 2>>tools.log && "$halden" keygen next --config "$(config w0)" >witness.line 2>>tools.log || give_up keygen
	for node in r0 r1 r2 w0; do crash $node && start $node && must 30 all_vote; done
	"$halden" roster next "$net/roster" authority.line witness.line >roster.next 2>>tools.log &&
		"$halden" roster propose roster.next "${writing[@]}" $(servers r0) >>tools.log 2>&1 || give_up "roster propose"
	id=$(openssl dgst -sha256 -binary roster.next | base64) && approve r0 w{0..6}
	expect "D34 D50" "the authority and a witness get new keys in a handover" within 60 handed_over r0
	"$halden" roster fetch "${reading[@]}" $(servers r0) >"$net/roster.now" 2>>tools.log
	moves r0 && mv "$net/authority.key.next" "$net/authority.key" && mv "$(home w0)/witness.key.next" "$(home w0)/witness.key"
	crash r0 r1 w0 && wipe r2 && start r0 r1 r2 w0 && pause w{7..9}
	expect "D34 D50" "the log goes on with the old keys destroyed, and with that witness needed" moves r2 40
}

# hand_over FILE… has a roster with these lines take office.
hand_over() {
	"$halden" roster next "$net/roster" "$@" >roster.next 2>>tools.log && exits 0 "$halden" roster propose roster.next "${writing[@]}" $(servers r0) || give_up "roster propose"
	id=$(openssl dgst -sha256 -binary roster.next | base64) && approve r0 w{0..6}
	must 60 handed_over r0
}
# next_key [FLAG…] gives the authority a new key.
next_key() {
	local node
	"$halden" keygen next --config "$(config r0)" "$@" >authority.line 2>>tools.log || give_up keygen
	for node in "${replicas[@]}"; do crash "$node" && start "$node" && must 30 all_vote; done
	hand_over authority.line
}

# thief HOW puts one in a replica's place, after the key has been changed. It has the retired key, and an empty disk or one from before the change.
thief() {
	network && save r2 && mkdir stolen && cp -p "$net/authority.key" stolen && next_key && moves r0
	$1 r2 && sed -i "s|^key = .*|key = \"$out/stolen/authority.key\"|" "$(config r2)" && start r2
	elect r0 r1 && sleep 3
	local old=$leader
	expect D17 "no change is confirmed by way of a replica with the retired key" not within 15 is 2 post r2 stolen 'add stolen. 60 TXT "mark-stolen"'
	expect D17 "the leader is not in touch with it" not all_vote
	pause "$old" && sleep 6 && post r2 stolen 'add stolen. 60 TXT "mark-stolen"' >/dev/null
	expect D17 "it does not lead when the leader is gone" not find_leader r2
	expect "D17 D300" "the third does, and is not in touch with it either" eval 'within 10 find_leader "${others[@]}" && [ $leader != r2 ] && voters $leader 1'
	resume "$old"
	expect "B23 D17" "the log goes on, without its change" eval 'moves r0 && moves r0 && [ "$(copies r0 mark-stolen)" = 0 ]'
}
retired-key() { thief wipe; }
retired-key-and-disk() { thief roll_back; }

agent() {
	network
	ssh-keygen -q -t ed25519 -N '' -f agent.key || give_up "no ssh-keygen"
	ssh-agent -D -a "$out/agent" >agent.log 2>&1 &
	pid[agent]=$! && disown
	SSH_AUTH_SOCK=$out/agent must 5 ssh-add -q agent.key 2>/dev/null
	next_key --ssh-agent "$out/agent"
	expect D34 "the log goes on with its key in an ssh-agent" published r0 first 'add first. 60 TXT "x"'
	pause agent && sleep 3
	expect D34 "it waits while the agent is paused" not moves r0 5
	resume agent
	expect "B23 D34" "and resumes by itself" published r0 second 'add second. 60 TXT "x"'
}

stale-roster() {
	network && cut_off w9 && hand_over --remove witness-8 && moves r0
	in_office() { "$halden" roster fetch "${reading[@]}" $(servers w9 r0 r1) 2>>tools.log | cmp -s - roster.next; }
	expect "B22 D78" "roster fetch gives the roster in office, though its first server was cut off just before the handover" in_office
	sleep 12
	expect "B22 D78" "and so it does 12 s later" in_office
}
