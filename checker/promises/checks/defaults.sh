# What the authority does unasked, and what it refuses unless an operator insists. Each must outlast the replicas' disks.

no_fault() { :; }
serial_at() { "$halden" lookup . "${reading[@]}" $(servers "$1") | awk '$4 == "SOA" { print $7 }'; }

# completed-changes repeats a change without a TTL or a serial, after its RRset has got another TTL.
completed-changes() {
	zone 1 old old 1 >first.zone && network --zone "$out/first.zone" --witnesses 4
	local change='add x. NS mark-added.' first fault node
	publish r0 short "$change" && first=$(receipt r0 short | grep -o '"number":[0-9]*[,}]') || give_up "no receipt"
	expect D185 "a change advances the serial" test "$(serial_at r0)" = 2
	expect D186 "an add without a TTL takes its RRset's" has r0 x. '\s60\s.*mark-added'
	expect D186 "one with another TTL is refused" within 20 is 422 post r1 other 'add x. 61 NS other.'
	KEEP=1 publish r1 longer 'replace x. 600 NS newer.'
	for fault in no_fault lost_disks; do
		$fault && moves r0 90 || give_up "the rebuild"
		for node in "${replicas[@]}"; do expect "D23 D185 D186" "$fault: a repeat at $node gets the first receipt" within 20 is "200.*$first" post "$node" short "$change"; done
	done
	expect "D3 D185" "no repeat has changed the zone, and serial=keep has kept the serial" eval '! has r0 x. mark-added && [ "$(serial_at r0)" = 2 ]'
	expect D187 "a removal that finds nothing exits with 3" exits 3 put 'remove mistyped.'
	expect D187 "its receipt names it" within 20 is '200.*"unmatched".*mistyped' post r2 takedown 'remove mistyped.'
	expect D187 "one that finds its name exits with 0, and so does its repeat" eval 'put --key once "remove n1." && put --key once "remove n1."'
	printf 'add cut. 60 A 192.0.2.1' >edits && { zone 20 old old 1 && printf 'cut. 60 A 192.0.2.1'; } >cut.zone
	expect D188 "edits without a final newline are refused" spurns newline --file edits
	expect D188 "and so is such a zone" spurns newline --zone cut.zone
}

right-to-force() {
	zone 1 old old 1 >first.zone && network --zone "$out/first.zone" --witnesses 4
	token r0 add plain && token r0 add strong --may-force || give_up "see tools.log"
	local fault
	force() { QUERY='?force=1' post r1 "$1$fault" 'replace x. 60 NS forced.' "$1.secret"; }
	for fault in no_fault lost_disks; do
		$fault && moves r1 90 || give_up "the rebuild"
		expect D189 "$fault: a named token cannot force" within 20 is 403 force plain
		expect "B29 D189" "$fault: one with --may-force can" within 20 is 200 force strong
	done
}

harmful-zones() {
	{ zone 1 old old 100 && seq -f "n%.0f. 60 DS 1 13 2 $(printf '%064d' 1)" 100; } >first.zone && network --zone "$out/first.zone" --witnesses 4
	expect D190 "the gate refuses NS records at a wildcard" spurns wildcard 'add *.w. 60 NS a.'
	expect D190 "a name below a DNAME record" spurns DNAME 'add d. 60 DNAME e.' 'add a.d. 60 TXT "x"'
	expect D190 "an SOA record with the same serial" spurns serial --serial keep 'replace . 60 SOA a. c. 1 1 1 1 1'
	strip() { seq -f 'remove n%.0f. DS' "$@" >edits; }
	strip 11
	expect D191 "the loss of 11 DS records of 100" spurns DS --file edits
	strip 8
	expect D191 "it lets 8 go" put --file edits
	strip 9 16
	expect D191 "but not 8 more" spurns DS --file edits
	elect "${replicas[@]}" && crash "$leader" && start "$leader" && must 30 all_vote
	expect "B20 D191" "nor once the leader has been restarted" spurns DS --file edits
}

# own_servers APEX SUFFIX takes the address of one of a zone's two servers away. BIND loads no such zone from a file.
own_servers() {
	printf '%s\n' "$1 60 SOA a$2 b. 1 1 1 1 1" "$1 60 NS "{a,b}"$2" {a,b}"$2 60 A 192.0.2.1" >first.zone && network --zone "$out/first.zone" --witnesses 4
	expect D190 "the gate refuses the loss of the address of one of the zone's two servers" spurns address "remove b$2"
	expect D190 "unless its NS record goes too" put "remove a$2" "remove $1 NS a$2"
}
own-servers() { own_servers tld. .tld.; }
own-servers-of-the-root() { own_servers . .; }

# handover-and-history gives every replica limits, so that none is known to keep the log.
handover-and-history() {
	network
	local node
	for node in "${replicas[@]}"; do keep_little "$node" && crash "$node" && start "$node" && must 30 all_vote; done
	abandon() { WITHIN=30s tell r0 roster abandon-history "$id"; }
	propose r0 && abandon && WITHIN=30s tell r0 roster withdraw || give_up "see above"
	writer &
	propose r0 && approve r0 w{0..6}
	expect "B30 D167" "the handover waits, though an earlier proposal of that roster had leave" not within 20 handed_over r0
	elect "${replicas[@]}"
	expect D167 "and the leader says why" eval 'get "$leader" /handover | jq -c .waits_for | grep history'
	crash "$leader" && start "$leader" && must 30 all_vote
	expect "B30 D167" "so does the next leader" not within 15 handed_over r0
	expect "B23 D167" "it comes after abandon-history" eval 'abandon; within 60 handed_over r0'
	kill %% && moves r0 && moves r0
	account r0
}

# serials-and-lost-disks puts an earlier zone back while the primary offers the later one, and takes the replicas' disks at once.
# Then the primary dies, and its standby goes on.
serials-and-lost-disks() {
	local secret node fault
	secret=$(openssl rand -base64 32) && (umask 077 && echo "hmac-sha256:halden:$secret" >tsig.key)
	version() { zone "$1" "$2" old 200 && echo 'a. 60 A 192.0.2.1'; }
	# offer PORT SERIAL SERVER
	offer() {
		[ -z "${pid[named]:-}" ] || crash named
		version "${@:2}" >primary.zone
		echo "controls { }; key halden { algorithm hmac-sha256; secret \"$secret\"; }; zone \".\" { type primary; file \"primary.zone\"; allow-transfer { key halden; }; notify no; };
			options { directory \"$out\"; pid-file none; session-keyfile none; recursion no; dnssec-validation no; check-integrity no; listen-on port $1 { 127.0.0.1; }; listen-on-v6 { none; }; };" >named.conf
		/usr/sbin/named -g -n 1 -c "$out/named.conf" >>named.log 2>&1 &
		pid[named]=$! && disown
	}
	offer 5353 100 old && network --zone "$out/primary.zone" --witnesses 4 && save "${replicas[@]}" && offer 5353 120 mistaken
	for node in "${replicas[@]}"; do
		printf '[primary]\naddress = "127.0.0.1:5353"\nstandby = "127.0.0.1:5354"\nzone = "."\ntsig_key = "%s"\nnotify = "127.0.0.1:536%s"\n' "$out/tsig.key" "${node#r}" >>"$(config "$node")"
		crash "$node" && start "$node" && must 30 all_vote
	done
	must 45 has r0 n1. mistaken && version 100 old >back.zone && put --zone back.zone --serial keep --force || give_up "$(cat said)"
	for fault in old_disks lost_disks; do
		$fault && moves r0 90 || give_up "the log does not go on"
		expect "B28 D161" "$fault: the version that was taken back is not published again" not within 15 has w0 n1. mistaken
	done
	offer 5354 121 standby
	expect D192 "the standby's higher version is published" within 75 has r0 n1. standby
}

# validating-bind runs BIND with the shipped file, first with the zone's key as its trust anchor, and then with another.
validating-bind() {
	local key other
	key=$(ldns-keygen -a ED25519 -k .) && other=$(ldns-keygen -a ED25519 -k .) && [ -n "${ISOLATED:-}" ] || give_up "no ldns-keygen, or no namespace"
	printf '%s\n' '. 60 SOA a. b. 1 1800 900 604800 60' '. 60 NS a.' 'a. 60 A 127.0.0.1' 't. 60 TXT "cosigned"' >plain.zone
	ldns-signzone -o . -f first.zone plain.zone "$key" && network --zone "$out/first.zone" --witnesses 4 && feed resolver --notify 127.0.0.1:53 && must 20 fed SOA
	trusting() {
		[ -z "${pid[named]:-}" ] || crash named
		echo "controls { }; trust-anchors { . static-key 257 3 15 \"$(awk '{ print $7 }' "$1.key")\"; };
			options { directory \"$out\"; pid-file none; session-keyfile none; dnssec-validation yes; listen-on { 127.0.0.1; }; listen-on-v6 { none; }; };
			include \"$root/e2e/testdata/earlier/bind.conf\";" >named.conf
		/usr/sbin/named -g -n 1 -c "$out/named.conf" >named.log 2>&1 &
		pid[named]=$! && disown && must 30 grep -q 'transferred serial' named.log
	}
	query() { dig @127.0.0.1 +time=1 +tries=1 t. TXT | tr '\n' ' '; }
	trusting "$key"
	expect D193 "BIND validates its answers" within 20 is '.*flags:[a-z ]* ad.*cosigned' query
	expect D13 "and the resolver is ready" within 20 ready_but_for_a_guard
	trusting "$other"
	expect D193 "with another anchor it gives no answer" not within 5 is '.*cosigned' query
	expect "D13 D193" "and /readyz says why" within 10 eval 'curl -s 127.0.0.1:9530/readyz | grep -q "cannot resolve or validate"'
}
