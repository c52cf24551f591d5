# Groups that shrink and grow, and old disks from before that.

address() { sed -n 's/^advertise = "\(.*\)"/\1/p' "$(config "$1")"; }
voters() { [ "$(get "$1" /status | jq '[.replicas[]? | select(.voter and .in_touch)] | length')" = "$2" ]; }
# lists NODE… puts those in "authorities" on each of them, as the guide says.
lists() {
	local node list=''
	for node; do list+="\"$(address "$node")\", "; done
	for node; do sed -i "s|^authorities = .*|authorities = [${list%, }]|" "$(config "$node")"; done
}
# settled NODE… waits until one of those leads, and they all vote.
settled() { must 60 eval "find_leader $* && voters \$leader $#"; }
admit() { exits 0 "$halden" replica add "$(address "$2")" "${writing[@]}" $(servers "$1") || give_up "replica add"; }
dismiss() { exits 0 "$halden" replica remove "$(address "$2")" "${writing[@]}" $(servers "$1") --timeout 60s || give_up "replica remove"; }
# recruit NODE makes the configuration of a further replica.
recruit() {
	mkdir "$(home "$1")" && url[$1]=http://127.9.0.2:1910${1#r}
	sed "s|authority-0|authority-${1#r}|; /^listen\|^advertise/s|= .*|= \"127.0.0.1:1900${1#r}\"|; s|^http = .*|http = \"${url[$1]#http://}\"|" "$(config r0)" >"$(config "$1")"
}

# A replica is removed while it is paused, and so does not hear of it. It wakes beside an old disk, while the third is silent.
removed-and-running() {
	network && token r0 add thief && sleep 1 && save r0 && must 20 all_vote
	pause r2 && elect r0 r1 && dismiss r0 r2 && give_orders r0
	thieve r0 r2 &
	pause r1 && roll_back r0 && start r0 && resume r2 && sleep 20 && resume r1
	orders_stand "D33 D74 D82" "a removed replica and an old disk" r1
	kill %%
	expect "B29 D33" "the removal stands" within 20 eval 'find_leader r0 r1 && ! get $leader /status | jq -r ".replicas[].address" | grep -qxF "$(address r2)"'
}

# replaced THEN [PORT] replaces one of two replicas, does that to it, and gives the other a disk from before.
# The newcomer has the address of one that was removed earlier, unless it is given a port.
replaced() {
	network && token r0 add thief && dismiss r0 r2 && wipe r2 && lists r0 r1 && settled r0 r1
	local old=$leader other
	other=$([ "$old" = r0 ] && echo r1 || echo r0)
	[ -z "${2:-}" ] || sed -i "/^listen\|^advertise/s|:[0-9]*\"|:$2\"|" "$(config r2)"
	save "$other" && settled r0 r1 && lists r0 r1 r2 && admit "$other" r2 && start r2 && settled r0 r1 r2
	dismiss r2 "$old" && lists "$other" r2 && settled "$other" r2 && give_orders r2
	$1 "$old" && sleep 15
	thieve "$other" r2 &
	roll_back "$other" && start "$other"
	orders_stand "B24 D33" "an old disk of the other" r2
	kill %%
}
one-of-two-replaced() { replaced crash; }
one-of-two-replaced-and-running() { replaced :; }
one-of-two-replaced-by-a-stranger() { replaced : 19002; }

# The leader of two is removed before the newcomer runs, and the other is killed at once.
newcomer-not-running() {
	network && dismiss r0 r2 && wipe r2 && lists r0 r1 && settled r0 r1
	local old=$leader other
	other=$([ "$old" = r0 ] && echo r1 || echo r0)
	expect "D33 D97" "a third is added to two before it runs" exits 0 "$halden" replica add "$(address r2)" "${writing[@]}" $(servers "$old")
	dismiss "$old" "$old"
	expect "B23 D33" "the log goes on without the leader of the two" moves "$other"
	crash "$old" && lists "$other" r2 && crash "$other" && start "$other" r2
	expect "B23 D33" "and after a restart of the other, with the newcomer" published r2 late 'add late. 60 TXT "x"'
}

# A sole replica gets two more. It comes back with its disk and its configuration from before, and hears neither for 15 s.
grown-from-one() {
	network && token r0 add thief && dismiss r0 r2 && wipe r2 && dismiss r0 r1 && wipe r1 && lists r0 && settled r0
	save r0 && cp "$(config r0)" alone.toml && lists r0 r1 r2
	admit r0 r1 && start r1 && settled r0 r1 && admit r0 r2 && start r2 && settled r0 r1 r2 && give_orders r1
	writer &
	roll_back r0 && cp alone.toml "$(config r0)" && part r0 r1 r2 && start r0
	thieve r0 &
	sleep 15 && heal && sleep 5 && kill %% %-
	orders_stand "B24 D33" "an old disk that was alone" r0
	expect B24 "it joins the others" within 60 all_vote
	account r0
}
# part NODE NODE… drops all packets between the first and the others.
part() {
	local node one rest=''
	one=$(address "$1" | cut -d: -f2)
	for node in "${@:2}"; do rest+=$(address "$node" | cut -d: -f2),; done
	nft -f - <<<"table inet cut { chain in { type filter hook input priority 0; udp sport $one udp dport { $rest } drop; udp sport { $rest } udp dport $one drop; }; }" || give_up "no nft"
}

# Of five replicas, three lose their disks, and then four.
five-lose-disks() {
	network && token r0 add thief && recruit r3 && recruit r4 && lists r{0..4}
	admit r0 r3 && start r3 && settled r{0..3} && admit r0 r4 && start r4 && settled r{0..4} && give_orders r0
	writer &
	sleep 4 && wipe r0 r1 r2 && start r0 r1 r2
	expect "B23 D31 D83" "with two sound ones the log goes on by itself" moves r3 90
	orders_stand D83 "three lost disks of five" r0
	settled r{0..4} && wipe r1 r2 r3 r4 && start r1 r2 r3 r4
	orders_stand "D31 D83" "four lost disks of five" r1
	crash r{0..4} && FLAGS=--rebuild start r{0..4}
	orders_stand D31 "four lost disks of five, and a rebuild" r1
	kill %% && sleep 5 && account r1
}

# Two of three lose their disks under load, and no operator does anything.
two-lost-disks() {
	network && token r0 add thief && give_orders r0
	local first
	writer &
	for first in r0 r1; do
		must 60 all_vote && sleep 4 && wipe $first r2 && start $first r2
		expect "B23 D31 D83" "$first and r2 lose their disks: the log goes on by itself" moves r2 60
		orders_stand D83 "two lost disks" r2
	done
	kill %% && sleep 5 && account r2
}

# last_with_history THEN replaces the only node that keeps everything, as the guide says. That befalls the newcomer first.
last_with_history() {
	network --interval 30ms && recruit r3
	local n sum
	prune r1 r2 w{0..9} && tick_every 30ms
	n=$(tip r0) && sum=$(log_of r0 "$n")
	lists r{0..3} && admit r1 r3 && start r3 && settled r{0..3} && $1
	may_destroy() {
		"$halden" replica remove "$(address r0)" "${writing[@]}" $(servers r1) >said 2>&1
		[ -n "${pid[r3]:-}" ] || start r3
		grep -q 'destroy its data folder' said
	}
	expect "D33 D103" "its removal succeeds in the end" within 300 may_destroy
	wipe r0
	expect "B8 B30 D103" "and the newcomer has the whole log" eval 'within 20 is 200 ask r3 /certificate/200 && whole r3 "$n" "$sum"'
}
last-with-history() { last_with_history :; }
last-with-history-in-a-restart() { stop_newcomer() { sleep 2 && crash r3 && sleep 3; }; last_with_history stop_newcomer; }
