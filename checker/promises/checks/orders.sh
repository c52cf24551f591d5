# The operator's orders: tokens, rosters and replicas. One that is confirmed has been done, and stays done.

newcomer=127.0.0.1:9 # a replica that never starts
member() { get "$leader" /status | jq -e --arg a $newcomer 'any(.replicas[]; .address == $a)' >/dev/null; }
# tell NODE COMMAND… gives an order, and succeeds if it is confirmed.
tell() { "$halden" "${@:2}" "${writing[@]}" $(servers "$1") --timeout "${WITHIN:-5s}" 2>&1 | sed 's/^/        /'; }
# A replica that says that there is no such token has confirmed that it is gone, and is held to that.
revoked_again() { is '2|404' decree "$1" "/tokens/$2" -X DELETE; }

revoked-token() {
	network
	local first second third revoked
	for how in wipe roll_back; do
		must 60 all_vote && elect "${replicas[@]}" && first=$leader second=${others[0]} third=${others[1]}
		token "$first" add "thief-${how/_}" && sleep 1 && save "$first" && must 20 all_vote
		crash "$third" && elect "$first" "$second"
		revoke "$first" "thief-${how/_}" && revoked=$confirmed && grant "$first" "kept-${how/_}"
		expect D35 "$how: a revocation takes effect while a replica is away" is 401 post "$second" "early-$how" 'add stolen. 60 TXT "early"' "thief-${how/_}.secret"
		if ! $revoked || ! $confirmed; then # the operator repeats both, and the fault comes the moment that they are confirmed
			start "$third"
			expect B29 "$how: both orders are confirmed once the replica is back" within 30 eval 'revoked_again "$first" "thief-${how/_}" && regrant "$first" "kept-${how/_}"'
			crash "$third"
		fi
		pause "$second" && $how "$first" && start "$first" "$third"
		within 15 is 20 post "$first" "stolen-$how" "add stolen. 60 TXT \"$how\"" "thief-${how/_}.secret"
		resume "$second" && must 60 all_vote && moves "$first"
		expect "B29 D35" "$how of one replica, while another is silent: a revoked token changes nothing" not has "$first" stolen. "$how"
		expect "B29 D35" "$how: with all three back, it is still revoked" is 401 post "$second" "again-$how" 'add stolen. 60 TXT "again"' "thief-${how/_}.secret"
		expect B29 "$how: a token that was added is still there" is 20 post "$second" "kept-$how" 'add kept. 60 TXT "x"' "kept-${how/_}.token"
	done
}

withdrawn-roster() {
	network && elect "${replicas[@]}"
	local first=$leader second=${others[0]} third=${others[1]}
	propose "$first" && approve "$first" w{0..5} && sleep 1 && save "$first" && must 20 all_vote
	crash "$third" && elect "$first" "$second"
	withdraw() { exits 0 "$halden" roster withdraw "${writing[@]}" --server "${url[$first]}" --timeout "$1"; }
	if ! withdraw 10s; then
		start "$third"
		expect B29 "the withdrawal is confirmed once the replica is back" withdraw 30s
		crash "$third"
	fi
	pause "$second" && roll_back "$first" && start "$first" "$third" && moves "$first"
	resume "$second" && must 60 all_vote
	expect B29 "a proposal that was withdrawn stays so, after one replica is rolled back while another is silent" within 10 is 404 ask "$second" /handover/roster
}

# stale-orders gives the operator's orders to a replica that is cut off. It may fail them, but must not confirm what is not done.
stale-orders() {
	network && elect "${replicas[@]}"
	local stale=${others[0]} withdrawn=false
	token "$leader" add lapsed && sleep 1 && cut_off "$stale" && sleep 3
	revoke "$leader" lapsed && cp -p lapsed.secret lapsed.token
	if tell "$stale" token add lapsed; then expect "B22 B29" "a token that is said to be added works" is 20 post "$leader" k 'add x. 60 TXT "x"' lapsed.secret; fi
	tell "$leader" replica add $newcomer >>tools.log; must 10 member
	if is 2 decree "$stale" /replicas/$newcomer -X DELETE; then expect "B22 B29" "a replica that is said to be removed is off the list" not member; fi
	tell "$leader" replica remove $newcomer >>tools.log
	propose "$leader" && approve "$leader" w{0..5}
	tell "$stale" roster withdraw && withdrawn=true
	heal && must 30 all_vote && sleep 2
	$withdrawn || WITHIN=30s expect B29 "a withdrawal that failed is confirmed when it is repeated after the cut" tell "$stale" roster withdraw
	expect "B22 B29" "a proposal that is said to be withdrawn is gone" not proposed "$leader"
	"$halden" roster approve "$id" --config "$(config w6)" $(servers "$leader") >>tools.log 2>&1
	expect "B22 B29" "and never takes office" not within 20 handed_over "$leader"
}

# late-revoke revokes a token at a replica that is catching up, and has not heard that the token got a new secret.
late-revoke() {
	network && elect "${replicas[@]}"
	local stale padding revoking answer
	padding=$(printf ' "%0250d"' {1..50})
	for round in control 1 2 3; do
		must 30 all_vote && token "$leader" add "partner$round" && sleep 0.5
		elect "${replicas[@]}" && stale=${others[0]}
		[ $round = control ] || cut_off "$stale"
		revoke "$leader" "partner$round"
		seq 60 | xargs -P 60 -I @ curl -s -o /dev/null -m 0.3 -H "$(bearer)" -H "Idempotency-Key: filler-$round-@" --data-binary "replace f@. 60 TXT $padding" "${url[$leader]}/changes"
		grant "$leader" "partner$round"
		decree "$stale" "/tokens/partner$round" -X DELETE >revoked &
		revoking=$! && sleep 0.2
		[ $round = control ] || heal
		wait $revoking
		grep -q ^2 revoked || expect B29 "$round: a revocation that got $(cut -c1-3 revoked) is confirmed when it is repeated" within 30 revoked_again "$stale" "partner$round"
		sleep 2
		answer=$(QUERY='?wait=1' post "$leader" "stolen$round" 'replace stolen. 60 TXT "x"' "partner$round.secret")
		expect "B22 B29 D35" "$round: once a revocation is confirmed, the token is refused (${answer:0:42})" is 401 echo "$answer"
	done
}

# stale-additions proposes a roster and adds a replica at one that is cut off, and still remembers both from before they were taken back.
stale-additions() {
	network && elect "${replicas[@]}"
	local stale=${others[0]}
	propose "$leader" && tell "$leader" replica add $newcomer >>tools.log
	must 10 member && sleep 1 && cut_off "$stale"
	tell "$leader" roster withdraw >>tools.log
	tell "$leader" replica remove $newcomer >>tools.log
	must 10 not proposed "$leader" && must 10 not member
	if tell "$stale" roster propose roster.next; then expect "B22 B29" "a roster that is said to be proposed is so" proposed "$leader"; fi
	if tell "$stale" replica add $newcomer; then expect "B22 B29" "a replica that is said to be added is listed" member; fi
	heal && must 30 all_vote
	WITHIN=30s expect B29 "after the cut the proposal is confirmed there, and stands" eval 'tell "$stale" roster propose roster.next && proposed "$leader"'
	WITHIN=30s expect B29 "and so is the new replica" eval 'tell "$stale" replica add $newcomer && member'
}
