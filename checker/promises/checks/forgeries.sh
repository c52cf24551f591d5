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

# rob WAY starts a thief of the authority's key, who runs until the check ends.
rob() {
	"$FORGER" thief "$net" "$1" >forger.log 2>&1 &
	pid[forger]=$! && disown && must 20 grep -qx 'done' forger.log
}
# declare_theft follows the guide up to the restart, and sets $id. The replicas of halden dev share their key files.
declare_theft() {
	{
		"$halden" keygen next --config "$(config r0)" >authority.line &&
			"$halden" roster fetch "${reading[@]}" $(servers r0) --stopped >roster.now &&
			"$halden" roster next roster.now authority.line >roster.next &&
			id=$("$halden" roster declare-theft roster.next --config "$(config r0)")
	} 2>>tools.log || give_up "see tools.log"
	anew crash
}
# approve_stopped WITNESS… spreads approvals over the replicas, whatever those answer.
approve_stopped() {
	local node senders=()
	for node; do
		"$halden" roster approve "$id" --config "$(config "$node")" $(servers "r$((${node#w} % 3))") --stopped --timeout 15s >>tools.log 2>&1 &
		senders+=($!)
	done
	wait "${senders[@]}"
}
is_void() { within 10 is 401 post r0 "t$RANDOM" 'add forged. 60 TXT "x"' "$1.secret"; }
names_the_way_out() { grep -q declare-theft "$net"/authority-*/log; }

# robbed WAY WHEN changes the key, while a thief of the old one is at work in that way, from before or after the declaration.
robbed() {
	network && token r0 add former && publish r0 before 'add before. 60 TXT "x"' && echo forged-secret >forged.secret
	[ "$2" != before ] || { rob "$1" && sleep 5; }
	[ "$1" != outbid ] || expect D320 "a replica names the way out" within 60 names_the_way_out
	declare_theft
	must 30 proposed r1
	[ "$2" != after ] || { rob "$1" && sleep 5 && anew crash; }
	expect "D138 D320" "every replica shows the declared roster" within 30 eval 'proposed r0 && proposed r1 && proposed r2'
	approve_stopped w{0..6}
	local began=$SECONDS
	expect "B23 D108 D320" "the key changes within a minute of the approvals" within 60 handed_over r0
	echo "        after $((SECONDS - began)) s"
	handed_over r0 || return
	expect "B28 D320" "no change is lost, and the next is published, though the thief runs on" eval 'published r1 after "add after. 60 TXT x" && has r1 before. TXT'
	expect D138 "the thief's token changes nothing" is_void forged
	expect D138 "nor does one from before the declaration" is_void former
	expect "D80 D108" "orders are confirmed again" within 30 token r0 add thief
	give_orders r0
	"$halden" roster fetch "${reading[@]}" $(servers r0) >"$net/roster.now" 2>>tools.log || give_up "roster fetch"
	wipe "${replicas[@]}" && mv "$net/authority.key.next" "$net/authority.key" && FLAGS=--rebuild start "${replicas[@]}"
	orders_stand "D82 D138" "a rebuild with the new key" r0
	expect D138 "neither token comes back with that" eval 'is_void forged && is_void former'
}
forged-ballot() { robbed ballot before; }
forged-pages() { robbed unreadable before; }
forged-orders() { robbed token before; }
forged-orders-later() { robbed token after; }
outbid() { robbed outbid before; }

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

# outbid-with-a-sum declares the theft when the replicas have only the witnesses' sum of the first approvals.
outbid-with-a-sum() {
	network && offer_key && confirm r0 w7 w8 w9 && anew wipe && all_name w7 w8 w9 && must 30 all_vote || give_up "the approvals did not come back"
	rob outbid && sleep 5 && declare_theft
	expect D400 "the declaration keeps the approvals" all_name w7 w8 w9
	approve_stopped w{0..3} w9
	expect "D320 D400" "four more, at different replicas, change the key" in_force
}
