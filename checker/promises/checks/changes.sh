# A change that is confirmed is published once, one that is refused never, and one in doubt at most once.

# writer sends about 15 changes a second, some of them batches, until it is killed. It waits for no answer, so its pace does
# not depend on theirs, and sends each change once. It notes the status of each, or 000 if none came.
writer() {
	local i padding
	padding=$(printf ' "%0250d"' {1..80})
	for ((i = 0; ; i++)); do
		echo "mark-$i- $(WAIT=15 post "r$((i % 3))" "k$i" "replace k$((i % 50)). 60 TXT \"mark-$i-\"$( ((i % 7)) || echo "$padding")")" >>sent &
		sleep 0.06
	done
}
# account NODE holds the log against the file "sent", whose lines begin with a change's mark and the status of an answer.
account() {
	cp sent answered
	expect B23 "later changes go on" published "$1" "later$RANDOM" 'replace later. 60 TXT "x"'
	timeout 60 "$halden" follow "${reading[@]}" --server "${url[$1]}" --from 1 --count "$(tip "$1")" --changes | grep -o 'mark-[a-z0-9]*-' | sort >published
	awk '$2 ~ /^2/ { print $1 }' answered | sort -u >confirmed
	awk '$2 ~ /^4/ { no[$1] } $2 !~ /^4/ { maybe[$1] } END { for (mark in no) if (!(mark in maybe)) print mark }' answered | sort >refused
	expect "B28 D3" "each of $(wc -l <confirmed) confirmed changes is published" test -z "$(comm -23 confirmed published)"
	expect D79 "each was confirmed with the number of its statement" test -z "$(awk '$2 ~ /^2/ && NF > 2 && !/"number"/' answered)"
	expect D3 "none of $(cut -d' ' -f1 answered | sort -u | wc -l) that were sent is published twice" test -z "$(uniq -d published)"
	expect "D25 D26" "none of $(wc -l <refused) that were refused is published" test -z "$(comm -12 refused published)"
	(($(wc -l <confirmed) >= 20)) || give_up "too few changes were confirmed to show anything"
}
# log_of NODE N prints a digest of all that a node serves of statements 1 to N.
log_of() { curl -s -m 5 -w '%{http_code}\n' "${url[$1]}/{statement,payload}/[1-$2]" | sha256sum; }
certified() {
	rm -rf certificates && curl -s -m 5 --create-dirs -o 'certificates/#1' "${url[$1]}/certificate/[1-$2]" &&
		"$halden" verify "${reading[@]}" --max-age 0 certificates/* >verify.log 2>&1
}
whole() { [ "$(log_of "$1" "$2")" = "$3" ] && certified "$1" "$2"; }

restart-all() {
	network --interval 200ms
	local all=(r0 r1 r2 w{0..9}) n i node missing=0
	writer &
	for i in 1 2 3 4 5 6; do
		sleep "1.$((RANDOM % 10))$((RANDOM % 10))"
		for node in r0 w0 w5; do get $node /checkpoint >"seen.$i.$node"; done
		crash "${all[@]}" && start "${all[@]}"
		moves r0 30 || break
	done
	kill %%
	expect "D30 B23" "the log goes on after every node is killed at once, six times" moves r0
	sleep 3
	for file in seen.*; do
		n=$(sed -n 2p "$file") && [ -n "$n" ] || continue
		for node in "${all[@]}"; do [ "$(get "$node" "/certificate/$n" | head -3)" = "$(head -3 "$file")" ] || missing=$((missing + 1)); done
	done
	expect "B8 B9 B10" "every node still serves each head that was seen just before a crash" test $missing = 0
	account r1
}

# flood ends with a long backlog, as the log crawls and leaders die, and then lets it drain.
flood() {
	network
	local recorder began wrong='is lost|and again in|is not in it|not as it was sent|was refused, and is|follows one|is not in the log|no statement named|sent again and again'
	"$REVIEW" record --dir "$net" --out flooded.jsonl --flood 3000 --writes 6 --for 55s &
	recorder=$!
	while [ -e /proc/$recorder/fd/1 ]; do
		pause w{6..9} && sleep 2.5 && resume w{6..9} && sleep 0.05
		((RANDOM % 5)) || { elect "${replicas[@]}" && crash "$leader" && start "$leader"; }
	done
	pause w{6..9} && sleep 2 && elect "${replicas[@]}"
	echo "        $(field "$leader" backlog) changes wait when the flood ends"
	resume w{6..9}
	"$REVIEW" record --dir "$net" --out drained.jsonl --writes 0 &
	recorder=$! began=$SECONDS
	expect D7 "the backlog drains" within 300 eval 'sleep 1; [ "$(field r0 backlog)" = 0 ]'
	echo "        after $((SECONDS - began)) s"
	sleep 15 && kill $recorder && wait $recorder
	cat flooded.jsonl drained.jsonl >record.jsonl
	"$REVIEW" check --roster "$net/roster" --record record.jsonl >review.txt 2>&1
	grep -E '(acknowledged changes|answers of 429|refused changes)$' review.txt | sed 's/^/    /'
	grep -q 'acknowledged changes$' review.txt || give_up "see review.txt"
	expect "B28 D3 D24 D25" "once drained, every acknowledged change is published, once and in order, and none that got 429" not grep -qE "$wrong" review.txt
}

# sudden-flood sends 3,000 changes of 2 KB within a third of a second, in an outage. The backlog holds 1.1 MB, or about 550 of them.
sudden-flood() {
	network && elect "${replicas[@]}" && pause w{6..9}
	local waiting
	"$REVIEW" record --dir "$net" --out record.jsonl --flood 3000 --writes 0 --reads 0 --for 35s
	elect "${replicas[@]}" && waiting=$(field "$leader" backlog)
	((waiting > 50)) || give_up "only $waiting changes wait"
	expect "D25 D67" "the authority holds no more than it says ($waiting changes wait)" test "$waiting" -le 600
	expect "B13 D25" "a small change is still taken" not is 429 post "$leader" small 'add small. 60 TXT "x"'
}

# lossy-hand-downs has four clients that each send a change as soon as the last has its receipt. Leader after leader loses 60% of its packets.
lossy-hand-downs() {
	local client round port clients=()
	network
	send() { is 200 ask "$(anyone)" /changes -H "$(bearer)" -H 'Prefer: respond-async' -H "Idempotency-Key: $1$2" --data-binary "replace $1. 60 TXT mark-$1-$2"; }
	chain() { local i; for ((i = 1; ; i++)); do until WAIT=1 send "$1" $i; do sleep 0.05; done; echo "mark-$1-$i" >>"$1.waiting"; [ ! -e ending ] || return; sleep 0.05; done; }
	for client in a b c d; do chain $client & clients+=($!); done
	for round in {1..6}; do
		must 60 all_vote && sleep 5 && elect "${replicas[@]}" && port=$(port_of "$leader")
		nft -f - <<<"table inet cut { chain in { type filter hook input priority 0; udp dport $port numgen random mod 5 > 1 drop; udp sport $port numgen random mod 5 > 1 drop; }; }" || give_up "no nft"
		within 15 find_leader "${others[@]}" && echo "$leader" >>heirs
		sleep 4 && heal
	done
	touch ending && must 60 eval '! kill -0 "${clients[@]}" 2>/dev/null' && publish r0 last 'add last. 60 TXT x' && [ -s heirs ] || give_up "no leader was replaced"
	timeout 60 "$halden" follow "${reading[@]}" $(servers r0) --from 1 --count "$(tip r0)" --changes >followed
	for client in a b c d; do
		expect "D3 D24 D402" "all $(wc -l <$client.waiting) changes of $client are published once and in order, through $(wc -l <heirs) changes of leader" cmp $client.waiting <(grep -o "mark-$client-[0-9]*" followed)
	done
}
