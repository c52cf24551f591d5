# Orders that were confirmed outlast whatever happens to the replicas' disks, since the witnesses keep them.

# give_orders NODE revokes the token "thief", adds "kept" and a narrow one, and has all of that confirmed.
give_orders() { token "$1" revoke thief && token "$1" add kept && token "$1" add narrow --only mine. || give_up "the orders were not confirmed"; }
# thieve NODE… tries the revoked token at each, ten times a second, until it is killed.
thieve() {
	local node
	while sleep 0.1; do for node; do post "$node" "t$RANDOM$RANDOM" 'replace stolen. 60 TXT "mark-stolen"' thief.secret >>thefts & done; done
}
# orders_stand ROWS WHEN NODE holds a replica that takes changes again against those orders.
orders_stand() {
	PATIENCE=100 expect "B23 $1" "$2: changes go on" published "$3" "on$RANDOM" 'replace on. 60 TXT "x"'
	expect "B29 D35 $1" "$2: the revoked token is refused" within 10 is 401 post "$3" "t$RANDOM" 'replace stolen. 60 TXT "mark-stolen"' thief.secret
	expect "B29 D35 $1" "$2: and nothing that it sent is published" eval 'moves w0 && [ "$(copies w0 mark-stolen)" = 0 ]'
	expect "B29 $1" "$2: the token that was added works" published "$3" "k$RANDOM" 'replace kept. 60 TXT "x"' kept.secret
	expect "B29 D36 $1" "$2: the narrow one is still narrow" is 403 post "$3" "n$RANDOM" 'add notmine. 60 TXT "x"' narrow.secret
	expect "D11 D84" "$2: there is no evidence" not accused
}

# All three disks go back, and are then lost. Each time every witness is restarted too, and three stay away.
orders-and-all-disks() {
	network
	token r0 add thief && sleep 1 && save "${replicas[@]}" && must 20 all_vote
	give_orders r0 && propose r0 && approve r0 w{0..5}
	thieve "${replicas[@]}" &
	crash w{0..9} && roll_back "${replicas[@]}" && start w{0..6} "${replicas[@]}"
	orders_stand D82 "three old disks" r1
	expect "B29 D82" "the proposed roster is still there" proposed r1
	crash w{0..6} && wipe "${replicas[@]}" && start w{0..9} && FLAGS=--rebuild start "${replicas[@]}"
	orders_stand "D31 D82" "three lost disks" r2
	kill %% && approve r0 w6
	expect "B29 D82" "the six approvals still count: the seventh hands over" within 60 handed_over r0
}

# The disks are lost just after the authority's key has changed, and the escrow was made under the key before.
orders-and-a-new-key() {
	network && token r0 add thief && give_orders r0 && next_key
	"$halden" roster fetch "${reading[@]}" $(servers r0) >"$net/roster.now" 2>>tools.log || give_up "roster fetch"
	wipe "${replicas[@]}" && mv "$net/authority.key.next" "$net/authority.key" && FLAGS=--rebuild start "${replicas[@]}"
	thieve "${replicas[@]}" &
	orders_stand "D34 D82" "a rebuild with the new key alone" r0
	kill %%
}

# orders-in-an-outage gives orders while too few witnesses are there, and loses the disks as soon as one is confirmed.
orders-in-an-outage() {
	network && token r0 add thief && token r0 add kept && token r0 add narrow --only mine.
	crash w{3..9} && sleep 2
	"$halden" token revoke thief "${writing[@]}" $(servers r0) --timeout 15s >revoke.log 2>&1
	expect "D80 D82" "with three witnesses of ten, a revocation exits with 1" test $? = 1
	expect D80 "and says that it is in effect, but not yet safe" grep -q 'not yet safe' revoke.log
	expect "D35 D80" "it is in effect" within 5 is 401 post r1 early 'add stolen. 60 TXT "mark-stolen"' thief.secret
	start w{3..9}
	expect "B29 D80" "it is confirmed once they are back" within 40 revoked_again r0 thief
	wipe "${replicas[@]}" && FLAGS=--rebuild start "${replicas[@]}"
	orders_stand D82 "a rebuild at once" r0
}

# forged-approval sends nonsense as an approval to a follower that remembers the true one from before a withdrawal.
forged-approval() {
	network && elect "${replicas[@]}"
	local stale=${others[0]} forging
	propose "$leader" && approve "$leader" w0 && sleep 1 && cut_off "$stale"
	tell "$leader" roster withdraw >>tools.log
	# It must be another roster, since a true approval counts again when the same one is proposed again.
	must 10 not proposed "$leader" && LEAVES=witness-8 propose "$leader"
	WAIT=20 ask "$stale" /handover/approvals --data-binary "{\"witness\": \"witness-0\", \"signature\": \"$(openssl rand 48 | base64 -w0)\"}" >forged &
	forging=$! && sleep 0.5 && heal && wait $forging
	echo "        $(cat forged)"
	expect "D16 D96" "a forged approval is not confirmed" not grep -q ^2 forged
	must 30 all_vote && approve "$leader" w{1..6}
	expect "D16 D96" "nor does it count" not within 8 handed_over "$leader"
	approve "$leader" w7
	expect "B23 D96" "seven true ones hand over, and the log goes on" eval 'within 60 handed_over "$leader" && moves "$leader"'
}

# lost-full-certificates takes the disks of two replicas, and then of all. The full certificates have more signers than the first ones.
lost-full-certificates() {
	network && must 30 past r0 15
	local how last node
	fulls() { curl -s -m 60 -w '%{http_code}\n' "${url[$1]}/full/certificate/[3-$last]"; }
	again() { fulls "$1" >now; grep -aE '^(200|404)$' now >>statuses; cmp -s now fulls; }
	for how in roll_back wipe; do
		save "${replicas[@]}" && must 20 all_vote && moves r0 && moves r0 && moves r0 && last=$(tip r0)
		must 20 eval '[ "$(fulls r0 | tee fulls | grep -acx 200)" = $((last - 2)) ]'
		$how r1 r2 && start r1 r2
		moves r0 100 || give_up "the log does not go on"
		for node in "${replicas[@]}"; do expect "B8 D54 D85" "$how of two: $node serves the same $((last - 2)) full certificates again" within 120 again "$node"; done
	done
	wipe "${replicas[@]}" && FLAGS=--rebuild start "${replicas[@]}" && moves r0 100 || give_up "the log does not go on"
	for node in "${replicas[@]}"; do expect "B23 D85" "wipe of all: $node serves new ones" within 60 is 200 ask "$node" /full/checkpoint; done
	expect D70 "and none was denied meanwhile" not grep -qx 404 statuses
}
