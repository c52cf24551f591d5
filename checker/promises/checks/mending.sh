# What the guides promise of mirrors, of the front, of a hidden primary's serials and of handovers in which nobody stays.

# nobody-stays replaces all four witnesses. Those stop as the roster changes, and the replicas lose their disks.
nobody-stays() {
	network --witnesses 4 && must 40 past r0 20
	local i last sum next=(w10 w11 w12 w13)
	for i in 10 11 12 13; do
		mkdir "$(home w$i)" && cp "$net/roster" "$(home w$i)" && url[w$i]=http://127.0.0.1:191$i
		"$halden" keygen witness "new-$i" --country NL --dir "$(home w$i)" --address "127.0.0.1:190$i" --http "127.0.0.1:191$i" \
			--authorities "$(address r0),$(address r1),$(address r2)" >"w$i.line" 2>>tools.log || give_up keygen
	done
	"$halden" roster next "$net/roster" w1?.line --remove=witness-{0..3} >roster.next 2>>tools.log && tell r0 roster propose roster.next >>tools.log || give_up "roster propose"
	last=$(tip r0) && sum=$(log_of r0 "$last")
	id=$(openssl dgst -sha256 -binary roster.next | base64) && start "${next[@]}" && approve r0 w{0..2}
	expect D127 "the roster takes office within four minutes" within 240 handed_over r0
	crash w{0..3} && moves r0 && "$halden" roster fetch "${reading[@]}" $(servers r0) >"$net/roster.now" 2>>tools.log || give_up "roster fetch"
	wipe "${replicas[@]}" && FLAGS=--rebuild start "${replicas[@]}" && moves r0 100 || give_up "the rebuild"
	expect "B8 B30 D167" "and the whole log is there" within 60 whole r0 "$last" "$sum"
}

# evidence-in-a-mirror has every write to a witness's data folder fail while the evidence comes.
evidence-in-a-mirror() {
	seal() {
		crash w9 && small_disk w9 48m && start w9 && must 20 is 200 ask w9 /readyz && not evidence_at w9 || give_up "the evidence came too soon"
		strace -f -qq -o strace.log -p "${pid[w9]}" $(find "$(home w9)/data" -printf '-P %p ') -P "$(home w9)/data/evidence" \
			-e trace=write,pwrite64,renameat -e inject=write,pwrite64,renameat:error=EIO &
		fill w9 && sleep 1
	}
	MEANWHILE=seal equivocate
	must 30 evidence_at w9 && get w9 /evidence >proof
	crash r0 r1 r2 w{0..9}
	! grep -rqaF "$(head -1 proof)" "$(home w9)/data" || give_up "the disk has taken the evidence"
	start w9
	expect "B30 D156" "evidence that the disk refused outlasts a crash of every node" within 10 evidence_at w9
}

resolver-with-a-mirror() {
	network && printf '%s\n' begin 'quorum witness-0' end >policy.txt && mkdir resolver.mirror
	change() { put "replace moved. 60 TXT \"$1\"" || give_up "$(cat said)"; }
	mirrored() { HALDEN_MIRROR=$out/resolver.mirror feed strict --policy policy.txt; }
	change zeroth && mirrored && must 20 fed zeroth && sleep 1 && crash resolver && cp -a strict strict.old
	change first && mirrored && must 20 fed first && sleep 1 && crash w0 && sleep 3 && change second && mirrored
	expect D157 "while its policy is unmet, a resolver that restarts serves the zone that its mirror names" within 15 fed first
	crash resolver && rm -r strict && mv strict.old strict && mirrored
	expect "B27 D157" "but not that of an old disk" not within 10 fed SOA
	start w0
	expect D52 "it resumes by itself" within 30 fed second
}

front-and-a-pause() {
	network && elect "${replicas[@]}"
	{
		echo "daemon off; master_process off; pid front.pid; events {} http { access_log off; $(printf '%s_temp_path front.tmp; ' client_body proxy fastcgi uwsgi scgi)"
		sed "s|192.0.2.1:7443|${url[${others[0]}]#http://}|; s|192.0.2.2:7443|${url[${others[1]}]#http://}|; s|192.0.2.3:7443|${url[$leader]#http://}|
			s/443 ssl/127.0.0.1:6443/; /ssl_/d; s/https:/http:/" "$root/deploy/nginx/authority.conf"
		echo '}'
	} >front.conf
	/usr/sbin/nginx -e stderr -p "$PWD" -c front.conf 2>front.log &
	pid[front]=$! url[front]=http://127.0.0.1:6443 && disown && must 10 is 200 ask front /time
	pause "${others[0]}"
	local path
	for path in /time /head /checkpoint /roster /lookup/x /entry/2 /payload/2 /entries/1/2 /consistency/1/2; do
		WAIT=9 expect "B21 D158" "$path is served within 9 s" is 200 ask front $path
	done
	grep -q 'timed out' front.log || give_up "no read met the paused replica"
}

# primarys-serials has BIND offer versions that were sent by hand, that are repaired, and that come after the serial was put back.
primarys-serials() {
	local secret node
	secret=$(openssl rand -base64 32) && (umask 077 && echo "hmac-sha256:halden:$secret" >tsig.key)
	version() { zone "$1" "$2" old "${3:-200}" && echo 'a. 60 A 192.0.2.1'; }
	offer() {
		[ -z "${pid[named]:-}" ] || crash named
		version "$@" >primary.zone
		echo "controls { }; key halden { algorithm hmac-sha256; secret \"$secret\"; }; zone \".\" { type primary; file \"primary.zone\"; allow-transfer { key halden; }; notify no; };
			options { directory \"$out\"; pid-file none; session-keyfile none; recursion no; dnssec-validation no; check-integrity no; listen-on port 5353 { 127.0.0.1; }; listen-on-v6 { none; }; };" >named.conf
		/usr/sbin/named -g -n 1 -c "$out/named.conf" >>named.log 2>&1 &
		pid[named]=$! && disown
	}
	by_hand() { put "$@" && moves r0 || give_up "$(cat said)"; }
	refusals() { cat "$net"/authority-*/log | grep -c "cannot follow the primary.*$1"; }
	undone() { is '.*old\.' "$halden" lookup x. "${reading[@]}" $(servers w0); }
	offer 100 old && network --zone "$out/primary.zone" --witnesses 4 && offer 101 second
	for node in "${replicas[@]}"; do
		printf '[primary]\naddress = "127.0.0.1:5353"\nzone = "."\ntsig_key = "%s"\nnotify = "127.0.0.1:536%s"\n' "$out/tsig.key" "${node#r}" >>"$(config "$node")"
		crash "$node" && start "$node" && must 30 all_vote
	done
	must 45 has r0 n1. second && offer 102 short 10 && must 45 eval '(($(refusals delegations) > 0))' && offer 102 repaired
	expect D159 "a version that is repaired under its serial is published, with no restart" within 45 has r0 n1. repaired
	version 110 sent >sent.zone && by_hand --zone sent.zone && by_hand 'replace x. 60 NS byhand.'
	elect "${replicas[@]}" && crash "$leader" && start "$leader" && must 30 all_vote && offer 109 sent
	expect D160 "a version that was sent by hand is refused, with advice" within 45 eval '(($(refusals "raise the serial") > 0))'
	offer 110 sent
	expect "B28 D160" "and undoes no change by hand" not within 35 undone
	offer 120 fourth && must 45 has r0 n1. fourth
	version 50 back >back.zone && by_hand --zone back.zone --serial keep --force && by_hand 'replace x. 60 NS byhand.'
	crash "${replicas[@]}" && start "${replicas[@]}" && must 30 all_vote
	expect "B28 D161" "after the serial is put back, the last version is not published again" not within 35 undone
	offer 102 repaired
	expect "B28 D161" "nor is an earlier one" not within 35 undone
	version 5 anew >anew.zone && by_hand --zone anew.zone --serial keep --force && offer 5 anew && exits 0 "$halden" serial 5 "${writing[@]}" $(servers r0) && offer 6 onward
	expect D162 "serials begin anew with a version that was sent by hand, and an order" within 45 has r0 n1. onward
}

nsec-zones() {
	local key
	key=$(ldns-keygen -a ED25519 -k .) || give_up "no ldns-keygen"
	# sign SERIAL [FLAG…] prints a zone with NSEC and a wildcard.
	sign() {
		{ zone "$1" old old 20 && printf '%s\n' '*.w. 60 TXT "wild"' 'b.w. 60 TXT "wild"'; } >plain.zone
		ldns-signzone "${@:2}" -o . -f signed.zone plain.zone "$key" 2>>tools.log && cat signed.zone
	}
	sign 1 >first.zone && network --zone "$out/first.zone" --witnesses 4
	sign 2 | awk '!($1 == "n5." && ($4 == "NSEC" || $5 == "NSEC"))' >next.zone
	expect D163 "the gate refuses NSEC records that are no whole chain" spurns NSEC --zone next.zone
	sign 2 | awk '$4 == "RRSIG" && $5 == "TXT" { if ($1 == "b.w.") next; print; $1 = "b.w." } 1' >next.zone
	expect D163 "a wildcard's signature at another name" spurns 'signature|wildcard' --zone next.zone
	sign 2 -i "$(date -ud '2 hours' +%Y%m%d%H%M%S)" >next.zone
	expect D163 "and signatures that all begin in two hours" spurns signature --zone next.zone
	sign 2 >next.zone
	expect D163 "a sound zone is taken" put --zone next.zone
}

# overtaken-orders has an order arrive after the order that was to take it back, and found nothing.
overtaken-orders() {
	network && openssl rand -hex 24 >late.secret && "$halden" roster next "$net/roster" --remove witness-9 >roster.next 2>>tools.log || give_up "roster next"
	local sent
	sent=$(now_ms) && revoked_again r0 late && is '2|404' decree r0 /handover -X DELETE || give_up "no answer"
	SENT='' expect "B29 D164" "without a date, a token is not added after its revocation" not regrant r0 late
	SENT='' expect "B29 D164" "nor a roster proposed after its withdrawal" is 428 decree r0 /handover -X PUT --data-binary @roster.next
	SENT=$sent expect "B29 D164" "with its date, the token is not added either" not regrant r0 late
	SENT=$sent expect "B29 D164" "nor the roster proposed" is 503 decree r0 /handover -X PUT --data-binary @roster.next
	expect D164 "neither takes effect later" eval 'sleep 2; unlisted r0 late && ! proposed r0'
}

# unread-damage zeroes a page of old history at the one replica that is to keep it, and removes the other as soon as that one starts.
unread-damage() {
	network --interval 30ms
	local node n sum pruning=(r2 w{0..9})
	for node in "${pruning[@]}"; do keep_little "$node"; done
	crash "${pruning[@]}" && start "${pruning[@]}"
	for node in "${pruning[@]}"; do must 900 is 307 ask "$node" /statement/200; done
	n=$(tip r0) && sum=$(log_of r0 "$n") && crash r1
	dd if=/dev/zero of="$(home r1)/data/ledger.history.0" bs=4096 seek=8 count=1 conv=notrunc status=none && start r1
	may_destroy() { "$halden" replica remove "$(address r0)" "${writing[@]}" $(servers r2) 2>&1 | grep -q 'destroy its data folder'; }
	expect "D33 D154" "the removal succeeds in the end" within 120 may_destroy
	wipe r0
	expect "B8 B30 D154" "and the replica that stays has the whole log" within 20 whole r1 "$n" "$sum"
}

# burst-and-lost-disks has a change without a date refused after 5,000 others, and then takes the replicas' disks.
burst-and-lost-disks() {
	network && publish r0 obstacle 'add x. 60 TXT "here"'
	local change='add x. 60 CNAME mark-refused.' node
	other_refusals && must 30 is 422 post r0 doomed "$change" && publish r0 cleared 'remove x.'
	lost_disks && moves r0 90 || give_up "the rebuild"
	for node in "${replicas[@]}"; do expect "D26 D130 D165" "$node does not confirm a copy of it" is '503|422' post "$node" doomed "$change"; done
	expect "D26 D165" "nor is it published" eval 'moves w0 && moves w0 && [ "$(copies w0 mark-refused)" = 0 ]'
	expect "B23 D165" "a change with a date is taken" within 40 eval 'is 200 post_as_of r1 anew "$change" "$(now_ms)"'
}

# further-replica copies a replica that listens for TLS and NOTIFY at an address which the new machine lacks.
further-replica() {
	local folder=var/lib/halden/authority
	{
		"$halden" setup --root w witness w --country NL --address 127.0.0.1:7411 --authorities 127.0.0.1:7401 >w.line &&
			"$halden" setup --root a authority halden.example/root w.line --zone "$root/internal/dns/zone/example.zone" --authorities 127.0.0.1:7401 --http 127.0.0.1:7481 >roster &&
			(umask 077 && cd a/$folder && echo "hmac-sha256:halden:$(openssl rand -base64 32)" >tsig.key &&
				openssl req -x509 -newkey ed25519 -nodes -subj /CN=a -keyout tls.key -out tls.crt) &&
			printf '%s\n' '[primary]' 'address = "127.0.0.1:5399"' 'zone = "."' 'tsig_key = "tsig.key"' 'notify = "192.0.2.1:5353"' \
				'[https]' 'listen = "192.0.2.1:7443"' 'certificate = "tls.crt"' 'key = "tls.key"' >>a/$folder/authority.toml &&
			"$halden" setup --root a export | "$halden" setup --root b replica 127.0.0.1:7402 --http 127.0.0.1:7482
	} 2>>tools.log || give_up "see tools.log"
	"$halden" authority --config b/$folder/authority.toml >b.log 2>&1 &
	pid[b]=$! && disown
	expect D153 "the new replica serves TLS at that port" within 10 curl -fks -m 2 -o /dev/null https://127.0.0.9:7443/healthz
	expect D153 "and listens for NOTIFY at the other" within 5 eval 'ss -Hlun "sport = 5353" | grep -q .'
}

# far-keeper adds a replica that is 200 ms from the only node with the oldest history, and near all the others. FAR=0 is the control.
far-keeper() {
	network --interval 30ms --witnesses 16
	local port detour=19500
	prune r1 r2 w{0..15}
	recruit r3 && port=$(address r0 | cut -d: -f2)
	while ss -Hlun "sport = $detour" | grep -q .; do ((detour++)); done # halden dev may have given it to a node
	"$here/detour" "$detour" 19003 "$port" "${FAR:-200}" 2>detour.log &
	pid[detour]=$! && disown && must 10 eval 'ss -Hlun "sport = $detour" | grep -q .'
	[ -n "${ISOLATED:-}" ] && nft -f - <<<"table ip far { chain out { type filter hook output priority 0; meta mark != 1 udp sport 19003 udp dport $port udp dport set $detour; }; }" || give_up "no nft, or no namespace"
	lists r{0..3} && admit r1 r3 && start r3 && settled r{0..3} && moves r3
	expect "B9 B23 D33" "the newcomer has the whole log within three minutes" within 180 eval '[ "$(field r3 "catchup | .missing_statements + .missing_certificates")" = 0 ]'
	WITHIN=30s expect "D33 D103" "and the far replica can then be removed" tell r1 replica remove "$(address r0)"
}

# reversal-and-lost-disks sends copies of an order, with and without its date, after its reversal and then a restart or a rebuild.
reversal-and-lost-disks() {
	local node fault sent
	network && sent=$(now_ms) && grant r0 gone && token r0 revoke gone || give_up "see tools.log"
	restart() { crash "${replicas[@]}" && start "${replicas[@]}"; }
	for fault in restart lost_disks; do
		$fault && moves r0 90 && must 30 all_vote || give_up "the log does not go on"
		for node in "${replicas[@]}"; do
			SENT='' expect "B29 D131 D170" "$fault: $node does not add the revoked token again without a date" not regrant "$node" gone
			SENT=$sent expect "B29 D112 D170" "$fault: nor with its first date" not regrant "$node" gone
		done
		expect "D35 D170" "$fault: it stays revoked" within 10 unlisted r0 gone
	done
}

# anothers-disk starts a replica on an old copy of the leader's data folder, while changes are sent.
anothers-disk() {
	network && elect "${replicas[@]}"
	local old=$leader copy=${others[0]}
	writer &
	save "$old" && must 20 all_vote && moves "$old" && cp -a "$old.old" "$copy.old" && roll_back "$copy" && start "$copy"
	expect "B24 D169" "it comes to vote again" eval 'sleep 3; within 60 all_vote'
	crash "$old"
	expect "B23 D169" "and makes a majority with the third" moves "$copy" 30
	kill %% && moves "$copy" && moves "$copy"
	account "$copy"
}

odd-edits() {
	network --witnesses 4
	local owner
	for owner in @ '"x".' '(x).' 'x;y.'; do expect D171 "the owner $owner is refused" not put "add $owner 60 TXT \"x\""; done
	put 'add x. 60 NS NS.Example.' && put 'add x. 60 NS other.example.' || give_up "$(cat said)"
	expect D172 "the removal of a record that is there in other capitals is refused" not put 'remove x. NS ns.example.'
	expect D172 "in its own it is taken" eval 'put "remove x. NS NS.Example." && ! has r0 x. NS.Example'
}
