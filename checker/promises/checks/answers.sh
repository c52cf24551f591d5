# What a node that lags says: after a pause, behind a cut, or on an old or an empty disk.

# before NODE and meanwhile NODE make what question then asks about. $round keeps them apart.
before() {
	token "$1" add "old$round" || give_up "token add"
	publish "$1" "alias$round" "add alias$round. 60 CNAME example."
}
meanwhile() {
	grant "$1" "new$round" && revoke "$1" "old$round"
	publish "$1" "unalias$round" "remove alias$round."
	publish "$1" "news$round" "add news$round. 60 TXT \"fresh\""
	number=$(tip "$1")
	must 20 past "$1" $((number + 3))
}
# question NODE asks a replica, all at once, about what happened meanwhile, and appends to the file of answers.
question() {
	local asked=() key=q$RANDOM$RANDOM
	note() { echo "$1 $("${@:2}")" >>answers & asked+=($!); }
	note checkpoint ask "$1" /checkpoint
	note statement ask "$1" "/statement/$number"
	note certificate ask "$1" "/certificate/$number"
	note readyz ask "$1" /readyz
	echo "lookup $("$halden" lookup "news$round." "${reading[@]}" --server "${url[$1]}" 2>&1 | tr '\n' ' ')" >>answers &
	asked+=($!)
	if [[ $1 == r* ]]; then
		note receipt receipt "$1" "news$round"
		note revoked post "$1" "a$key" "add revoked$round. 60 TXT \"stolen\"" "old$round.secret"
		note newtoken post "$1" "b$key" "replace named$round. 60 TXT \"good\"" "new$round.token"
		note good post "$1" "c$key" "replace alias$round. 60 TXT \"good\""
		note reused post "$1" "news$round" "add other$round. 60 TXT \"other\""
		note tokens ask "$1" /tokens -H "$(bearer)"
	fi
	[ -z "${THEN:-}" ] || { sleep 1; $THEN; }
	wait "${asked[@]}"
	awk -v n="$number" '$1 == "checkpoint" && $2 == 200 && $4 < n { print "behind", $4, "of", n }' answers >>wrong
	grep -a "^tokens 200.*\"old$round\"" answers | sed 's/^/listed /' >>wrong
	cat answers >>wrong && : >answers
}
never() { local n; n=$(grep -acE "$1" wrong); ((n == 0)) || echo "        $n times, such as: $(grep -aE "$1" wrong | head -1 | cut -c1-170)"; ((n == 0)); }
# judge ROWS WHO holds the answers against the promises.
judge() {
	expect "$1 B9 B10 D55" "$2 never says 404 of a statement that was published 3 s before" never '^(statement|certificate) 404'
	expect "$1" "$2 never gives an old head as the newest" never '^behind'
	expect "$1" "halden lookup at $2 never proves a published name absent" never '^lookup.*absent'
	if grep -aq '^receipt' wrong; then
		expect "$1 D27" "$2 never says 404 of an acknowledged change" never '^receipt 404'
		expect "$1 D26" "$2 never gives a final refusal to a token that was added" never '^newtoken 4([01].|2[0-8])'
		expect "$1 D26" "$2 never gives a final refusal to a good change" never '^good 4([01].|2[0-8])'
		expect "$1 D35" "$2 never takes a revoked token" never '^revoked 2'
		expect "$1 D23" "$2 never takes another change under a used key" never '^reused 2'
		expect "$1" "$2 never lists a revoked token" never '^listed'
	fi
	echo "        ($(grep -ac '^statement' wrong) rounds of questions; /readyz said 200 in $(grep -ac '^readyz 200' wrong))"
	cat wrong >>all-answers && : >wrong
}

paused-leader() {
	network
	for round in 1 2 3; do
		must 30 all_vote && elect "${replicas[@]}"
		local old=$leader
		before "$old" && pause "$old"
		elect "${others[@]}" && meanwhile "$leader"
		THEN="resume $old" question "$old"
	done
	judge B21 "a leader that was paused"
}

cut-off() {
	network
	round=1 && elect "${replicas[@]}"
	local old=$leader
	before "$old" && cut_off "$old"
	elect "${others[@]}" && meanwhile "$leader"
	question "$old" && sleep 10 && question "$old"
	expect D60 "a replica that has been cut off for 20 s is not ready" not is 200 ask "$old" /readyz
	judge B22 "a replica that is cut off"
	heal
}

# returns HOW NODE brings a node back on an old or an empty disk: first among the others, and then while they are silent.
returns() {
	local node=$2 end rest=() other
	for other in r0 r1 r2 w{0..9}; do [ "$other" = "$node" ] || rest+=("$other"); done
	round=1 && before r0 && sleep 1 && save "$node" && meanwhile r0
	$1 "$node" && start "$node"
	for ((end = SECONDS + 5; SECONDS < end; )); do question "$node"; done
	judge "$3" "$4"
	must 40 all_vote && must 20 is 200 ask "$node" /readyz
	$1 "$node" && pause "${rest[@]}" && start "$node"
	sleep 1 && question "$node" && sleep 3 && question "$node"
	expect "$3 D60" "$4, while the others are silent, is not ready" not is 200 ask "$node" /readyz
	judge "$3" "$4, while the others are silent,"
	resume "${rest[@]}"
	expect B23 "it catches up when they are back" within 40 has "$node" news1. fresh
}
old-replica() { network && returns roll_back r2 B25 "a replica on an old disk"; }
empty-replica() { network && returns wipe r2 B25 "a replica on an empty disk"; }
old-witness() {
	network && returns roll_back w3 B27 "a witness on an old disk"
	crash w4 && rm -rf "$(home w4)"/data/{ledger.*,archive} && start w4
	expect D47 "a witness whose ledger was deleted fetches the whole log" within 30 eval '[ "$(copies w4 fresh 2>/dev/null)" = 1 ]'
}

lone-signer() {
	network
	local n
	# strand leaves w0 with a statement that it has signed, and that needs its piece, but not with the certificate.
	strand() {
		pause w{6..9} && sleep 1.3 && n=$(field w0 highest_signed)
		"$@" && resume w6 && must 3 past r0 $((n - 1)) && resume w{7..9}
		get r0 "/certificate/$n" >certificate
		(($(tail -1 certificate | cut -d' ' -f3 | base64 -d | tail -c 2 | od -An -N1 -tu1) % 2 == 0)) || give_up "w0 is no signer"
	}
	strand crash w0
	crash r0 r1 r2 && start w0
	expect B10 "a signer that died before the certificate came serves it, with the authority gone" within 10 is 200 ask w0 "/certificate/$n"
	start r0 r1 r2 && moves r0 && sleep 3
	strand cut_off w0
	sleep 4 && echo "        $(ask w0 "/certificate/$n")"
	expect "B10 B22" "a signer that is cut off does not say 404 of the published statement that it signed" not is 404 ask w0 "/certificate/$n"
	heal
}

retired-signer() {
	network && pause w{0..2} && moves r0 && moves r0
	local n
	n=$(tip r0) && resume w{0..2} # so w9 is a signer of that statement
	propose r0 && approve r0 w{0..6} && must 60 handed_over r0 && moves r0
	expect B10 "a witness that has left the roster serves what it signed" is 200 ask w9 "/certificate/$n"
	sleep 125 && crash w9 && start w9
	expect "B10 B20" "and does so after a restart, once the others no longer listen to it" within 30 is 200 ask w9 "/certificate/$n"
	echo "        $(ask w9 "/certificate/$n" | cut -c1-60)"
}
