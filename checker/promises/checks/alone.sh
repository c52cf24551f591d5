# What one consensus gives: a single replica is enough, no replica's disk is needed, and an order may be repeated.

# resumes SINCE succeeds if a witness has, within 5 s of that time, two more statements than now. One may have been under way.
resumes() {
	local n took
	n=$(tip w0) && ((n > 0)) && within 30 past w0 $((n + 1)) || return
	took=$(($(now_ms) - $1)) && echo "        after $took ms" && ((took <= 5000))
}
# watched FLAG… starts a network with the recorder, a writer and a thief whose token is revoked. reviewed NODE ends them, and checks all that they got.
watched() {
	network "$@" && token r0 add thief && give_orders r0
	"$REVIEW" record --dir "$net" --out record.jsonl --writes 4 &
	recorder=$! watched_since=$(now_ms)
	writer &
	load=($!)
	thieve "${replicas[@]}" &
	load+=($!)
}
reviewed() {
	kill "${load[@]}"
	struck_all_along() { jq -nc --argjson from "$watched_since" --argjson until "$(now_ms)" '{do: "cut", victims: $ARGS.positional, from_ms: $from, until_ms: $until}' --args "$@"; }
	{ struck_all_along "${replicas[@]}" && { [ ! -e struck ] || struck_all_along "${witnesses[@]}"; }; } >faults.jsonl
	orders_stand D82 "in the end" "$1"
	sleep 15 && kill $recorder && wait $recorder
	account "$1"
	"$REVIEW" check --roster "$net/roster" --record record.jsonl --faults faults.jsonl >review.txt 2>&1
	grep -q 'acknowledged changes$' review.txt || give_up "see review.txt"
	grep -aE '^[1-9][0-9]* violations map' review.txt | sed -E 's/^[^[]*.//; s/([0-9]+)[] ]/\1\n/g' | grep . >violations
	grep -a VIOLATION review.txt | sort -t: -k1,1 -u | cut -c1-250 | sed 's/^/        /'
	expect "B20 B21 B22 B24 B25 B28" "the record of $(wc -l <record.jsonl) requests has no loss or wrong answer" not grep -qvE '^(full certificates|later changes go on):' violations
	expect "D54 D77" "its full certificates are as promised" not grep -q '^full certificates:' violations
	[ -e struck ] || expect B23 "and no change was passed over" not grep -q '^later changes go on:' violations # in a storm, every try may meet a fault
}

last-replica() {
	watched
	local how left gone since round=0
	for how in crash pause wipe; do
		for left in leader standby; do
			must 60 all_vote && sleep 3 && elect "${replicas[@]}" && gone=("${others[@]}") round=$((round + 1))
			token "$leader" add "old$round" || give_up "token add"
			[ $left = leader ] || gone=("$leader" "${others[1]}") leader=${others[0]}
			since=$(now_ms) && $how "${gone[@]}"
			expect D300 "$how of all but a $left: the log goes on within 5 s" resumes "$since"
			PATIENCE=10 expect D300 "it confirms a change" published "$leader" "alone$round" 'replace alone. 60 TXT "x"'
			expect D300 "and a new token, and a revocation" eval 'token "$leader" add "new$round" && token "$leader" revoke "old$round"'
			[ -s "new$round.secret" ] && unlisted "$leader" "old$round" || exit 1
			# The others come back without it, so only the witnesses can tell them.
			crash "$leader"
			if [ $how = pause ]; then resume "${gone[@]}"; else start "${gone[@]}"; fi
			expect "B29 D300" "the two that were away never take the revoked token" not is 2 post "${gone[0]}" "old$round" 'replace stolen. 60 TXT "mark-stolen"' "old$round.secret"
			expect "B29 D300" "and know both orders" within 20 eval 'listed "${gone[0]}" "new$round" && unlisted "${gone[0]}" "old$round"'
			start "$leader"
		done
	done
	reviewed r0
}

simply-started() {
	watched
	local fates fate node since round=0 n sum
	for fates in 'wipe wipe wipe' 'roll_back roll_back roll_back' 'wipe roll_back wipe' 'roll_back_in_one_boot wipe crash'; do
		must 60 all_vote && round=$((round + 1)) && token r0 add "old$round" && save "${replicas[@]}" && sleep 4 && must 60 all_vote
		n=$(tip w0) && sum=$(log_of w0 "$n")
		token r1 add "new$round" && token r2 revoke "old$round" || give_up "the orders were not confirmed"
		crash "${replicas[@]}" && node=0
		for fate in $fates; do
			[ "$fate" = crash ] || forget r$node
			[[ $fate != roll_back* ]] || cp -a r$node.old "$(home r$node)/data"
			node=$((node + 1))
		done
		sleep 2 && since=$(now_ms) && start "${replicas[@]}"
		expect D301 "$fates: they publish within 5 s of their start" resumes "$since"
		for node in "${replicas[@]}"; do
			expect "B29 D301" "$node has the last two orders" within 10 eval 'listed $node "new$round" && unlisted $node "old$round"'
			expect "B8 D301" "and the same log" within 20 whole $node "$n" "$sum"
		done
	done
	reviewed r0
}

# repeated-orders gives each kind of order at every replica, and once more after the loss of all their disks.
repeated-orders() {
	network
	thrice() {
		local node
		for node in "${replicas[@]}"; do "$1" $node "${@:2}" || { echo "        $node: $(tail -1 tools.log)" && return 1; }; done
		wipe "${replicas[@]}" && start "${replicas[@]}" && must 30 all_vote && must 20 is 200 ask r0 /readyz && "$1" r0 "${@:2}"
	}
	says() { "$halden" "${@:2}" "${writing[@]}" $(servers "$1") --timeout 20s >>tools.log 2>&1; }
	approves() { "$halden" roster approve "$id" --config "$(config "$2")" $(servers "$1") >>tools.log 2>&1; }
	again() { expect D302 "$1 succeeds each time" thrice "${@:2}"; }
	openssl rand -hex 24 >partner.secret && "$halden" roster next "$net/roster" --remove witness-9 >roster.next 2>>tools.log || give_up "roster next"
	id=$(openssl dgst -sha256 -binary roster.next | base64)
	again "adding a token" regrant partner
	expect D302 "and it works" published r1 used 'add used. 60 TXT "x"' partner.secret
	again "revoking it" says token revoke partner
	expect D302 "and it is refused" is 401 post r1 late 'add late. 60 TXT "x"' partner.secret
	again "adding a replica" says replica add $newcomer
	again "removing it" says replica remove $newcomer
	again "proposing a roster" says roster propose roster.next
	again "approving it" approves w0
	expect D302 "which counts once" test "$(get r0 /handover | jq '.approved | length')" = 1
	again "withdrawing it" says roster withdraw
	expect D302 "and it is gone" not proposed r0
}
