# What takes stolen keys. The attacker is lab/forger, and the nodes and clients are as they are shipped.

# forged-stamps has a cache serve an old head, which all but the witness of the policy have stamped anew.
forged-stamps() {
	network && printf '%s\n' begin 'quorum witness-0' end >policy.txt && publish r0 here 'add gone. 60 TXT "here"' && moves r0
	"$FORGER" cache "$net" 127.0.0.1:6000 "${url[r0]}" 2>forger.log &
	pid[forger]=$! url[own]=http://127.0.0.1:6000 url[later]=http://127.0.0.1:6000/later && disown
	look() { timeout 40 "$halden" lookup gone. "${reading[@]}" $(servers "$1") "${@:2}" 2>>tools.log; }
	watch() { timeout 40 "$halden" monitor gone. "${reading[@]}" $(servers "$1") --policy policy.txt --max-age 8s --state "watched-$1" >>tools.log 2>&1; }
	must 20 is '.*here' look own --policy policy.txt --max-age 8s && must 5 get own /head >head
	must 20 watch own && cp -a watched-own watched-later
	publish r0 gone 'remove gone.' && sleep 12
	is '.*here' look own --max-age 8s || give_up "a client without a policy does not take the forgery"
	local cache
	for cache in own later; do
		expect "D57 D71" "under the policy the old head is stale, by its $cache full certificate" not is '.*here' look $cache --policy policy.txt --max-age 8s
		expect "D62 D71" "and the monitor does not say that all is well" not watch $cache
	done
	look own --policy policy.txt --max-age 1h --json >aged || give_up "see tools.log"
	get r0 "/full/certificate/$(jq .number aged)" | "$halden" verify "${reading[@]}" --max-age 0 --json - >meeting 2>>tools.log || give_up "see tools.log"
	expect D71 "where any age will do, its time is no later than that of the certificate which meets the policy" \
		test "$(date -d "$(jq -r .time aged)" +%s%3N)" -le "$(date -d "$(jq -r .time meeting)" +%s%3N)"
}

# robbed WAY WHEN changes the authority's key, while a thief of the old one escrows in that way, from before or after the proposal.
robbed() {
	network && token r0 add thief && give_orders r0 && echo forged-secret >forged.secret
	"$halden" keygen next --config "$(config r0)" >authority.line 2>>tools.log || give_up keygen
	local node began way=$1
	for node in "${replicas[@]}"; do crash "$node" && start "$node" && must 30 all_vote && sleep 4; done
	rob() {
		"$FORGER" thief "$net" "$way" >forger.log 2>&1 &
		pid[forger]=$! && disown && must 20 grep -qx 'done' forger.log
	}
	"$halden" roster next "$net/roster" authority.line >roster.next 2>>tools.log || give_up "roster next"
	id=$(openssl dgst -sha256 -binary roster.next | base64)
	[ "$2" != before ] || rob
	tell r0 roster propose roster.next >>tools.log || must 10 proposed r0
	[ "$2" != after ] || rob
	for node in w{0..6}; do approve r0 "$node" & done
	must 30 eval '[ "$(get r0 /handover | jq ".approved | length")" = 7 ]'
	began=$SECONDS
	# The minute begins once the next roster is ready, and the handover is published after it.
	expect "B23 D108" "the key changes a minute after the approvals, with 15 s to spare" within 75 handed_over r0
	echo "        after $((SECONDS - began)) s"
	handed_over r0 || return
	expect D138 "the thief's token changes nothing" is 401 post r0 forged 'add forged. 60 TXT "x"' forged.secret
	expect "D80 D108" "an order is confirmed again, though the thief runs on" within 30 token r0 add later
	"$halden" roster fetch "${reading[@]}" $(servers r0) >"$net/roster.now" 2>>tools.log || give_up "roster fetch"
	wipe "${replicas[@]}" && mv "$net/authority.key.next" "$net/authority.key" && FLAGS=--rebuild start "${replicas[@]}"
	orders_stand "D82 D138" "a rebuild with the new key" r0
	expect D138 "nor does the thief's token come with that" is 401 post r0 forged 'add forged. 60 TXT "x"' forged.secret
}
forged-ballot() { robbed ballot before; }
forged-pages() { robbed unreadable before; }
forged-orders() { robbed token after; }

# A replica can win a claim between two of the thief's. It then keeps the lead, and reports no siege, so besieged restarts the replicas.
outbid() { grep -q 'every claim of the lead is outbid' "$net"/authority-*/log; }
besieged() { anew crash && within 15 outbid; }

# under_siege FIRST changes the key as the guide says, while a thief outbids every claim. So the replicas restart with the next key
# in the midst of that. FIRST then brings about the state in which the roster is proposed.
under_siege() {
	network && token r0 add thief && give_orders r0 && publish r0 before 'add before. 60 TXT "x"'
	"$FORGER" thief "$net" outbid >forger.log 2>&1 &
	pid[forger]=$! && disown && must 20 grep -qx 'done' forger.log
	"$halden" keygen next --config "$(config r0)" >authority.line 2>>tools.log || give_up keygen
	local node approvers=()
	for node in "${replicas[@]}"; do crash "$node" && start "$node" && sleep 4; done
	$1
	"$halden" roster fetch "${reading[@]}" $(servers "${replicas[@]}") --stopped >roster.now 2>>tools.log &&
		"$halden" roster next roster.now authority.line >roster.next 2>>tools.log || give_up "see tools.log"
	id=$(openssl dgst -sha256 -binary roster.next | base64)
	WITHIN=10s tell r0 roster propose roster.next
	expect D320 "the roster is proposed" within 10 proposed r1
	for node in w{0..6}; do
		"$halden" roster approve "$id" --config "$(config "$node")" $(servers "${replicas[@]}") --stopped --timeout 15s >>tools.log 2>&1 &
		approvers+=($!)
	done
	wait "${approvers[@]}"
	expect "B23 D320" "once it is approved, the key changes" within 120 handed_over r0
	handed_over r0 || return
	expect "B28 D320" "no change is lost, and the next is published, though the thief runs on" eval 'published r1 after "add after. 60 TXT x" && has r1 before. TXT'
	orders_stand D320 "after the siege" r0
}
siege() {
	nobody_leads() { within 30 outbid || within 90 besieged || give_up "the thief does not keep the replicas from leading"; }
	under_siege nobody_leads
}
siege-of-a-leader() {
	one_leads() {
		pause forger && elect "${replicas[@]}" && resume forger && sleep 8
		not past w0 "$(tip w0 && sleep 4)" && find_leader "${replicas[@]}" || give_up "the log moves, or no replica leads"
	}
	under_siege one_leads
}

# new-key-and-no-thief changes the key to a roster that needs a newcomer, whose disk refuses writes.
new-key-and-no-thief() {
	network && token r0 add thief
	"$halden" keygen next --config "$(config r0)" >authority.line 2>>tools.log || give_up keygen
	local node
	for node in "${replicas[@]}"; do crash "$node" && start "$node" && must 30 all_vote; done
	enlist extra >extra.line && url[w10]=http://127.0.0.1:19110
	"$halden" roster next "$net/roster" authority.line extra.line --threshold 11 >roster.next 2>>tools.log && tell r0 roster propose roster.next >>tools.log || give_up "roster propose"
	id=$(openssl dgst -sha256 -binary roster.next | base64) && elect "${replicas[@]}"
	start w10 && must 30 eval '[ "$(get "$leader" /handover | jq .ready)" = 11 ]'
	# A write by AIO that fails is tried again by pwrite.
	strace -f -qq -y -o strace.log -p "${pid[w10]}" -e trace=io_submit,pwrite64 -e inject=io_submit,pwrite64:error=EIO &
	pid[strace]=$! && disown && sleep 1
	give_orders r0 && approve r0 w{0..6}
	within 10 grep -q 'pwrite64.*/escrow.*INJECTED' strace.log && [ "$(get "$leader" /handover | jq .ready)" = 11 ] || give_up "the newcomer keeps the escrow, or is not ready"
	expect "B29 D138" "with no thief the key does not change in 80 s" not within 80 handed_over r0
	[ "$(get "$leader" /handover | jq .ready)" = 11 ] || handed_over r0 || give_up "the newcomer is no longer ready"
	kill "${pid[strace]}"
	expect "B23 D127" "it does once the newcomer keeps the escrow" within 60 handed_over r0
}

# siege-and-a-sum begins the siege when the replicas have only the witnesses' sum of the first approvals.
siege-and-a-sum() {
	local node senders=()
	network && offer_key && confirm r0 w7 w8 w9 && anew wipe && all_name w7 w8 w9 && must 30 all_vote || give_up "the approvals did not come back"
	"$FORGER" thief "$net" outbid >forger.log 2>&1 &
	pid[forger]=$! && disown && must 20 grep -qx 'done' forger.log
	within 90 besieged || give_up "the thief does not keep the replicas from leading"
	approved() {
		senders=()
		for node in w{0..3} w9; do
			"$halden" roster approve "$id" --config "$(config "$node")" $(servers "r$((${node#w} % 3))" "${replicas[@]}") --stopped --timeout 15s >>tools.log 2>&1 &
			senders+=($!)
		done
		wait "${senders[@]}"
		within 120 handed_over r0 && in_force
	}
	expect "D320 D400" "four more approvals, at different replicas, change the key" approved
	! handed_over r0 || return
	expect D320 "the refusal names the way out" grep -q 'must repeat "halden roster propose"' tools.log
	WITHIN=10s tell r0 roster propose roster.next
	expect D400 "they do once the roster is proposed again" approved
}
