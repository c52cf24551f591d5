# Changes whose fate is long in doubt: large ones, late copies, and those on disks that are replaced or very old.

# send NODE NAME sends the change of that name, which is a batch if the name begins with "large", and notes the answer for account.
send() { echo "mark-$2- $(post "$1" "$2" "$(change_of "$2")")" >>sent; }
change_of() { echo "replace $1. 60 TXT \"mark-$1-\"$([[ $1 != large* ]] || printf ' "%0250d"' {1..80})"; }
in_doubt() { awk '$2 ~ /^[24]/ && $2 != 429 { known[$1] } { all[$1] } END { for (mark in all) if (!(mark in known)) print mark }' sent | cut -d- -f2; }
answered() { [ "$(cut -d' ' -f1 sent | sort -u | wc -l)" = "$1" ]; } 2>/dev/null

# settle NODE sends the changes that are in doubt again, side by side, until each has its answer.
settle() {
	resend() {
		local name senders=()
		for name in $(in_doubt); do send "$1" "$name" & senders+=($!); done
		((${#senders[@]} == 0)) || { wait "${senders[@]}"; sleep 0.5; false; }
	}
	expect D23 "the $(in_doubt | wc -l) changes in doubt get their answers when they are sent again" within 90 resend "$1"
	expect D26 "and none is refused" not grep -E '^[^ ]+ 4([01].|2[0-8])' sent
	moves "$1" && sleep 15 # an authority that confirms ahead of its statements has one batch in each
}

# The replicas lose each other for 55 s, while large changes are on their way between them.
large-changes() {
	network --interval 200ms && elect "${replicas[@]}"
	local i ports
	ports=$(sed -n 's/^listen = ".*:\(.*\)"/\1/p' "$net"/authority-*/authority.toml | paste -sd,)
	for i in $(seq 40); do
		send "$leader" "large$i" &
		((i != 30)) || pause "${others[@]}"
		((i % 5)) || sleep 0.01
	done
	sleep 0.2
	nft -f - <<<"table inet cut { chain in { type filter hook input priority 0; udp sport { $ports } udp dport { $ports } drop; }; }" || give_up "no nft"
	resume "${others[@]}" && sleep 55 && heal
	must 10 answered 40 && moves r0 && settle r0 && account r0
}

# queued-batches sends batches in an outage, and kills the leader that has queued them.
queued-batches() {
	network && elect "${replicas[@]}" && pause w{6..9} && sleep 3
	local standby=${others[0]} i node sum senders=()
	large() { WAIT=30 ask "$1" /changes -H "$(bearer)" -H 'Prefer: respond-async' -H "Idempotency-Key: $2" -D "$2.head" --data-binary "$(change_of "$2")"; }
	queued() { is 503 large "$@" && grep -qi '^Halden-Queued:' "$2.head"; }
	# Up to eight are drafted. The last is only in the queue.
	for i in {1..20}; do queued "$standby" "large$i" && touch "queued$i" & senders+=($!) && sleep 0.1; done
	wait "${senders[@]}"
	expect "D28 D407" "in an outage each batch gets 503 with its sum" eval '[ "$(ls queued* | wc -l)" = 20 ]'
	sum=$(sed -n 's/^Halden-Queued: \([0-9a-f]*\).*/\1/Ip' large20.head)
	asked() { ask "$1" "/changes/large20?sum=$sum" -H "$(bearer)"; }
	elect "${replicas[@]}"
	expect D407 "a repeat gets 429, or 503 if another leader has queued it anew" eval 'is 429 large "$leader" large20 && grep -qi ^Retry-After: large20.head || grep -qi ^Halden-Queued: large20.head'
	expect D407 "it has no receipt" is '202|503' asked "$leader"
	crash "$leader" && start "$leader" && resume w{6..9} && moves "$leader" 60 || give_up "the log stands"
	for node in "${replicas[@]}"; do
		expect D407 "after the leader's death, $node has its receipt or says 404" within 30 is '200|404' asked "$node"
	done
	for i in {1..20}; do echo "mark-large$i- 503"; done >>sent
	settle r0 && account r0
}

# hung-up sends changes to a replica that cannot reach the leader, and hangs up before it can again.
hung-up() {
	network && elect "${replicas[@]}"
	local standby=${others[0]} name senders=()
	cut_off "$standby"
	for name in small{1..10} large{1..10}; do WAIT=0.7 send "$standby" "$name" & senders+=($!); done
	wait "${senders[@]}" && sleep 1 && heal
	(($(grep -c ' 000' sent) >= 10)) || give_up "too few senders had to hang up"
	must 30 all_vote && publish "$standby" later 'add later. 60 TXT x' && moves "$standby" && sleep 5
	expect D408 "no change whose sender hung up before it was queued is published" test "$(copies "$leader" mark-)" = 0
	settle "$standby" && account "$standby"
}

# Forty large changes wait in an outage, while every replica's disk is replaced, one at a time.
replaced-disks() {
	network --interval 200ms && pause w{6..9} && sleep 3
	local i node
	for i in $(seq 40); do send r0 "large$i" & sleep 0.05; done
	must 20 answered 40
	for node in "${replicas[@]}"; do wipe "$node" && start "$node" && sleep 3; done
	resume w{6..9} && moves r0 60 && settle r0 && account r0
}

# All the replicas come back on disks that are 1,100 statements old, and on which changes wait that have since been published.
ancient-disks() {
	network --interval 30ms && pause w{6..9} && sleep 2
	local i
	for i in $(seq 20); do send r0 "old$i" & done
	must 20 answered 20 && save "${replicas[@]}" && resume w{6..9} && settle r0
	publish r0 newer "$(seq -f 'replace old%g. 60 TXT "newer"' 20)"
	must 200 past r0 $(($(tip r0) + 1100))
	roll_back "${replicas[@]}" && start "${replicas[@]}"
	expect "B23 B24" "the log goes on" moves r0 60
	account r0
	expect "B24 D3" "the zone has not gone back" has r0 old1. newer
}

# late AWAY BACK has a follower keep copies of changes for over 70 s, which the leader meanwhile refuses or publishes.
# Half are sent by halden submit, and half by a client that knows only the specification, and stays connected.
late() {
	network && elect "${replicas[@]}"
	local stale=${others[0]} i since
	"$root/checker/relay" 127.9.0.1:6999 "${url[$stale]}" "${url[$leader]}" 2>relay.log &
	pid[relay]=$! url[relay]=http://127.9.0.1:6999 && disown && must 10 is 200 ask relay /time
	submit() { "$halden" submit "${writing[@]}" $(servers relay "$leader") --serial keep --wait "$1" >>tools.log 2>&1; }
	both() { WAIT=500 post "$stale" "$1" "$2" >>late-answers & sleep 0.1; post "$leader" "$1" "$2"; }
	publish "$leader" obstacles "$(seq -f 'add x%g. 60 TXT "here"' 10)"
	$1 "$stale"
	for i in 1 2 3 4 5; do
		both "refused$i" "add x$i. 60 CNAME refused-plain." >answer && grep -q ^422 answer || give_up "no refusal: $(cat answer)"
		! submit "add x$((i + 5)). 60 CNAME refused-submit." || give_up "no refusal"
		both "old$i" "replace y$i. 60 TXT \"old-plain\"" >answer && publish "$leader" "old$i" "replace y$i. 60 TXT \"old-plain\""
		submit "replace y$((i + 5)). 60 TXT \"old-submit\"" || give_up submit
	done
	publish "$leader" newer "$(seq -f 'remove x%g.' 10 && seq -f 'replace y%g. 60 TXT "newer"' 10)"
	since=$SECONDS
	timeout 400 "$REVIEW" record --replicas "${url[$leader]}" "${writing[@]}" --writes 0 --reads 0 --crowd 70000 --out /dev/null || give_up "the crowd of changes"
	must 80 eval '((SECONDS > since + 70))'
	$2 "$stale" && must 60 all_vote && sleep 8
	expect B23 "later changes go on, by way of that replica too" published "$stale" later 'add later. 60 TXT "x"'
	timeout 120 "$halden" follow "${reading[@]}" $(servers "$leader") --from 1 --count "$(tip "$leader")" --changes | grep -v lab-guest >edits
	for i in plain submit; do
		expect "$3 D26 D41 D68" "$i: no change that was refused is published later" not grep -q "refused-$i" edits
		expect "$3 D3 D68" "$i: each that was confirmed is published once" test "$(grep -c "old-$i" edits)" = 5
	done
	QUERY='?wait=1' post "$leader" old1 'replace y1. 60 TXT "old-plain"' | sed 's/^/        /'
	moves "$leader" && moves "$leader"
	expect "D3 D23" "one that is sent again after 70,000 others does not undo a later one" has "$leader" y1. newer
}
late-copies-paused() { late pause resume B21; }
late-copies-cut() { late cut_off heal B22; }
