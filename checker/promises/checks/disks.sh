# Disks that are full or damaged, and what must outlast a crash.

full-certificates() {
	network
	local n node first missing lost=0 never_made=0
	first=$(($(tip r0) + 1))
	for _ in 1 2 3 4; do # the leader dies, and loses its disk, as soon as it has served one
		must 40 all_vote && moves r0 && elect "${replicas[@]}" && n=$(tip "$leader")
		get "$leader" "/full/certificate/$n" >full && kill -KILL "${pid[$leader]}" && echo "$n" >>served
		wipe "$leader" 2>/dev/null; start "$leader"; moves "${others[0]}"
	done
	for _ in 1 2 3; do # the leader dies while one is open, since it waits for a witness
		must 40 all_vote && elect "${replicas[@]}" && pause w9 && moves "$leader" && crash "$leader" && resume w9 && start "$leader" && moves "${others[0]}"
	done
	must 40 all_vote && moves r0 && sleep 2
	for n in $(seq "$first" $(($(tip r0) - 2))); do
		if get r0 "/full/certificate/$n" >full || get r1 "/full/certificate/$n" >full || get r2 "/full/certificate/$n" >full; then echo "$n" >>kept; else never_made=$((never_made + 1)); fi
	done
	expect "B8 D54" "a full certificate that was served outlasts the leader's disk" test -z "$(grep -vxFf kept served)"
	expect "B8 D54" "every statement has a full certificate, at a change of leader too ($never_made have none)" test $never_made = 0
	crash r0 r1 r2 && start r0 r1 r2 && moves r0
	for node in r0 r1 r2; do for n in $(cat kept); do get $node "/full/certificate/$n" >full || lost=$((lost + 1)); done; done
	expect "B8 D54" "each replica serves all $(wc -l <kept) after they are killed together ($lost are missing)" test $lost = 0
	lost=0
	for _ in 1 2 3; do # all die as soon as each has served it
		must 40 all_vote && moves r0 && moves r0 && n=$(tip r0)
		for node in r0 r1 r2; do must 5 get $node "/full/certificate/$n" >full; done
		crash r0 r1 r2 && start r0 r1 r2 && moves r0
		get r0 "/full/certificate/$n" >full || get r1 "/full/certificate/$n" >full || get r2 "/full/certificate/$n" >full || lost=$((lost + 1))
	done
	expect "B8 D54" "one that all three have just served outlasts their crash ($lost of 3 are lost)" test $lost = 0
}

# no-space gives nodes small disks of their own, and fills those to the last byte, also across restarts.
no-space() {
	network --interval 250ms
	local all=(r0 r1 r2 w{0..4}) node victims n=0 sum
	audit w{0..4}
	crash "${all[@]}"
	for node in "${all[@]}"; do
		mv "$(home $node)/data" $node.old && mkdir "$(home $node)/data" && [ -n "${ISOLATED:-}" ] &&
			mount -t tmpfs -o size=48m,mode=700 disk "$(home $node)/data" && cp -a $node.old/. "$(home $node)/data" || give_up "cannot mount"
	done
	start "${all[@]}" && moves r0
	writer &
	for victims in "r0 w0" "r1 r2 w1 w2" "w0 w1 w2 w3 w4" "${all[*]}" "r0 r1 r2" "${all[*]}"; do
		for node in $victims; do cat /dev/zero >"$(home $node)/data/ballast" 2>/dev/null; done
		sleep 4
		for node in $victims; do gone "${pid[$node]}" && echo "$node" >>died; done
		if ((++n % 2 == 0)); then crash $victims 2>/dev/null; start $victims && sleep 3; fi
		for node in $victims; do rm "$(home $node)/data/ballast"; gone "${pid[$node]}" && echo "$node" >>refused && start $node; done
		moves w9 30 || break
	done
	kill %%
	expect "D2 D29 D7" "the log goes on once there is room again" moves w9
	expect D20 "no running node dies of a full disk" test ! -s died
	sleep 5 && crash "${all[@]}" && start "${all[@]}" && moves r0 30
	account r0
	moves w9 && n=$(tip w9) && sum=$(log_of w9 "$n")
	for node in "${all[@]}"; do expect "B8 B9 B10" "$node serves the whole log" within 20 whole $node "$n" "$sum"; done
	expect B6 "no witness signed twice" one_each
}

# damaged NODE spoils each file of a node's data folder in turn, in three ways, and starts the node on the result.
damaged() {
	network --interval 100ms
	writer &
	must 60 past r0 100 && kill %% && sleep 2
	local n sum file how size node=$1
	n=$(tip r0) && sum=$(log_of r0 "$n") && sleep 1 && crash "$node" && cp -a "$(home "$node")/data" sound
	for file in $(cd sound && find . -type f -size +0 | sort | awk '{ kind = $0; gsub(/[0-9a-f]{8,}|-[0-9]+/, "", kind) } !seen[kind]++'); do
		for how in flipped halved deleted; do
			forget "$node" && cp -a sound "$(home "$node")/data"
			local path=$(home "$node")/data/$file
			size=$(tr -d '\0' <"$path" | wc -c)
			case $how in
			flipped) printf '\xa5\x5a' | dd of="$path" bs=1 seek=$((size / 2)) conv=notrunc status=none ;;
			halved) truncate -s $((size / 2)) "$path" ;;
			deleted) rm "$path" ;;
			esac
			start "$node"
			if within 12 eval 'gone "${pid[$node]}" || whole $node $n "$sum"' && gone "${pid[$node]}"; then
				echo "$file $how: $(tail -1 "$(home "$node")/log" | cut -c1-200)" >>stops
				continue
			elif ! whole "$node" "$n" "$sum"; then
				echo "$file $how: $(curl -s -m 5 -o /dev/null -w '%{http_code}\n' "${url[$node]}/{statement,payload,certificate}/[1-$n]" 2>/dev/null | grep -aoE '[0-9]{3}$' | sort | uniq -c | xargs); /readyz $(ask "$node" /readyz)" >>lacks
			fi
			crash "$node"
		done
	done
	expect "B8 B9 B10 B23" "with any one file damaged, it comes to serve the whole log again" not sed 's/^/        /' lacks 2>/dev/null
	expect D20 "and never panics" not grep -q '^panic' "$(home "$node")/log"
	[ ! -s stops ] || sed 's/^/        it stops, and says why: /' stops
}
damaged-witness() { damaged w3; }
damaged-replica() { damaged r2; }

keep_little() { printf '\n[keep]\ngb = 0.0001\narchive = "http://archive.invalid"\n' >>"$(config "$1")"; }
tick_every() { crash "${replicas[@]}" && sed -i "s/^interval = .*/interval = \"$1\"/" "$net"/authority-*/authority.toml && start "${replicas[@]}" && must 30 all_vote; }
# prune NODE… returns once those nodes have deleted statement 200. A node keeps ten minutes of the log,
# and they pass at one statement a second, so that the log stays short enough for a newcomer to fetch within a check's limit.
prune() {
	local node
	for node; do keep_little "$node"; done
	crash "$@" && start "$@"
	must 400 past r0 900 && tick_every 1s
	for node; do must 900 is 307 ask "$node" /statement/200; done
}

# power-cuts gives a witness and a replica that prune a file system each, and shuts those down at random moments,
# so that all is lost that was not synced. It needs root, for the loop devices.
power-cuts() {
	network --interval 30ms
	local victims=(w3 r2) node cuts n shutdown='open(my $d, "<", shift) or die; ioctl($d, 0x8004587d, my $no_flush = pack("L", 2)) or die'
	audit w3
	for node in "${victims[@]}"; do
		crash "$node" && keep_little "$node" && mv "$(home "$node")/data" "$node.old" && mkdir "$node.disk" &&
			truncate -s 256M "$node.image" && mkfs.ext4 -q "$node.image" && mount -o loop "$node.image" "$node.disk" &&
			cp -a "$node.old" "$node.disk/data" && ln -s "$out/$node.disk/data" "$(home "$node")/data" && sync -f "$node.disk" || give_up "cannot mount"
	done
	start "${victims[@]}"
	for node in "${victims[@]}"; do must 900 is 307 ask "$node" /statement/2; done # each keeps ten minutes
	# serves NODE N succeeds if it has its last 400 statements as r0 has them, and has or redirects the 300 before.
	serves() {
		cmp -s <(curl -s -m 9 "${url[$1]}/statement/[$(($2 - 400))-$2]") <(curl -s -m 9 "${url[r0]}/statement/[$(($2 - 400))-$2]") &&
			[ -z "$(curl -s -m 9 -w '\n=%{http_code}\n' "${url[$1]}/statement/[$(($2 > 700 ? $2 - 700 : 1))-$(($2 - 400))]" | grep -a '^=' | grep -v -e 200 -e 307)" ]
	}
	for cuts in $(seq 20); do
		sleep "$((RANDOM % 2)).$((RANDOM % 100))"
		for node in "${victims[@]}"; do perl -e "$shutdown" "$node.disk" || give_up "cannot cut the power"; done
		crash "${victims[@]}" 2>/dev/null
		for node in "${victims[@]}"; do must 10 umount "$node.disk" 2>/dev/null && mount -o loop "$node.image" "$node.disk" || give_up "cannot mount"; done
		start "${victims[@]}"
		for node in "${victims[@]}"; do within 30 eval 'serves $node "$(tip r0)"' || { echo "$node after cut $cuts: $(tail -1 "$(home "$node")/log")" >>lacks && break 2; }; done
	done
	expect "D45 D46 B8" "after each of 20 power cuts, both serve their newest statements, and redirect the rest" not sed 's/^/        /' lacks 2>/dev/null
	expect "D46 B6" "the witness has not signed twice" one_each
	expect D46 "and does not sit out, as it would with a damaged record" not eval 'get w3 /status | grep sitting_out'
	crash "${victims[@]}" 2>/dev/null; umount ./*.disk; rm ./*.image
}

# disk-growth leaves out the signing record, which is reused. A list of the absent is shorter among ten than among 2,000, so this is only a bound.
disk-growth() {
	network --interval 20ms
	local first bytes each
	used() { pause w0; cat "$(home w0)"/data/{ledger.*,archive/*} | wc -c; resume w0; }
	first=$(tip w0) bytes=$(used)
	must 200 past w0 $((first + 2500))
	each=$((($(used) - bytes) / ($(tip w0) - first)))
	expect D48 "an empty statement takes at most 453 bytes of disk ($each)" test $each -le 453
}

# stranded-full-certificates has a replica lose its disk while the log waits.
stranded-full-certificates() {
	network && moves r0 && pause w{6..9} && sleep 4 && elect "${replicas[@]}"
	local n node=${others[0]}
	n=$(tip "$leader") && must 10 is 200 ask "$leader" "/full/certificate/$n"
	wipe "$node" && start "$node"
	expect "B25 D54 D70" "it comes to serve the newest full certificate, which the leader has" within 20 is 200 ask "$node" "/full/certificate/$n"
}
