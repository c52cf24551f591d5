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

# kept-proofs takes a name through three values in turn, so that the zone's root comes back, and asks each kind of server at once.
kept-proofs() {
	network
	"$halden" archive "${reading[@]}" $(servers r0 r1 r2) --data archive --http 127.0.0.1:7481 >>archive.log 2>&1 &
	pid[archive]=$! url[archive]=http://127.0.0.1:7481 && disown
	must 30 is 200 ask archive /readyz
	"$halden" resolver --light "${reading[@]}" $(servers archive) --data light >>resolver.log 2>&1 &
	pid[resolver]=$! && disown
	local n node number edits=('remove turn.' 'replace turn. 60 TXT "one"' 'replace turn. 60 TXT "two"') values=('' one two)
	value_in() { grep -oE '"(one|two)"' | tr -d '"'; }
	# A light resolver uses a proof again for a moment. It must never get a false one. In an unsigned zone, an absent name gets extended error 21.
	dug() { dig @127.0.0.1 -p 5300 +time=3 +tries=1 turn. TXT >dug; { grep -q 'EDE: 21' dug || ! grep SERVFAIL dug >>wrong; } && [ "$(value_in <dug)" = "${values[n % 3]}" ]; }
	while sleep 0.02; do for node in archive r1 w0; do get $node /lookup/turn. && get $node /answer/0/turn.; done; done >/dev/null &
	for n in {1..24}; do
		KEEP=1 publish r0 "turn$n" "${edits[n % 3]}" && number=$(receipt r0 "turn$n" | grep -o '"number": *[0-9]*' | tr -dc 0-9)
		for node in archive r1 w0; do
			must 20 past $node $((number - 1))
			"$halden" lookup turn. "${reading[@]}" $(servers $node) >looked 2>>tools.log
			(($? != 1)) && [ "$(value_in <looked)" = "${values[n % 3]}" ] || echo "$n $node" >>wrong
		done
		within 11 dug || echo "$n light" >>wrong
	done
	expect "D63 D317" "each of 96 answers is true, and of the change just confirmed" test ! -s wrong
	same() { cmp <(get archive "$1") <(get r0 "$1"); }
	expect D309 "the archive has each statement and payload as a replica has it" eval '(for n in $(seq $number); do same /statement/$n && same /payload/$n || exit; done)'
	expect D309 "and says 503, not 404, of one that it lacks" is 503 ask archive /statement/$((number + 1000))
}

# cache-and-a-crowd has 100 readers ask the shipped cache for one statement too early, and again once it is published.
cache-and-a-crowd() {
	network && shipped_cache && must 10 is 200 ask front /checkpoint
	local n path
	crowd() { seq 100 | xargs -P 100 -I @ curl -s -o /dev/null -m 10 -w '%{http_code}\n' "${url[front]}$1" | sort -u | xargs; }
	n=$(($(tip r0) + 40))
	expect D318 "all get their 404 within 10 s, and do not pass two a second" is '404$' crowd /statement/$n
	expect D318 "and all get a run that ends at the head" is '200$' crowd /entries/1/$n
	while sleep 0.05; do for path in statement certificate payload; do get front /$path/$n; done; get front /entries/1/$n; done >/dev/null &
	must 60 past r0 $((n - 1)) && must 5 past r1 $((n - 1)) && must 5 past r2 $((n - 1)) && kill %%
	for path in statement certificate payload; do expect "D55 D76 D318" "no 404 for its $path outlasts the publication" is 200 ask front /$path/$n; done
	expect "D56 D318" "nor does the short run" eval 'get front /entries/1/$n | grep -ax "number $n" >/dev/null'
}

# own-views gives BIND a view of the operator's with the shipped file for a zone, beside forwarders.
own-views() {
	network && "$halden" setup resolver --root . --zone-name tld "${reading[@]}" $(servers r0) >>tools.log 2>&1 || give_up "see tools.log"
	accepts() {
		echo "options { directory \"$out\"; forwarders { 127.0.0.2; }; }; view own { $1 }; ${2:-}" >named.conf
		exits 0 named-checkconf named.conf
	}
	local file="include \"$out/etc/halden/bind.conf\";"
	expect D319 "BIND takes a view that includes bind.conf" accepts "$file"
	expect D319 "but not that file outside its views" not accepts '' "$file"
}

# as_unit UNIT runs what systemd would on the machine in ./machine, from the units in $UNITS. Such a unit is halden-light@tld.
as_unit() {
	local file=${UNITS:-$root/deploy}/${1%@*}.service unit
	[[ $1 != *@* ]] || { file=${UNITS:-units}/${1%@*}@.service && { [ -n "${UNITS:-}" ] || { mkdir -p units && "$root/deploy/templates" "$out/units"; }; }; }
	unit=$(sed -z 's/\\\n//g' "$file" | sed "s,/usr/\(local/\)\?bin/halden,$halden,; s,\([ =-]\)/\(etc\|var/lib\)/,\1$out/machine/\2/,g; s,%i,${1#*@},g; s,%t,$out/machine/run,g")
	(
		while IFS= read -r setting; do export "$setting"; done < <(
			sed -n 's/^Environment=//p' <<<"$unit"
			sed -n 's/^EnvironmentFile=-\?//p' <<<"$unit" | xargs grep -hs '^[A-Z]')
		eval "exec $(sed -n 's/^ExecStart=//p' <<<"$unit")"
	) >>"$1.log" 2>&1 &
	pid[$1]=$! && disown
}

# archive counts up in one name, and reads it from an archive that is killed, paused and emptied, while the leader is killed too.
archive() {
	network
	"$halden" setup archive --root machine "${reading[@]}" $(servers r0 r1 r2) >>tools.log 2>&1 && as_unit halden-archive || give_up "see tools.log"
	url[archive]=http://127.0.0.1:7481
	counted() { "$halden" lookup count. "${reading[@]}" $(servers archive) 2>/dev/null | sed -n 's/.*TXT.*"\(.*\)"$/\1/p'; }
	publish r0 count0 'replace count. 60 TXT "0"' && must 30 is 0 counted
	local n last
	for ((n = 1; ; n++)); do published "r$((n % 3))" "count$n" "replace count. 60 TXT \"$n\""; done &
	while sleep 0.1; do counted >>answers; done &
	for round in 1 2; do
		sleep 3 && crash halden-archive && as_unit halden-archive
		sleep 3 && pause halden-archive && elect "${replicas[@]}" && crash "$leader" && start "$leader" && sleep 3 && resume halden-archive
		sleep 3 && crash halden-archive && rm -rf machine/var/lib/halden-archive && as_unit halden-archive
	done
	kill %% %- && (($(sort -u answers | wc -l) > 5)) || give_up "too few answers"
	expect "B20 D309" "none of $(wc -l <answers) answers goes back" sort -cn answers
	publish r0 last 'replace count. 60 TXT "1000"' && must 20 past r0 0 && last=$(tip r0)
	expect D309 "it catches up by itself" within 30 is 1000 counted
	must 20 past archive "$last"
	whole_log() { "$halden" follow "${reading[@]}" $(servers "$1") --from 1 --count "$last" --changes | grep TXT; }
	whole_log r0 >original
	must 30 is 200 ask archive "/full/certificate/$last"
	crash "${replicas[@]}"
	expect D309 "without the replicas it serves every change, and a full certificate" eval 'whole_log archive | cmp - original && is 200 ask archive "/full/certificate/$last"'
	"$halden" export zone "${reading[@]}" $(servers archive) --state state >>tools.log 2>&1
	expect D309 "halden export writes a zone that BIND loads, with the last change" eval 'named-checkzone -qi none . zone && grep -q "^count\..*\"1000\"" zone'
}

# several-zones has a whole copy of the root, and a light resolver for a zone within it, on one machine.
several-zones() {
	network
	printf '$ORIGIN tld.\n@ 60 SOA ns h 1 60 60 600 60\n@ 60 NS ns\nns 60 A 192.0.2.1\n' >tld.zone
	"$halden" dev --dir second --zone tld.zone --witnesses 4 --listen 127.9.0.2:8080 >second.log 2>&1 &
	must 90 test -s second/nodes.json
	for n in $(jq '.[].pid' second/nodes.json); do pid[second$n]=$n; done
	"$halden" setup resolver --root machine "${reading[@]}" $(servers r0 r1) >>tools.log 2>&1 || give_up "see tools.log"
	expect D380 "setup takes the second zone's name from its log" within 30 eval \
		'exits 0 "$halden" setup resolver --light --root machine --roster second/roster --server http://127.9.0.2:8080 && test -s machine/etc/halden/zones/tld/roster.txt'
	as_unit halden-resolver && as_unit halden-light@tld
	in_root() { dig @127.0.0.1 -p 5300 . AXFR | grep -q "^$1\."; }
	in_tld() { dig @127.0.0.1 -p 5301 +short "$1.tld" TXT | grep -q "$1"; }
	to_tld() { exits 0 "$halden" submit --server http://127.9.0.2:8080 --token-file second/token "add $1.tld. TXT $1"; }
	publish r0 one 'add one. 60 TXT "one"' && must 30 to_tld two
	expect D380 "each zone gets its own changes" within 30 eval 'in_root one && in_tld two && not in_root two.tld'
	crash halden-resolver "${replicas[@]}" && must 30 to_tld three
	expect "B20 D380" "one goes on without the other's resolver and replicas" within 30 in_tld three
}

# several-logs has one machine witness two logs, each of which needs its signature. Each witness in turn is killed and paused, while both logs take changes.
several-logs() {
	local log other n i=0
	declare -A unit=([tld]=halden-witness [gov]=halden-witness@gov) instance=([gov]=--instance=gov)
	for log in tld gov; do
		printf '$ORIGIN %s.\n@ 60 SOA ns h 1 60 60 600 60\n@ 60 NS ns\nns 60 A 192.0.2.1\n' $log >$log.zone
		{
			"$halden" setup witness ann ${instance[$log]:-} --root machine --country NL --address 127.0.0.1:740$i --authorities 127.0.0.1:750$i >$log.line &&
				"$halden" setup authority nic.example/$log $log.line --root $log --zone $log.zone --authorities 127.0.0.1:750$i --http 127.0.0.1:758$i >$log.roster &&
				"$halden" setup witness ${instance[$log]:-} --root machine --roster $log.roster
		} >>tools.log 2>&1 || give_up "see tools.log"
		echo "audit_log = \"$out/$log.audit\"" >>"machine/var/lib/halden/${unit[$log]#*-}/witness.toml"
		mkdir -p "machine/run/${unit[$log]}" && as_unit "${unit[$log]}"
		"$halden" authority --config $log/var/lib/halden/authority/authority.toml >>$log.log 2>&1 &
		pid[$log]=$! url[$log]=http://127.0.0.1:758$i url[${unit[$log]}]=http://127.0.0.1:$((7480 + 2 * i)) i=1 && disown
	done
	expect D390 "the second witness has keys of its own" test -z "$(cut -d' ' -f4- tld.line gov.line | tr ' ' '\n' | sort | uniq -d)"
	for log in tld gov; do
		must 90 past $log 2
		for ((n = 1; ; n++)); do
			exits 0 "$halden" submit --wait --server "${url[$log]}" --token-file $log/var/lib/halden/authority/token "add n$n.$log. TXT $n" && echo $n >>$log.confirmed
		done &
	done
	for log in tld gov; do
		other=$([ $log = tld ] && echo gov || echo tld)
		crash "${unit[$log]}"
		expect "B20 D390" "$other goes on while the witness of $log is dead" moves $other
		as_unit "${unit[$log]}"
		expect "B23 D390" "$log resumes with its witness" moves $log
		pause "${unit[$log]}" $log
		expect "B20 D390" "$other goes on while all of $log is paused" moves $other
		resume "${unit[$log]}" $log
		expect "B23 D390" "and $log resumes again" moves $log
	done
	kill $(jobs -p)
	served() { timeout 60 "$halden" follow --roster $log.roster $(servers "${unit[$log]}") --from 1 --count "$n" --changes | sed -n 's/.*TXT "\(.*\)"$/\1/p' >$log.served; }
	for log in tld gov; do
		cp $log.confirmed confirmed && (($(wc -l <confirmed) > 3)) || give_up "too few changes"
		must 20 eval 'n=$(tip $log); ((n > 0))' && served
		expect D390 "the witness of $log serves each of its $(wc -l <confirmed) confirmed changes" all_in $log.served
		expect "B6 D390" "and has signed one statement at each number" eval '[ -s $log.audit ] && [ -z "$(cut -d" " -f1,4 $log.audit | sort -u | cut -d" " -f1 | uniq -d)" ]'
	done
}

# many-names has a monitor with a whole copy watch 100,000 names from a file, and kills it again and again.
many-names() {
	network && { seq -f 'customer%.0f.' 99999 && echo count.; } >names
	watch() {
		"$halden" monitor --names names --every 1s --json "${reading[@]}" $(servers w9 r0 r1) --state watched >>reports 2>>tools.log &
		pid[monitor]=$! && disown
	}
	again() { crash monitor && watch; }
	watch && must 60 test -s watched/monitor
	under_faults again
	expect D393 "it comes to the last change" within 60 grep -q '"1000' reports
	jq -r '.added[]?' reports | sed -n 's/.*TXT "\(.*\)"$/\1/p' >reported
	expect D393 "and has reported each of $(wc -l <confirmed) confirmed changes" all_in reported
}

# archived-evidence has an archive follow an authority that has equivocated.
archived-evidence() {
	equivocate && must 20 evidence_at w5
	"$halden" setup archive --root machine "${reading[@]}" $(servers w5) >>tools.log 2>&1 && as_unit halden-archive || give_up "see tools.log"
	url[archive]=http://127.0.0.1:7481
	expect D388 "the archive serves the evidence" within 90 evidence_at archive
	crash halden-archive w5 && as_unit halden-archive
	expect "B30 D388" "also after a crash, with its server gone" within 20 evidence_at archive
	get archive /evidence >proof
	expect D388 "and halden verify finds it true" exits 0 "$halden" verify "${reading[@]}" proof
}
