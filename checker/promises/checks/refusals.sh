# What a sender was told stays true: refusals, receipts that promise nothing, and copies that say when they were sent.

# post_as_of NODE KEY CHANGE TIME sends a copy that says when it was sent.
post_as_of() { ask "$1" /changes -H "$(bearer)" -H "Idempotency-Key: $2" -H "Halden-Sent: $4" --data-binary "$3"; }

# refused FAULT has a change refused, and its obstacle removed. After the fault, copies from before the refusal arrive at each replica.
refused() {
	network
	local sent change='add x. 60 CNAME mark-refused.' node i
	publish r0 obstacle 'add x. 60 TXT "here"' && save "${replicas[@]}" && must 20 all_vote && sent=$(now_ms)
	must 30 is 422 post_as_of r0 doomed "$change" "$sent"
	publish r0 cleared 'remove x.'
	$1
	expect B23 "the log goes on" moves r0 90
	for i in 1 2 3; do for node in "${replicas[@]}"; do post_as_of "$node" doomed "$change" "$sent" >>copies & done; sleep 3; done
	must 20 eval '[ "$(wc -l <copies)" = 9 ]'
	echo "        $(cut -c1-3 copies | sort | uniq -c | xargs)"
	expect "D26 D86" "no copy from before the refusal is confirmed" not grep -q ^2 copies
	expect "D26 D86" "or published" eval 'moves w0 && moves w0 && [ "$(copies w0 mark-refused)" = 0 ]'
	expect "B23 D87" "under a new key the same edit is taken" published r1 anew "$change"
}
an_outage() { pause w{6..9} && sleep 70 && elect "${replicas[@]}" && crash "$leader" && start "$leader" && resume w{6..9}; }
old_disks() { roll_back "${replicas[@]}" && start "${replicas[@]}"; }
lost_disks() { wipe "${replicas[@]}" && FLAGS=--rebuild start "${replicas[@]}"; }
other_refusals() {
	local part header
	header=$(bearer)
	for part in $(seq 10); do
		seq -f "next
url = ${url[r0]}/changes
header = \"$header\"
header = \"Idempotency-Key: wrong-$part-%g\"
data-binary = \"remove . SOA\"
write-out = \"%%{http_code}\\n\"
output = /dev/null" 500 | tail -n +2 | curl -s -Z --parallel-immediate --parallel-max 100 -K - >"wrong.$part" 2>/dev/null &
	done
	must 90 eval '[ "$(cat wrong.* | wc -l)" = 5000 ]'
	(($(cat wrong.* | grep -c 422) > 4096)) || give_up "only $(cat wrong.* | grep -c 422) were refused"
	elect "${replicas[@]}" && crash "$leader" && start "$leader"
}
refusal-and-an-outage() { refused an_outage; }
refusal-and-old-disks() { refused old_disks; }
refusal-and-lost-disks() { refused lost_disks; }
refusal-among-thousands() { refused other_refusals; }

# A wrong change is sent throughout an outage of 70 s, at whose end its sender must be told.
refusal-in-an-outage() {
	network && pause w{6..9} && sleep 2
	local end=$((SECONDS + 70))
	while ((SECONDS < end)); do post r1 wrong 'remove . SOA' >>meanwhile; sleep 1; done
	expect "D79 D87" "it is not confirmed meanwhile" not grep -q ^2 meanwhile
	resume w{6..9} && moves r1
	expect "B23 D87" "it gets its 422 within 15 s of the log going on" within 15 is 422 post r1 wrong 'remove . SOA'
}

# lost-receipt loses a waiting change with the replicas' disks, and lets another take its key.
lost-receipt() {
	network && pause w{6..9} && sleep 12 # the window of pending statements fills, so that no witness learns of the change
	local answer sum
	answer=$(ask r0 /changes -H "$(bearer)" -H 'Idempotency-Key: shared' --data-binary 'add first. 60 TXT "mark-first"')
	[[ $answer =~ ^503.*sum=([0-9a-f]{32}) ]] && sum=${BASH_REMATCH[1]} || give_up "it is not queued: $answer"
	lost_disks && resume w{6..9} && moves r0 90 || give_up "the rebuild"
	published r1 shared 'add second. 60 TXT "mark-second"' || give_up "the first change was not lost"
	expect "D27 D88" "the receipt of the lost one is 404, and not the other's number" within 10 is 404 ask r2 "/changes/shared?wait=1&sum=$sum" -H "$(bearer)"
	expect "D23 D88" "and sent again, it gets 409" within 10 is 409 post r2 shared 'add first. 60 TXT "mark-first"'
	expect "D3 D88" "it is not published" test "$(copies r2 mark-first)" = 0
	expect D86 "a copy that was sent eleven minutes ago gets 503" is 503 post_as_of r0 stale 'add stale. 60 TXT "mark-stale"' $(($(now_ms) - 660000))
	expect D86 "and comes to nothing" eval 'moves r0 && [ "$(copies r0 mark-stale)" = 0 ]'
}

# unheard-holders lets nothing from the witnesses reach the replicas, at twelve moments of a round.
unheard-holders() {
	network
	local ports node best head
	ports=$(for node in "${replicas[@]}"; do address "$node" | cut -d: -f2; done | paste -sd,)
	for round in $(seq 12); do
		moves r0 30 || give_up "the log does not go on"
		# A certificate's holders have it once its pieces are in: so the cut follows the first few packets of a round.
		sleep 0.5
		nft -f - <<<"table inet cut { chain in { type filter hook input priority 0; udp dport { $ports } udp sport != { $ports } quota over $((round * 450)) bytes drop; }; }" || give_up "no nft"
		sleep 2 && best=$(for node in w{0..9}; do tip $node; done | sort -n | tail -1)
		((round % 3)) || { elect "${replicas[@]}" && crash "$leader" && start "$leader"; }
		sleep 3
		for node in "${replicas[@]}"; do
			head=$(tip "$node")
			((head == 0 || head >= best)) || echo "behind $node $head of $best" >>wrong
			echo "statement $(WAIT=3 ask "$node" "/statement/$best")" >>wrong
			((head > 0)) || echo "$round" >>silent
		done
		heal
	done
	expect "B22 D81" "no replica gives a head that a witness had passed 3 s before" never '^behind'
	expect "B9 B22 D81" "or denies its statement" never '^statement 404'
	echo "        (a replica gave no head in $(sort -u silent 2>/dev/null | wc -l) rounds of 12)"
}

# stopped-roster asks for the roster in an outage in which the leader has changed, so that no replica gives a head.
stopped-roster() {
	network && hand_over --remove witness-9 && moves r0 && crash w{4..8} && sleep 2
	elect "${replicas[@]}" && crash "$leader" && must 30 find_leader "${others[@]}" && sleep 3
	local node
	for node in "${others[@]}"; do
		expect "D78 D89" "roster fetch --stopped gives the roster in office at $node" eval '"$halden" roster fetch "${reading[@]}" $(servers $node) --stopped 2>>tools.log | cmp -s - roster.next'
		expect "B9 D89" "and it serves the log by number" is 200 ask "$node" /certificate/3
	done
}

restart-in-an-outage() {
	network && publish r0 first 'add first. 60 TXT "x"' && moves r0 && crash w{4..9} && sleep 3
	local node last
	last=$(field r0 head) && crash "${replicas[@]}" && start "${replicas[@]}"
	for node in "${replicas[@]}"; do
		expect "B9 D399" "$node serves the log by number" within 15 is 200 ask "$node" /certificate/3
		expect "D55 D81 D399" "it gives no head, and denies nothing" eval 'is 503 ask $node /checkpoint && is 503 ask $node /certificate/$((last + 50))'
	done
	start w{4..9}
	expect B23 "the log goes on when the witnesses are back" moves r0
}
