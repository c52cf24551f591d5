# Halden's own clients: what they keep in a folder, and what they make of a zone file.

# shared-mark has two clients share a folder. The one that began first has only a server that is cut off.
shared-mark() {
	network && publish r0 here 'add gone. 60 TXT "here"' && must 10 has w9 gone. here
	"$halden" monitor other. "${reading[@]}" $(servers w9) --state mark >>tools.log 2>&1
	"$halden" follow "${reading[@]}" $(servers w9) --state mark >followed 2>>tools.log &
	must 10 test -s followed && kill -STOP $! && sleep 2 && cut_off w9 && publish r0 gone 'remove gone.'
	must 10 is '.*absent' "$halden" lookup gone. "${reading[@]}" $(servers r0) --state mark 2>>tools.log
	kill -CONT $! && sleep 3
	expect "B11 D99" "no lookup with that folder gives the name again" not is '.*here' timeout 20 "$halden" lookup gone. "${reading[@]}" $(servers w9) --state mark 2>>tools.log
}

# shared-handover gives w0's name to a key that w0 has not approved. A client without a policy stores that handover.
shared-handover() {
	network && printf '%s\n' begin 'quorum witness-0' end >policy.txt
	look() { exits 0 timeout 30 "$halden" lookup x. "${reading[@]}" $(servers r0) --state shared "$@"; }
	must 20 look --policy policy.txt
	"$halden" keygen next --config "$(config w0)" >witness.line 2>>tools.log && crash w0 && start w0 || give_up keygen
	"$halden" roster next "$net/roster" witness.line >roster.next 2>>tools.log && exits 0 "$halden" roster propose roster.next "${writing[@]}" $(servers r0) || give_up "roster propose"
	id=$(openssl dgst -sha256 -binary roster.next | base64) && approve r0 w{1..7}
	must 60 handed_over r0 && moves r0 && moves r0 && must 20 look
	expect "D53 D100" "one with the policy and the same folder does not follow it" not look --policy policy.txt
}

# lied-to-resolver shows halden resolver a second log, which the authority and seven witnesses make from old disks.
lied-to-resolver() {
	network
	local forgers=(r0 r1 r2 w{3..9}) node
	resolver() { timeout 60 "$halden" resolver "${reading[@]}" $(servers r0) --data resolver --http 127.0.0.1:9530 >>resolver.log 2>&1; echo $? >status; }
	gives() { dig @127.0.0.1 -p 5300 +time=1 +tries=1 . AXFR | grep -q "$1"; }
	pause "${forgers[@]}" && sleep 0.5
	for node in "${forgers[@]}"; do cp -a "$(home $node)/data" $node.old; done
	resume "${forgers[@]}"
	resolver &
	publish r0 first 'add fork. 60 TXT "first"' && must 20 gives first
	crash w0 w1 w2 && roll_back "${forgers[@]}" && as_snapshots w{3..9} && start "${forgers[@]}" && publish r0 second 'add fork. 60 TXT "second"'
	expect "D58 D101" "it exits with 3" within 40 grep -qsx 3 status
	rm -f status; resolver &
	expect "D12 D101" "started again on that folder, it serves nothing of the second log" not within 5 gives second
	expect D101 "and does not run" within 5 grep -qsx '[1-9]' status
}

# odd-records sends zone files that a careless reader would alter. Each is refused, or comes out as BIND reads it.
odd-records() {
	zone 1 old old 1 >first.zone && network --zone "$out/first.zone" --witnesses 4
	local entry serial=1 taken=0
	"$halden" resolver "${reading[@]}" $(servers r0) --data resolver --http 127.0.0.1:9530 >>resolver.log 2>&1 &
	read_by_bind() { named-compilezone -q -i none -k ignore -n ignore -s full -o - . "$1" | sort; }
	transferred() { dig @127.0.0.1 -p 5300 +time=1 +tries=1 +unknownformat +onesoa +nocmd +nostats . AXFR >out.zone && grep -qi "$(printf %08X $serial)00000001" <(tr -d ' ' <out.zone); }
	while read -r entry; do
		{ zone $((++serial)) old old 1 && printf '%b\n' "$entry" && echo 'a. 60 A 192.0.2.1'; } >odd.zone
		exits 0 "$halden" submit "${writing[@]}" $(servers r0) --zone odd.zone --force || continue
		must 20 transferred && taken=$((taken + 1))
		expect "D43 D102" "${entry:0:60}" eval 'read_by_bind odd.zone >wanted; [ -s wanted ] && read_by_bind out.zone | cmp -s - wanted'
	done < <(printf 't. 60 TXT "%0300d"\n' 1 && cat <<-'END'
		t. 60 TXT "one" )
		$TTL 77\n$GENERATE 1-3 g$ A 192.0.2.$
		t. 60 TXT ( one\ntwo )
		t. 60 TXT "a\\059b" c\\ d
		t. 60 CAA 0 issue "a\\\\b"
		t. 60 LOC 52 22 23.999 N 4 53 32.001 E -2.00m 1m 10000m 10m
		t. 99999999999999999999 A 192.0.2.1
		t. 60 A 192.0.2.1\ru. 60 A 192.0.2.2
		t. 1h30m A 192.0.2.1
		t. 60 TYPE999 \\# 2 abcd
	END
	)
	((taken > 3)) || give_up "only $taken were taken"
}

# light-resolver counts up in one name, and asks a light resolver for it ten times a second. The resolver's
# first server is cut off at times, while the resolver and the leader are killed.
light-resolver() {
	network
	light() {
		"$halden" resolver --light "${reading[@]}" $(servers w9 r0 r1) --data light --max-age 20s >>resolver.log 2>&1 &
		pid[resolver]=$! && disown
	}
	counted() { dig @127.0.0.1 -p 5300 +short +time=3 +tries=1 count. TXT | sed -n 's/^"\(.*\)"$/\1/p'; }
	publish r0 count0 'replace count. 60 TXT "0"' && light && must 20 is 0 counted
	local n
	for ((n = 1; ; n++)); do published "r$((n % 3))" "count$n" "replace count. 60 TXT \"$n\"" && echo "$(now_ms) confirmed $n" >>history; done &
	while sleep 0.1; do echo "$(now_ms) read $(counted)" >>history; done &
	for round in 1 2 3; do
		sleep 3 && cut_off w9 && sleep 14 && crash resolver && light && sleep 3
		elect "${replicas[@]}" && crash "$leader" && start "$leader" && heal
	done
	kill %% %- && sort -sn history | awk 'NF == 3' >answers
	(($(grep -c read answers) > 50 && $(grep -c confirmed answers) > 15)) || give_up "too few answers"
	expect "B20 D195" "none of $(grep -c read answers) answers goes back" awk '$2 == "read" { if ($3 < last) exit 1; last = $3 }' answers
	expect "B22 D195" "none lacks a change that was confirmed over 11 s before" \
		awk '$2 == "confirmed" { at[$3] = $1 } $2 == "read" && ($3 + 1) in at && $1 > at[$3 + 1] + 11000 { exit 1 }' answers
	pause w{5..8}
	expect D195 "past --max-age it says SERVFAIL" within 30 is '.*SERVFAIL' dig @127.0.0.1 -p 5300 count. TXT
	resume w{5..8} && publish r0 last 'replace count. 60 TXT "1000"'
	expect "B23 D195" "and resumes by itself" within 20 is 1000 counted
}
