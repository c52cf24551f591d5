# Lost and old disks, rebuilds, and the evidence that they must not leave.

rebuild() {
	network --interval 30ms
	local i n
	token r0 add kept && publish r0 ancient 'add ancient. 60 TXT "mark-ancient"'
	must 200 past r0 $(($(tip r0) + 1100))
	publish r0 recent 'add recent. 60 TXT "mark-recent"'
	propose r0 && approve r0 w0 w1
	crash w{6..9} && sleep 2
	# No statement can come of these yet, so they are confirmed only by an authority that does not wait for one.
	for i in $(seq 20); do echo "mark-$i- $(post r0 "waiting$i" "add waiting$i. 60 TXT \"mark-$i-\"")" >>sent & sleep 0.05; done
	must 20 eval '[ "$(wc -l <sent 2>/dev/null)" = 20 ]' 2>/dev/null
	n=$(tip r0) && get r0 /checkpoint >last
	wipe r0 r1 && start r0 r1 w{6..9}
	expect "B23 D31" "with two disks of three lost, the log goes on by itself" within 40 past r2 $((n + 10))
	crash r0 r1 r2 && FLAGS=--rebuild start r0 r1 r2
	expect D31 "a rebuild goes on" within 60 past r0 $((n + 100))
	expect "D31 B8" "with the same log" test "$(get r0 "/certificate/$n" | head -3)" = "$(head -3 last)"
	for i in $(seq 20); do grep -q "^mark-$i- 2" sent || echo "mark-$i- $(published r0 "waiting$i" "add waiting$i. 60 TXT \"mark-$i-\"" && echo 200)" >>again; done
	expect D23 "those of 20 waiting changes that were in doubt are confirmed when they are sent again" not grep -qsv ' 200$' again
	cat again >>sent 2>/dev/null
	account r0
	expect B29 "a named token that the sound replica had is still there" is 20 post r0 named 'add named. 60 TXT "x"' kept.token
	expect B29 "and so is the proposed roster" is 200 ask r0 /handover/roster
	publish r0 recent 'add recent. 60 TXT "mark-recent"' && publish r0 ancient 'add ancient. 60 TXT "mark-ancient"' && moves w0
	expect D32 "a recent change that is sent again is published once" test "$(copies w0 mark-recent)" = 1
	expect D3 "and so is one from 1,100 statements before" test "$(copies w0 mark-ancient)" = 1
	expect D11 "there is no evidence" not evidence_at w0
	wipe r0 r1 r2 && FLAGS=--rebuild start r0 r1 r2
	expect D31 "a rebuild goes on with every disk lost" moves r0 60
	publish r0 recent 'add recent. 60 TXT "mark-recent"' && publish r0 ancient 'add ancient. 60 TXT "mark-ancient"' && moves w0
	expect D32 "the recent change is still published once" test "$(copies w0 mark-recent)" = 1
	expect "D3 B20" "and so is the old one" test "$(copies w0 mark-ancient)" = 1
}

# pending NODE leaves a statement with a change pending, signed by w0, w1 and w2 alone, which are then silent.
pending() {
	crash w{3..9}
	WAIT=2 post "$1" pending 'add pending. 60 TXT "mark-pending"' >pending.answer
	sleep 3 && pause w0 w1 w2
}
accused() { evidence_at w0 || evidence_at w1 || evidence_at w2 || evidence_at w5; }
aftermath() {
	expect B23 "the log goes on" moves w5 40
	expect "D11 $1" "no witness holds evidence against the honest authority" not within 15 accused
	if ! grep -q '^20' pending.answer; then
		expect D23 "the change in the pending statement, which was in doubt, is confirmed when it is sent again" published r0 pending 'add pending. 60 TXT "mark-pending"'
	fi
	within 15 has w5 pending. mark-pending && moves w5
	expect "B28 D3" "the confirmed change of the pending statement is published once" test "$(copies w5 mark-pending)" = 1
}
rebuild-pending() {
	network && pending r0
	wipe r0 r1 r2 && start w{3..9} && FLAGS=--rebuild start r0 r1 r2
	moves w5 40
	resume w0 w1 w2 && aftermath B20
}
# forgets HOW has one replica forget a pending statement, while the only other that has it is silent.
forgets() {
	network && elect "${replicas[@]}"
	local first=$leader second=${others[0]} third=${others[1]}
	save "$first" && crash "$third" && moves "$first" && pending "$first"
	pause "$second" && $1 "$first" && start "$first" "$third" w{3..9}
	moves w5 15
	resume "$second" w0 w1 w2 && aftermath B24
}
rollback-pending() { forgets roll_back; }
wipe-pending() { forgets wipe; }

# stamped NODE is like pending, but the statement is sure to have its stamp, which takes a threshold that keep its draft.
# So the other seven run, and cannot write the mirror of their signing records. No piece leaves them, so those records
# are then put back, and only their drafts show the statement. Their folders from before all that are saved.
stamped() {
	local node file
	crash w{3..9} && pause "${replicas[@]}"
	for node in w{3..9}; do
		cp -a "$(home $node)/data" $node.old && start $node && must 20 is 200 ask $node /status
		strace -f -qq -o $node.calls -p "${pid[$node]}" -e trace=write,pwrite64 -e inject=write,pwrite64:error=EIO $(printf -- '-P%s ' "$(home $node)"/mirror/*/record.?) 2>>tools.log &
		disown
	done
	sleep 2 && resume "${replicas[@]}"
	must 10 eval 'WAIT=2 post '"$1"' pending "add pending. 60 TXT \"mark-pending\"" >pending.answer; ! grep -q ^503 pending.answer'
	must 20 eval '(($(field w0 highest_signed) > $(field '"$1"' head) + 2))'
	sleep 3 && pause w0 w1 w2 && crash w{3..9}
	for node in w{3..9}; do for file in $node.old/record.?; do cat "$file" >"$(home $node)/data/${file##*/}"; done; done
	as_snapshots w{3..9}
}
rebuild-stamped() {
	network && stamped r0
	wipe r0 r1 r2 && start w{3..9} && FLAGS=--rebuild start r0 r1 r2
	moves w5 90
	resume w0 w1 w2 && aftermath "B20 D84"
}
rollback-stamped() {
	network && save r0 r1 r2 && moves r0 && stamped r0
	roll_back r0 r1 r2 && start w{3..9} r0 r1 r2
	moves w5 40
	resume w0 w1 w2 && aftermath "B24 D84"
}

# only_drafts HOW does that to the seven whose drafts are all that shows the stamp.
only_drafts() {
	network && stamped r0 && wipe r0 r1 r2 && $1 w{3..9} && start w{3..9} r0 r1 r2
	expect "B23 $2" "those seven are enough" moves w5 40
	resume w0 w1 w2 && aftermath "D84 $2"
}
moved-witnesses-and-a-stamp() {
	# They get their ledgers too, for nobody else who runs has the log.
	move_with_ledgers() { local node; move "$@"; for node; do cp -a "$node.old"/ledger.* "$(home "$node")/data"; [ ! -e "$node.old/archive" ] || cp -a "$node.old/archive" "$(home "$node")/data"; done; }
	only_drafts move_with_ledgers D178
}
restored-witnesses-and-a-stamp() {
	restore() { local node; for node; do rm -rf "$(home "$node")/data" && cp -a "$node.old" "$(home "$node")/data"; done; }
	only_drafts restore D90
}

# equivocate has the authority's key stamp two statements at one number, as a thief would. An honest authority does so
# only if the witnesses have lost its drafts too, so seven go back to folders from before, since which they have signed nothing.
equivocate() {
	network && save r0 r1 r2 && moves r0 && stamped r0
	local node
	for node in w{3..9}; do forget $node && cp -a $node.old "$(home $node)/data"; done
	as_snapshots w{3..9} && roll_back r0 r1 r2 && start w{3..9} r0 r1 r2 && moves w5 40
	${MEANWHILE:-:} && resume w0 w1 w2
}

fresh-evidence() {
	equivocate && must 20 evidence_at w5 && crash r0 r1 r2 w{0..9} && start w5
	expect B30 "evidence that a witness has just served outlasts a crash of every node" within 10 evidence_at w5
}

evidence() {
	equivocate
	must 20 accused
	local node
	for node in w{0..9}; do within 20 evidence_at "$node" || break; done
	expect D10 "every witness serves the evidence" evidence_at "$node"
	get w5 /evidence >proof
	expect D10 "halden verify takes it" exits 0 "$halden" verify "${reading[@]}" proof
	expect D61 "halden status says 3" exits 3 "$halden" status --server "${url[w5]}"
	expect D62 "halden monitor says 3" exits 3 "$halden" monitor example. "${reading[@]}" --state monitor --server "${url[w5]}"
	crash r0 r1 r2 w{0..9} && start w5
	expect B30 "it outlasts a crash of every node" within 10 evidence_at w5
}

# Four witnesses and the replicas come back on old disks, while three witnesses are silent. Nobody lies.
silent-rollback() { silently roll_back_in_one_boot; }
# Their machines start anew as well, and so lose the mirrors of their signing records.
silent-rollback-across-a-boot() { silently roll_back; }
# And their disks are snapshots.
silent-snapshot() { snapshots() { roll_back "$@" && as_snapshots w{3..6}; }; silently snapshots; }
# silently HOW rolls them back in that way.
silently() {
	network && audit w{3..6} && moves r0
	crash w7 w8 w9 && pause r0 r1 r2 && sleep 0.5 && save w{3..6}
	for node in r0 r1 r2; do cp -a "$(home $node)/data" $node.old; done
	resume r0 r1 r2 && publish r0 first 'add fork. 60 TXT "first"' && moves r0
	local n
	n=$(tip r0) && get r0 "/certificate/$n" >first.certificate
	"$halden" lookup fork. "${reading[@]}" --server "${url[r0]}" --state mark >>tools.log 2>&1
	pause w0 w1 w2 && $1 r0 r1 r2 w{3..6} && start r0 r1 r2 w{3..9}
	within 30 past r0 $((n + 3)) && get r0 "/certificate/$n" >second.certificate
	expect "B6 B26" "no honest witness signs two statements at one number" one_each
	if [ -s second.certificate ] && [ "$(head -3 first.certificate)" != "$(head -3 second.certificate)" ]; then
		"$halden" verify "${reading[@]}" first.certificate second.certificate 2>&1 | sed 's/^/        /'
		expect B7 "no two conflicting statements are both valid" not exits 0 "$halden" verify "${reading[@]}" --max-age 0 second.certificate
		expect "B8 B28" "a published change is still there" has r0 fork. first
		expect D58 "a client that saw the first does not take the second" not exits 0 timeout 20 "$halden" lookup fork. "${reading[@]}" --server "${url[r0]}" --state mark
	fi
}

end-sit-out() {
	network
	crash w9 && "$halden" witness restored --config "$(config w9)" >>tools.log 2>&1 && start w9
	expect D49 "a witness that is declared restored sits out" within 10 eval 'get w9 /status | grep -q sitting_out'
	wipe w6 w7 w8 && start w6 w7 w8 && sleep 2
	expect "B13 B23" "with all ten running and reachable, four on lost disks, the log goes on within a minute" moves r0 60
	crash w6 && "$halden" witness end-sit-out --accept-the-risk --config "$(config w6)" >>tools.log 2>&1; start w6
	expect D49 "it does after end-sit-out" moves r0
}

# pruned-rebuild rebuilds an authority whose witnesses all keep only their last 600 statements, for lack of room.
pruned-rebuild() {
	network --interval 30ms
	local node n all=(r0 r1 r2 w{0..9})
	for node in "${all[@]}"; do keep_little "$node"; done
	crash "${all[@]}"
	for node in w{0..9}; do small_disk "$node" 48m; done
	start "${all[@]}" && moves r0 && must 200 past r0 1300
	for node in w{0..9}; do fill "$node" && truncate -s -256K "$(home "$node")/data/ballast"; done
	must 60 is 307 ask w0 "/statement/$(($(tip w0) - 1000))"
	publish r0 recent 'add recent. 60 TXT "mark-recent"' && n=$(tip r0)
	wipe "${replicas[@]}" && FLAGS=--rebuild start "${replicas[@]}"
	expect "B23 D31" "a rebuild ends" within 60 past r0 $((n + 100))
	expect D32 "a recent change that is sent again gets a receipt for its first statement" eval \
		'published r0 recent "add recent. 60 TXT \"mark-recent\"" && (($(receipt r0 recent | cut -d" " -f2- | jq .number) <= n))'
}

# changes-after-a-rebuild rebuilds from one surviving replica, at which changes were waiting, and then sends more.
changes-after-a-rebuild() {
	network
	writer &
	sleep 6 && wipe r0 r1 && sleep 3 && start r0 r1 && sleep 5
	crash r0 r1 r2 && FLAGS=--rebuild start r0 r1 r2 && moves r2 60 || give_up "the rebuild"
	local node
	for node in "${replicas[@]}"; do
		PATIENCE=15 expect "B23 D31" "once the log moves, $node gets a change published" published "$node" "after-$node" "add after-$node. 60 TXT \"x\""
	done
	kill %%
}
