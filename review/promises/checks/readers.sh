# Readers that hold little: a light monitor, a name's history from an archive, and a resolver that polls.

# under_faults changes count. again and again, while witnesses are cut off, leaders die, and the given command does harm of its own.
# Each line of the file "confirmed" is a value, and the statement of its change.
under_faults() {
	local n
	for ((n = 1; ; n++)); do
		published "r$((n % 3))" "count$n" "replace count. 60 TXT \"$n\"" || continue
		echo "$n $(post "r$((n % 3))" "count$n" "replace count. 60 TXT \"$n\"" | grep -o '"number": *[0-9]*' | tr -dc 0-9)" >>confirmed
	done &
	local writer=$!
	for _ in 1 2 3; do
		sleep 3 && cut_off w9 && sleep 4 && "$@" && sleep 3
		elect "${replicas[@]}" && crash "$leader" && start "$leader" && heal
	done
	kill $writer && (($(wc -l <confirmed) > 10)) || give_up "too few changes"
	publish r0 last 'replace count. 60 TXT "1000"'
}

# all_in says whether each confirmed value is among the lines of a file.
all_in() { [ -z "$(cut -d' ' -f1 confirmed | sort | comm -23 - <(sort -u "$1"))" ]; }

owners() {
	network
	readers() {
		"$halden" monitor count. --light --every 1s --json "${reading[@]}" $(servers w9 r0 r1) --state light >>reports 2>>tools.log &
		pid[monitor]=$! && disown
		"$halden" archive "${reading[@]}" $(servers w9 r0 r1) --data archive --http 127.0.0.1:7481 >>archive.log 2>&1 &
		pid[archive]=$! && disown
	}
	again() { crash monitor archive && readers; }
	values() { jq -r '(.added // .edits // [])[]' "$1" | sed -n 's/.*TXT "\(.*\)"$/\1/p'; }
	past_of() { "$halden" history count. --json "${reading[@]}" "${@:2}" >"$1" 2>>tools.log; }
	readers && must 20 grep -qs '"records"' reports && must 20 test -s light/monitor
	under_faults again
	expect D280 "a light monitor that is killed again and again comes to the last change" within 30 grep -q '"1000' reports
	values reports >reported
	expect D280 "and has reported each of $(wc -l <confirmed) confirmed changes" all_in reported
	must 30 past_of indexed --server http://127.0.0.1:7481 && must 30 past_of replayed --replay $(servers r0 r1 r2)
	values indexed >listed
	expect D281 "an archive that was killed as often lists each of them" all_in listed
	expect D281 "in the statement that its receipt names" test -z "$(awk 'NF == 2' confirmed | sort | comm -23 - <(jq .number indexed | paste -d' ' listed - | sort))"
	expect D281 "and a replay finds the same" cmp <(jq -c 'del(.time)' indexed) <(jq -c 'del(.time)' replayed)
}

polling-resolver() {
	network
	polling() {
		"$halden" resolver --every 2s "${reading[@]}" $(servers w9 r0 r1) --data polling >>resolver.log 2>&1 &
		pid[resolver]=$! && disown
	}
	again() { crash resolver && polling; }
	served() { dig @127.0.0.1 -p 5300 +time=3 +tries=1 . AXFR | sed -n 's/^count\..*TXT\s"\(.*\)"$/\1/p'; }
	written() { find polling -type f -printf '%p %T@\n' | sort; }
	publish r0 count0 'replace count. 60 TXT "0"' && polling && must 20 is 0 served
	while sleep 0.1; do served >>answers; done &
	local reader=$!
	under_faults again
	expect D282 "it comes to the last change" within 20 is 1000 served
	kill $reader
	expect "B20 D282" "none of $(wc -l <answers) transfers goes back" sort -nc answers
	sleep 65 && written >before && sleep 10 # a snapshot that has changed is written within a minute
	expect D282 "and then it writes nothing" cmp before <(written)
}
