# What a witness remembers, and what nodes with limits or full disks keep.

sits_out() { get "$1" /status | grep -q sitting_out; }
record() { "$halden" witness "${@:2}" --config "$(config "$1")" >>tools.log 2>&1; }
# small_disk NODE SIZE moves a stopped node's data to a file system of its own, and fill NODE leaves no byte of that.
small_disk() {
	mv "$(home "$1")/data" "$1.moved" && mkdir "$(home "$1")/data" && [ -n "${ISOLATED:-}" ] &&
		mount -t tmpfs -o "size=$2,mode=700" disk "$(home "$1")/data" && cp -a "$1.moved/." "$(home "$1")/data" || give_up "cannot mount"
}
fill() { cat /dev/zero >>"$(home "$1")/data/ballast" 2>/dev/null; :; }

# mirrors restores the data of four witnesses at once within one boot, while the threshold needs each, and then one across a boot.
mirrors() {
	network && audit w{3..6} && save w{3..6} && moves r0 && crash w7 w8 w9 && moves r0 && moves r0
	roll_back_in_one_boot w{3..6} && start w{3..6}
	expect "B23 D90" "witnesses that are restored within one boot sign again at once" moves r0 8
	moves r0 && start w7 w8 w9 && roll_back w3 && as_snapshots w3 && start w3
	expect "B26 D91" "one that is restored across a boot finds its signature in a certificate, and sits out" within 15 sits_out w3
	expect "B23 D91" "and signs again by itself" within 90 eval '(($(field w3 highest_signed) >= $(tip r0)))'
	save w4 && roll_back w4 && start w4
	expect "B26 D194" "one whose files are a copy sits out, however new that is" within 15 sits_out w4
	expect B6 "none has signed twice" one_each
}

old-exports() {
	network
	crash w1 && record w1 export first && record w1 export second && forget w1 && record w1 import second || give_up "see tools.log"
	start w1
	expect "B6 D92" "a witness sits out after importing a second export" within 10 sits_out w1
	crash w2 && record w2 export came && cp -p came kept && forget w2 && record w2 import came && start w2 || give_up "see tools.log"
	signs_again() { (($(field w2 highest_signed) >= $(tip r0))); } 2>/dev/null
	expect D50 "a witness that has moved signs again within 20 s" within 20 signs_again
	must 60 signs_again && moves r0
	crash w2 && record w2 export left && rm -rf "$(home w2)"/mirror/* || give_up "see tools.log"
	record w2 import kept && start w2 || give_up "see tools.log"
	expect "B6 D92" "and so does a folder that is given back an earlier record" within 10 sits_out w2
}

# evidence-on-a-full-disk fills a witness's disk before the evidence reaches it.
evidence-on-a-full-disk() {
	cramp() { crash w9 && small_disk w9 48m && start w9 && must 20 is 200 ask w9 /readyz && fill w9 && not evidence_at w9 || give_up "the evidence came too soon"; }
	MEANWHILE=cramp equivocate
	must 30 evidence_at w9 && fill w9
	crash r0 r1 r2 w{0..9} && start w9
	expect "B30 D93" "evidence that came while the disk was full outlasts a crash of every node" within 10 evidence_at w9
}

pruning-a-full-disk() {
	network --interval 20ms && crash w3 && small_disk w3 48m && keep_little w3
	sed -i 's/^gb = .*/gb = 0.002/' "$(config w3)" && start w3
	writer &
	must 900 is 307 ask w3 /statement/2 && kill %% && must 100 past w3 $(($(tip w3) + 1500))
	crash w3 && fill w3 && sed -i 's/^gb = .*/gb = 0.0001/' "$(config w3)" && start w3
	local n
	n=$(tip r0)
	expect "D45 D94" "with a lower limit, a witness on a disk that is quite full catches up and signs again" within 60 eval '(($(field w3 highest_signed) > n + 100))' 2>/dev/null
}

# long-away has a witness and a replica miss more than any node keeps.
long-away() {
	network --interval 20ms
	local node all=(r0 r1 r2 w{0..9})
	for node in "${all[@]}"; do keep_little "$node"; done
	sed -i 's/^gb = .*/gb = 0.001/' "$net"/authority-*/authority.toml
	crash "${all[@]}" && start "${all[@]}" && moves r0 && must 60 past w9 100
	local n
	n=$(tip w9) && crash w9 r2
	for node in r0 r1 w{0..8}; do must 900 is 307 ask "$node" "/statement/$((n + 300))"; done
	start w9 r2 && n=$(tip r0)
	expect "B23 D95" "the witness catches up by itself" within 60 past w9 "$n"
	expect "B23 D95" "and so does the replica" within 60 past r2 "$n"
}

# slow-readers has strangers ask a witness and a replica for a large snapshot, and read nothing.
slow-readers() {
	zone 1 old old 100000 >large.zone
	network --zone "$out/large.zone" --witnesses 4
	local node count fd i n got
	for node in w0:100 r0:600; do
		count=${node#*:} node=${node%:*} n=$(tip "$node") got=0
		(
			for ((i = 0; i < count; i++)); do
				exec {fd}<>"/dev/tcp/$(tr : / <<<"${url[$node]#http://}")" && printf 'GET /snapshot/%d HTTP/1.1\r\nHost: x\r\n\r\n' "$n" >&$fd
			done
			touch "$node.asked" && exec sleep 30
		) &
		must 30 test -e "$node.asked"
		for i in $(seq 10); do WAIT=10 get "$node" "/snapshot/$(tip "$node")" >/dev/null && got=$((got + 1)); done
		expect "D20 D98" "beside $count of them, $node gives an honest reader the snapshot ($got times of 10)" test $got = 10
		kill %%
	done
	expect "D20 D98" "and the log goes on" moves r0
}

# paged-zone has 140,000 names in 38 MiB, so every node keeps it in pages. Each second 1,000 of them change, while nodes are
# killed, wiped, rolled back and have a page damaged. A node that exits is started again, as its unit would.
paged-zone() {
	local padding nodes=(r0 r1 r2 w{0..4}) node round file size how n
	padding=$(printf '%0250d' 0)
	{ printf '%s\n' '. 60 SOA a.example. b.example. 1 1800 900 604800 60' '. 60 NS a.example.' 'a.example. 60 A 192.0.2.1' && seq -f "p%g. 60 TXT $padding" 140000; } >first.zone
	watched --witnesses 5 --zone "$out/first.zone" && audit w3 && url[w5]=${url[w4]}
	churn() {
		local i
		for ((i = 1; ; i++)); do
			seq -f "replace p%g. 60 TXT v$i $padding" $((i % 140 + 1)) 140 140000 >edits
			PATIENCE=90 published "r$((i % 3))" "churn$i" @edits && echo "p$((i % 140 + 1)). v$i" >>churned
		done
	}
	churn &
	load+=($!)
	revived() { local node; for node in "${nodes[@]}"; do ! gone "${pid[$node]}" || start "$node"; done; "$@"; }
	current() { is 200 ask "$1" /readyz && past "$1" "$n"; }
	RANDOM=1 && must 60 eval '[ "$(dirname "$net"/*/data/ledger.pages.* | sort -u | wc -l)" = 8 ]' && save w1 r1
	for how in crash crash damage crash wipe crash roll_back damage crash; do
		sleep "$((1 + RANDOM % 3)).$((RANDOM % 10))"
		case $how in
		crash) draw $((2 + RANDOM % 7)) "${nodes[@]}" && crash "${drawn[@]}" ;;
		wipe) drawn=("${replicas[@]}") && wipe "${drawn[@]}" ;;
		roll_back) drawn=(w1 r1) && roll_back_in_one_boot w1 r1 ;;
		damage)
			drawn=("w$((RANDOM % 5))" "r$((RANDOM % 3))") && crash "${drawn[@]}"
			for node in "${drawn[@]}"; do
				file=$(ls -S "$(home "$node")"/data/ledger.pages.* | head -1) && size=$(stat -c %s "$file")
				for round in {1..40}; do printf spoilt | dd of="$file" bs=1 seek=$((size * round / 41)) conv=notrunc status=none; done
			done ;;
		esac
		start "${drawn[@]}"
		expect "B23 D311" "$how of ${drawn[*]}: the log goes on" within 90 revived moves w0 5
	done
	kill "${load[-1]}" && unset 'load[-1]' && sleep 5 && n=$(tip w0)
	proves() { local name value; while read -r name value; do has "$1" "$name" "$value\b" || return; done <churned; for name in {1..140000..2857}; do has "$1" "p$name." "$padding" || return; done; }
	for round in "${nodes[@]}"; do
		expect "B28 D311" "$round proves each of $(wc -l <churned) batches, and 50 other names" within 90 revived eval 'current $round && proves $round'
	done
	reviewed r0
	expect B6 "no witness signed twice" one_each
	expect D20 "no node has crashed" not grep -aE -m1 '^(panic|fatal error)' "$net"/*/log
}
