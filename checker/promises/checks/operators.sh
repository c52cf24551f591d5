# What the guides tell an operator about rosters, replicas, rebuilds and keys.

# enlist NAME makes the folder of a new witness w10, and prints its line.
enlist() {
	mkdir "$(home w10)" && cp "$net/roster" "$(home w10)"
	"$halden" keygen witness "$1" --country NL --dir "$(home w10)" --address 127.0.0.1:19010 --http 127.0.0.1:19110 \
		--authorities "$(address r0),$(address r1),$(address r2)" 2>>tools.log
}

shares() {
	network && enlist extra >extra.line || give_up keygen
	# next FROM TO ARGUMENT… writes a roster, and prints its threshold and size.
	next() { "$halden" roster next "$1" "${@:3}" >"$2" 2>said && "$halden" roster check "$2" | grep -oE '[0-9]+ of [0-9]+ witnesses'; }
	expect "D126 D133" "7 of 10 becomes 7 of 9" is '7 of 9' next "$net/roster" nine --remove witness-9
	expect "D126 D133" "and that 7 of 10" is '7 of 10' next nine ten extra.line
	expect D126 "--threshold sets another" is '8 of 9' next "$net/roster" nine --remove witness-9 --threshold 8
	expect D133 "8 of 9 becomes 8 of 10" is '8 of 10' next nine ten extra.line
	next "$net/roster" ten --remove witness-9 extra.line --threshold 9 >/dev/null || give_up "roster next"
	expect D133 "9 of 10 less one asks for --threshold" eval '! next ten nine --remove extra && grep -q -e --threshold said'
}

# newcomers proposes a roster that needs every witness, and a new one.
newcomers() {
	network && enlist extra >extra.line && url[w10]=http://127.0.0.1:19110
	"$halden" roster next "$net/roster" extra.line --threshold 11 >roster.next 2>>tools.log && tell r0 roster propose roster.next >>tools.log || give_up "roster propose"
	id=$(openssl dgst -sha256 -binary roster.next | base64) && elect "${replicas[@]}"
	ready() { [ "$(get "$leader" /handover | jq .ready)" = "$1" ]; }
	start w10
	expect D134 "a newcomer that runs is ready" within 30 ready 11
	crash w10
	expect D134 "and no longer 8 s after it has died" within 8 ready 10
	cp -a "$(home w10)/data" w10.old && forget w10 && start w10 && must 20 past w10 3 && approve r0 w{0..6}
	expect "B23 D134" "one that has lost its data folder brings no handover about" not within 15 handed_over r0
	wipe w9 && sleep 8 && roll_back w10 && as_snapshots w10 && start w10 && elect "${replicas[@]}" && must 30 ready 10
	sits_out() { [ "$(field w9 obstacle)" = sitting_out ]; }
	start w9 && must 20 sits_out && within 60 eval 'handed_over r0 || ! sits_out'
	expect "B23 D134" "nor does a witness in office that sits out" eval '! { handed_over r0 && sits_out; }'
	expect "B23 D127" "once that signs again, the roster takes office" eval 'within 90 handed_over r0 && moves r0'
}

late-withdrawal() {
	network && elect "${replicas[@]}"
	local stale=${others[0]} withdrawing node
	propose "$leader" && approve "$leader" w{0..5} && cut_off "$stale"
	WITHIN=90s tell "$stale" roster withdraw >said &
	withdrawing=$! && approve "$leader" w6 && must 60 handed_over "$leader" && heal
	expect "B29 D80 D135" "a withdrawal that the handover overtook fails" not wait $withdrawing
	expect D135 "and says so" grep -iE 'cannot be taken back|taken office' said
	anew() { decree "$1" /handover -X DELETE | tee -a answers; }
	for node in "${replicas[@]}"; do expect D135 "a later one gets 409 at $node" within 10 is 409 anew "$node"; done
	expect "B29 D135" "and none is confirmed" not grep -q ^2 answers
}

# last-without-limits removes the only replica without limits, before the others have pruned anything.
last-without-limits() {
	network
	local node
	for node in r1 r2; do keep_little $node && crash $node && start $node && must 30 all_vote; done
	for node in "${replicas[@]}"; do expect "B30 D136" "its removal fails at $node" not tell "$node" replica remove "$(address r0)"; done
	expect D136 "and it still votes" within 10 all_vote # a replica that has just restarted does so from the next renewal
	sed -i '/^\[keep\]/,$d' "$(config r1)" && crash r1 && start r1 && must 30 all_vote
	WITHIN=30s expect D136 "it succeeds once another keeps everything" tell r1 replica remove "$(address r0)"
}

# rebuild-with-old-disks rebuilds while the only replica that has the orders is away, and then with two new machines.
rebuild-with-old-disks() {
	network && token r0 add thief && sleep 1 && save r0 && must 20 all_vote && give_orders r0 && recruit r3 && recruit r4
	thieve r0 r1 &
	roll_back r0 && wipe r1 && crash r2 && FLAGS=--rebuild start r0 r1
	orders_stand D137 "an old disk and an empty one" r0
	FLAGS=--rebuild start r2
	orders_stand D137 "once the third is there" r2
	crash r0 && wipe r1 r2 && lists r0 r3 r4 && FLAGS=--rebuild start r0 r3 r4
	orders_stand D137 "with two new machines" r0
	kill %%
	expect D137 "the replicas are those that were started" within 30 eval \
		'find_leader r0 r3 r4 && [ "$(field $leader "replicas[].address" | sort)" = "$(for node in r0 r3 r4; do address $node; done | sort)" ]'
}

unmounted-disks() {
	network && token r0 add thief && give_orders r0
	local node
	unmounted() {
		crash "${replicas[@]}"
		for node in "${replicas[@]}"; do rm -rf "$node.old" && mv "$(home "$node")/data" "$node.old"; done
		start "${replicas[@]}" && sleep 12
	}
	unmounted && for node in "${replicas[@]}"; do roll_back "$node" && start "$node" && sleep 6; done
	orders_stand D119 "disks that are mounted one at a time" r0
	must 60 all_vote && unmounted && roll_back "${replicas[@]}" && start "${replicas[@]}"
	orders_stand D119 "and all at once" r1
}

# ledger-after-a-handover deletes a witness's ledger after every key has changed.
ledger-after-a-handover() {
	network
	local node
	for node in w{0..9}; do "$halden" keygen next --config "$(config $node)" 2>>tools.log && crash $node && start $node || give_up keygen; done >witnesses.line
	"$halden" keygen next --config "$(config r0)" >authority.line 2>>tools.log || give_up keygen
	for node in "${replicas[@]}"; do crash "$node" && start "$node" && must 30 all_vote; done
	hand_over authority.line witnesses.line && moves w3 && sleep 125 # the retired keys are heard for two minutes
	crash w3 && rm -rf "$(home w3)"/data/{ledger.*,archive} && start w3
	expect "D47 D117" "it fetches the log again" within 40 past w3 "$(tip r0)"
}

main-token() {
	network && token r0 add named && cp -p "$net/token" main
	local i=0
	try() { post r0 "k$((++i))$RANDOM" 'replace x. 60 TXT "x"' main; }
	chmod 644 "$net/token" && sleep 1.5
	expect "D26 D141" "a main token that is open to others gives 503" is 503 try
	rm "$net/token" && mkdir -m 700 "$net/token" && sleep 1.5
	expect "D26 D114" "and so does one that cannot be read" is 503 try
	rmdir "$net/token" && crash "${replicas[@]}" && : >"$(home r0)/log" && start "${replicas[@]}"
	expect D141 "the replicas start without it" moves r0
	expect D141 "and log an error" grep -q 'level=ERROR.*token' "$(home r0)/log"
	expect D37 "it is then refused" is 401 try
	expect D141 "and a named one works" published r0 named 'add named. 60 TXT "x"' named.secret
	cp -p main "$net/token" && sleep 1.5
	expect D37 "it works again once it is back" is 200 try
}

token-files() {
	network && token r0 add first && token r0 add second && crash w{6..9} && sleep 2 || give_up "token add"
	tell r0 token revoke first && give_up "it was confirmed"
	expect D140 "a revocation that is not confirmed has deleted the token's file" test ! -e first.token
	crash "${replicas[@]}" && tell r0 token revoke second
	expect D140 "and so has one that reaches no replica" test ! -e second.token
}

# varying-agent gives r0 an agent of its own, whose signatures come to vary, and then all three.
varying-agent() {
	network
	local socket
	for socket in common own; do "$here/fickle-agent" "$out/$socket" 2>>agent.log & pid[$socket]=$! && disown && must 10 test -S $socket; done
	touch common.varies
	expect D142 "keygen refuses an agent whose signatures vary" exits 1 "$halden" keygen next --config "$(config r0)" --ssh-agent "$out/common"
	rm common.varies && next_key --ssh-agent "$out/common" && moves r0
	"$halden" roster fetch "${reading[@]}" $(servers r0) >"$net/roster.now" 2>>tools.log && mv "$net/authority.key.next" "$net/authority.key"
	(umask 077 && sed "s|$out/common|$out/own|" "$net/authority.key" >own.key) && ! cmp -s own.key "$net/authority.key" || give_up "the key's file names no socket"
	sed -i "s|^key = .*|key = \"$out/own.key\"|" "$(config r0)" && touch own.varies && crash "${replicas[@]}" && start "${replicas[@]}"
	expect D142 "a replica with one says so" within 30 eval 'field r0 problem | grep -iE "determin|differ|var"'
	for _ in 1 2 3; do elect r1 r2 && crash "$leader" && start "$leader" && sleep 4 && ! find_leader r0 || echo led >>led; done
	expect D142 "and leaves the lead to another" test ! -e led
	touch common.varies && crash "${replicas[@]}" && start "${replicas[@]}" && sleep 5
	WITHIN=15s expect "B29 D142" "if all have one, no order is confirmed" not tell r0 token add unsafe
}

overdue() {
	network && crash w{6..9} && sleep 2 && elect "${replicas[@]}"
	says() { "$halden" status $(servers "$leader") >said 2>&1; [ $? = 1 ] && grep -q "$1" said; }
	WAIT=20 post "$leader" large "$(change_of large)" >/dev/null && tell "$leader" token add unsafe >>tools.log
	expect D143 "status reports an order that too few witnesses keep" within 20 says 'order is not yet safe'
	expect D143 "and a large change that has waited for five minutes" within 330 eval 'sleep 3; says "large change has waited"'
}
