# Disks that are short of room or give errors, and paths that are cut in part.

# leave NODE BYTES fills a small disk but for that much.
leave() { fill "$1" && truncate -s "-$2" "$(home "$1")/data/ballast"; }
# failing NODE CALLS [FILE…] makes those calls fail, on those files or on all, until mend.
failing() {
	local files=("${@:3}")
	strace -f -qq -o "$1.calls" -p "${pid[$1]}" -e "trace=$2" -e "inject=$2:error=EIO" "${files[@]/#/-P}" 2>>tools.log &
	pid[strace]=$! && disown
	must 15 grep -qs INJECTED "$1.calls"
}
mend() { kill "${pid[strace]}" && must 10 gone "${pid[strace]}" && unset 'pid[strace]'; }

cramped-replicas() {
	network && crash "${replicas[@]}"
	local node first
	for node in "${replicas[@]}"; do small_disk "$node" 64m; done
	start "${replicas[@]}" && must 30 all_vote && moves r0 && elect "${replicas[@]}" && first=$leader
	large() { seq -f "add $1%g. 60 TXT \"$(printf '%0250d' 0)\"" 12000 >edits && exits 0 "$halden" submit "${writing[@]}" $(servers "${@:3}") --file edits --timeout "$2"; }
	troubled() { is 200 ask "$1" /status && [ -n "$(field "$1" 'problem // empty')" ]; }
	leave "$first" 2M
	expect "B23 D120" "with 2 MB free at the leader, a change of 3 MB is published" large a 60s "$first" "${others[@]}"
	expect D120 "that replica says so, and another leads" within 10 eval 'troubled "$first" && find_leader "${others[@]}"'
	rm "$(home "$first")/data/ballast" && must 60 all_vote && must 60 has "$first" a1. 000
	must 60 eval '[ -z "$(find "$net" -name "stored-*" -size +1M)" ]' # or room would come back when they go
	for node in "${replicas[@]}"; do leave "$node" 2M; done
	large b 10s "${replicas[@]}" && confirmed=true || confirmed=false
	for node in "${replicas[@]}"; do (($(df -k --output=avail "$(home "$node")/data" | tail -1) < 2900)) || give_up "there was room"; done
	expect D120 "with room at none, ticks go on" moves w0
	expect D120 "and so do small changes" published r0 small 'add small. 60 TXT "x"'
	crash "${replicas[@]}" && start "${replicas[@]}"
	expect "D30 D120" "and both after a restart of all, with no more room" published r0 again 'add again. 60 TXT "x"'
	! $confirmed || expect "B28 D120" "the large one was confirmed without room, and is not lost" within 30 eval 'has w0 b12000. 000 && has r0 b12000. 000'
	rm "$net"/authority-*/data/ballast
	expect "B23 D120" "the large one is published once there is room" large b 90s "${replicas[@]}"
	expect "B23 D120" "and so is another" large c 90s "${replicas[@]}"
	for node in "${replicas[@]}"; do
		expect "B9 D120" "$node has both, and no longer complains" within 60 eval 'has $node b12000. 000 && has $node c12000. 000 && ! troubled $node'
	done
}

# stale-full-certificate leaves a follower no inode, so that its disk refuses only the full certificates.
stale-full-certificate() {
	network && must 20 is 200 ask r0 /full/checkpoint && elect "${replicas[@]}"
	local node=${others[0]} head full
	crash "$node" && small_disk "$node" 64m,nr_inodes=200 && start "$node" && must 30 all_vote && must 20 is 200 ask "$node" /full/checkpoint
	touch "$(home "$node")"/data/ballast{1..200} 2>/dev/null
	for _ in $(seq 15); do
		head=$(tip "$node") full=$(get "$node" /full/checkpoint | sed -n 2p)
		[ -z "$full" ] || ((full >= head - 5)) || echo "behind $full of $head" >>wrong
		sleep 1
	done
	touch wrong
	expect "D81 D121" "it gives no full certificate as the newest that is over 4 s behind" never ^behind
	expect D143 "and status says that they are overdue" is '.*Full certificates are overdue' "$halden" status $(servers "$node")
	rm "$(home "$node")"/data/ballast*
	expect "B23 D121" "it gives one again when the disk works" within 30 is 200 ask "$node" /full/checkpoint
}

unwritable-mirror() {
	network
	failing w3 write,pwrite64 "$(home w3)"/mirror/*/* && sleep 1 && pause w{7..9} && sleep 2
	expect "B6 D109" "a witness that cannot write its mirror abstains, though it is needed" not moves r0 6
	mend
	expect "B23 D109" "and signs again when it can" moves r0
}

# failing-calls has a witness's and a replica's syncs fail for a while, and then their reads at a start.
failing-calls() {
	network --interval 100ms && audit w3
	local node n sum file
	writer &
	for node in w3 r2; do failing $node io_submit,fsync,fdatasync && sleep 4 && mend && moves $node 30; done
	kill %% && sleep 3 && account r0 && n=$(tip r0) && sum=$(log_of r0 "$n") && sleep 6
	for node in w3 r2; do
		crash $node
		for file in "$(home $node)"/data/ledger.{state,history.*}; do # the index is read only later
			[ -s "$file" ] || continue
			timeout 5 strace -f -qq -o reads -P "$file" -e trace=read,pread64 -e inject=read,pread64:error=EIO "$halden" "$(role $node)" --config "$(config $node)" >said 2>&1
			(($? == 1)) && grep -q "${file##*/}" said || ! grep -q INJECTED reads || echo "$node ${file##*/}: $(tail -1 said)" >>lacks
			grep -c INJECTED reads >>injected
		done
	done
	grep -qv '^0' injected || give_up "no read failed"
	expect D107 "a node that cannot read a file at its start exits, and names it" not sed 's/^/        /' lacks 2>/dev/null
	crash r0 r1 w{0..2} w{4..9} && start w3
	expect "B8 D107" "after all that, the witness alone serves the whole log" within 30 whole w3 "$n" "$sum"
	start r0 r1 r2 w{0..2} w{4..9}
	expect "B8 D107" "and so does the replica, with the others back" within 30 whole r2 "$n" "$sum"
	expect B6 "no witness signed twice" one_each
}

# new-with-limits gives limits to a witness and a replica that have no ledger. The whole log is under an hour old.
new-with-limits() {
	network --interval 30ms && must 200 past r0 1500 && crash w3 && wipe r2 && rm -rf "$(home w3)"/data/{ledger.*,archive}
	local node n
	for node in w3 r2; do printf '\n[keep]\ndays = 90\narchive = "http://archive.invalid"\n' >>"$(config $node)"; done
	n=$(tip r0) && start w3 r2 && must 60 past w3 "$n"
	expect "D45 D139" "the witness has its last 600 statements" within 30 eval 'is 200 ask w3 "/statement/$(($(tip w3) - 590))"'
	expect D139 "and redirects older ones" is 307 ask w3 /statement/100
	expect D139 "the replica has those too" within 60 is 200 ask r2 /statement/100
	expect "D54 D139" "with their full certificates" within 180 is 200 ask r2 /full/certificate/100
}

# first-limit-on-a-full-disk is like pruning-a-full-disk, but the witness had no limit before.
first-limit-on-a-full-disk() {
	network --interval 20ms && crash w3 && small_disk w3 48m && start w3 && must 200 past w3 2000
	crash w3 && fill w3 && keep_little w3 && start w3
	local n
	n=$(tip r0)
	expect "D45 D94" "it catches up and signs again" within 60 eval '(($(field w3 highest_signed) > n + 100))' 2>/dev/null
	expect D94 "and has deleted its oldest statements" within 30 is 307 ask w3 /statement/2
}

silent-witness() {
	network && cut_off w9 && sleep 5
	local n path
	n=$(tip r0)
	for path in "statement/$n" "certificate/$n" "snapshot/$n" "tile/0/000.p/$n" "tile/entries/000.p/$n"; do
		expect "B10 D115" "a witness that is cut off says 503 of /$path" is 503 ask w9 "/$path"
	done
	expect D115 "and gives what it has" is 200 ask w9 /certificate/2
	expect D116 "after 20 s it is not ready" within 18 not is 200 ask w9 /readyz
	heal && crash "${replicas[@]}" && sleep 30
	expect D116 "one that hears its peers is, with the authority gone" is 200 ask w0 /readyz
}

couriers() {
	network
	local node near='' far=''
	for node in "${replicas[@]}"; do near+=$(address "$node" | cut -d: -f2),; done
	for node in w{5..9}; do far+=$(sed -n 's/^listen = ".*:\(.*\)"/\1/p' "$(config $node)"),; done
	nft -f - <<<"table inet cut { chain in { type filter hook input priority 0; udp sport { $near } udp dport { $far } drop; udp sport { $far } udp dport { $near } drop; }; }" || give_up "no nft"
	expect D122 "with five of ten cut from all replicas, statements go on" within 40 past r0 $(($(tip r0) + 30))
	expect D122 "with a change" published r0 small 'add small. 60 TXT "x"'
}
couriers-and-a-restart() {
	couriers && crash "${replicas[@]}" && start "${replicas[@]}"
	expect "D30 D122" "and after a restart of all the replicas" moves w0
}

# deaf-leader drops four in five of the packets that come to a busy leader.
deaf-leader() {
	network
	local old
	writer &
	for round in 1 2 3; do
		must 60 all_vote && sleep 10 && elect "${replicas[@]}" && old=$leader
		nft -f - <<<"table inet cut { chain in { type filter hook input priority 0; udp dport $(address "$old" | cut -d: -f2) numgen random mod 5 > 0 drop; }; }" || give_up "no nft"
		expect "D72 D151" "$round: another leads within 3 s" within 3 find_leader "${others[@]}"
		heal
	done
	kill %% && sleep 5 && account r0
}
