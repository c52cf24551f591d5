# What the gate and the resolver make of odd and falsely signed zones, and a resolver that starts again.

# feed FOLDER [FLAG…] runs halden resolver anew, and fed PATTERN succeeds if its zone has that.
feed() {
	[ -z "${pid[resolver]:-}" ] || crash resolver
	"$halden" resolver "${reading[@]}" $(servers r0) --data "$1" --http 127.0.0.1:9530 "${@:2}" >>resolver.log 2>&1 &
	pid[resolver]=$! && disown
}
fed() { dig @127.0.0.1 -p 5300 +time=1 +tries=1 +noidnout . AXFR | grep -q "$1"; }
# A resolver with a copy or a stub zone has no guard, which /readyz says first. This succeeds if it says nothing else.
ready_but_for_a_guard() {
	local said
	said=$(curl -s -m 10 127.0.0.1:9530/readyz) && [[ $said == serving* || $said == *"resolver is guarded"* && $said != *besides,* ]]
}
held_back() { [[ $(curl -s -m 3 127.0.0.1:9530/readyz) == *broken* ]]; }
put() { "$halden" submit "${writing[@]}" $(servers r0) "$@" >said 2>&1; }
# spurns PATTERN ARGUMENT… succeeds if the change is refused for that reason.
spurns() { ! put "${@:2}" && { grep -qiE "$1" said || ! sed 's/^/        /' said; }; }

signed-zones() {
	local ksk zsk other
	ksk=$(ldns-keygen -a ED448 -k .) && zsk=$(ldns-keygen -a ED448 .) && other=$(ldns-keygen -a ED448 -k .) || give_up "no ldns-keygen"
	# sign SERIAL DIGIT KEY… prints a zone with NSEC3, in which x has a DS record of that digit.
	sign() {
		{ zone "$1" old old 20 && echo "x. 60 DS 1 13 2 $(printf "$2%.0s" {1..64})"; } >plain.zone
		ldns-signzone -n -t 0 -o . -f signed.zone plain.zone "${@:3}" 2>>tools.log && cat signed.zone
	}
	sign 1 1 "$ksk" "$zsk" >first.zone && network --zone "$out/first.zone" --witnesses 4 && feed running && must 20 fed NSEC3
	expect D123 "the gate refuses a false Ed448 signature" spurns 'signature' "replace x. 60 DS 1 13 2 $(printf '2%.0s' {1..64})"
	expect D123 "a broken NSEC3 chain" spurns NSEC3 --serial keep 'remove n1.'
	sign 2 1 "$other" "$zsk" >next.zone
	expect D123 "and keys that no present key-signing key signs" spurns 'key-signing' --zone next.zone
	sign 2 2 "$ksk" "$zsk" >next.zone && { cat next.zone && grep -P '^x\.\t.*RRSIG\tDS' first.zone; } >both.zone
	expect D149 "and a false signature beside a true one" spurns signature --zone both.zone
	put --zone both.zone --force || give_up "$(cat said)"
	expect "D14 D149" "if that is forced, the resolver holds it back" eval 'within 10 held_back && ! fed 22222222'
	sign 3 3 "$ksk" "$zsk" >next.zone
	expect D123 "a sound zone is taken, and fed" eval 'put --zone next.zone && within 10 fed 33333333'
	sign 4 4 "$ksk" "$zsk" | awk -v tag="$((10#${ksk##*+}))" '!($4 == "RRSIG" && $5 == "DNSKEY" && $11 == tag)' >next.zone
	ldns-signzone -A -n -t 0 -o . -f signed.zone plain.zone "$ksk" "$zsk" && awk -v tag="$((10#${zsk##*+}))" '$4 == "RRSIG" && $5 == "DNSKEY" && $11 == tag' signed.zone >>next.zone
	put --zone next.zone --force && feed empty || give_up "$(cat said)"
	expect "D14 D146" "a resolver with an empty folder refuses a zone whose key-signing key does not sign" eval 'within 10 held_back && ! fed SOA'
}

# first-signatures has a signer's first version displace an unsigned placeholder of the root zone, in a log that is no replay.
first-signatures() {
	local ksk zsk
	ksk=$(ldns-keygen -a ECDSAP256SHA256 -k .) && zsk=$(ldns-keygen -a ECDSAP256SHA256 .) || give_up "no ldns-keygen"
	zone 1 old old 20 >first.zone && network --zone "$out/first.zone" --witnesses 4
	crash "${replicas[@]}" && sed -i '/^replay = /d' "$net"/authority-?/authority.toml && start "${replicas[@]}" && moves r0 || give_up "no restart"
	sign() { { zone 2 old old 0 && seq -f 'm%.0f. 60 NS old.' 200; } >plain.zone && ldns-signzone -o . -f signed.zone "$@" plain.zone "$ksk" "$zsk" 2>>tools.log || give_up "no signatures"; }
	sign -i 20200101 -e 20200201
	expect D42 "the gate refuses a first signed version whose signatures have expired" spurns expired --zone signed.zone
	sign -A -i 20200101 && awk -v tag="$((10#${ksk##*+}))" '!($4 == "RRSIG" && $11 == tag)' signed.zone >next.zone
	expect D42 "and one that its key-signing key has not signed" spurns key-signing --zone next.zone
	expect D42 "a sound one is taken" put --zone signed.zone
}

unsigned-zones() {
	zone 1 old old 1 >first.zone && network --zone "$out/first.zone" --witnesses 4 && feed running
	texts() { printf " \"%0250d\"" $(seq "$1"); }
	put "add big. 60 TXT$(texts 256)" || give_up "$(cat said)"
	expect D123 "an RRset that BIND cannot load is refused, even by force" spurns '65,?512|BIND' --force "add big. 60 TXT$(texts 4) \"$(printf '%0249d' 0)\""
	put 'add рф. 60 NS ns.рф.' && token r0 add idn --only рф. || give_up "$(cat said)"
	expect D147 "an edit's names in Unicode stand for their xn-- forms" within 10 fed '^xn--p1ai\..*ns\.xn--p1ai\.'
	expect D147 "and so does a token's" published r0 idn 'add a.xn--p1ai. 60 TXT "x"' idn.secret
	{ zone 10 old old 1 && printf '%s\n' 'рф. 60 TXT "bytes"' '$TTL 600' 't. 60 A 192.0.2.1' 't. A 192.0.2.2'; } >next.zone && put --zone next.zone --force || give_up "$(cat said)"
	expect D147 "in a zone file they stand for their bytes" within 10 fed '^\\209\\128\\209\\132\..*bytes'
	expect D148 "records that stand together get the first TTL" fed '^t\.\s*60\s.*192.0.2.2'
	{ zone 11 old old 1 && printf '%s\n' 't. 60 A 192.0.2.1' 'u. 60 A 192.0.2.1' 't. 600 A 192.0.2.2'; } >next.zone
	expect D148 "two TTLs that stand apart are refused" spurns TTL --zone next.zone --force
	digested() { zone "$1" "v$1" old 1 && echo ". 60 ZONEMD $2 1 240 $(printf '%096d' 0)"; }
	digested 12 12 >next.zone && put --zone next.zone --force && must 10 fed v12 || give_up "$(cat said)"
	digested 13 12 >next.zone
	expect D149 "a ZONEMD record of an unknown algorithm and another serial is refused" spurns ZONEMD --zone next.zone
	put --zone next.zone --force || give_up "$(cat said)"
	expect "D14 D149" "and held back if it is forced" eval 'within 10 held_back && ! fed v13'
	zone 14 v14 old 1 | grep -v '^\. 60 NS' >next.zone && put --zone next.zone --force && feed empty || give_up "$(cat said)"
	expect "D14 D146" "a resolver with an empty folder refuses a zone without NS records" eval 'within 10 held_back && ! fed SOA'
}

restarts-under-a-policy() {
	network && printf '%s\n' begin 'quorum witness-0' end >policy.txt
	change() { put "replace moved. 60 TXT \"$1\"" || give_up "$(cat said)"; }
	change first && feed strict --policy policy.txt && must 20 fed first && crash w0 && sleep 3
	feed strict --policy policy.txt
	expect D125 "while its policy is unmet, a resolver that restarts serves the zone that is still the newest" within 15 fed first
	change second && feed strict --policy policy.txt
	expect "D52 D125" "but neither that nor the next once it has changed" not within 10 fed SOA
	feed lax && must 20 fed second && kill "${pid[resolver]}" && must 10 gone "${pid[resolver]}" && unset 'pid[resolver]'
	feed lax --policy policy.txt
	expect "D52 D144" "one that is given the policy serves no stored zone that has not met it" not within 10 fed SOA
	start w0
	expect "D52 D144" "until it is met" within 30 fed second
}

notifies() {
	network && feed resolver --notify 127.0.0.1:5353 && must 20 fed SOA
	{
		cat "$root/e2e/testdata/earlier/bind.conf"
		echo "controls { }; options { directory \"$out\"; pid-file none; session-keyfile none; recursion no; dnssec-validation no; listen-on port 5353 { 127.0.0.1; }; listen-on-v6 { none; }; };"
	} >named.conf
	/usr/sbin/named -g -n 1 -c "$out/named.conf" >named.log 2>&1 &
	pid[named]=$! && disown
	ready() { ready_but_for_a_guard; }
	must 30 ready && sleep 5
	local n
	n=$(grep -c 'received notify' named.log)
	expect D145 "with no change, BIND gets two more NOTIFYs in 65 s" within 65 eval '(($(grep -c "received notify" named.log) >= n + 2))'
	must 5 ready && crash named
	expect "D13 D110" "/readyz fails within 7 s of its death" within 7 not ready
}

# primary-and-hand changes a zone by hand, and then has its primary stay away, go back and return, while the replicas restart.
primary-and-hand() {
	local secret node
	secret=$(openssl rand -base64 32) && (umask 077 && echo "hmac-sha256:halden:$secret" >tsig.key)
	# offer SERIAL SERVER [DELEGATIONS] runs BIND anew, on that version.
	offer() {
		[ -z "${pid[named]:-}" ] || crash named
		{ zone "$1" "$2" old "${3:-200}" && echo 'a. 60 A 192.0.2.1'; } >primary.zone
		echo "controls { }; key halden { algorithm hmac-sha256; secret \"$secret\"; }; zone \".\" { type primary; file \"primary.zone\"; allow-transfer { key halden; }; notify no; };
			options { directory \"$out\"; pid-file none; session-keyfile none; recursion no; dnssec-validation no; check-integrity no; listen-on port 5353 { 127.0.0.1; }; listen-on-v6 { none; }; };" >named.conf
		/usr/sbin/named -g -n 1 -c "$out/named.conf" >>named.log 2>&1 &
		pid[named]=$! && disown
	}
	restart() { for node in "${replicas[@]}"; do crash "$node" && start "$node" && must 30 all_vote; done; sleep 3; }
	noted() { within 35 grep -q 'noting the highest serial.* serial=2 ' "$net"/authority-*/log; }
	shows() { get r0 /status | grep -q "$1"; }
	offer 1 old && network --zone "$out/primary.zone" --interval 50ms --witnesses 4 && offer 2 second
	for node in "${replicas[@]}"; do printf '[primary]\naddress = "127.0.0.1:5353"\nzone = "."\ntsig_key = "%s"\nnotify = "127.0.0.1:536%s"\n' "$out/tsig.key" "${node#r}" >>"$(config "$node")"; done
	restart && must 45 has r0 n1. second && put 'replace x. 60 NS byhand.' && crash named || give_up "$(cat said)"
	expect D150 "the serial is noted while the primary is out of reach" noted
	offer 1 old
	expect D150 "the status says that it has gone back" within 45 shows "serial 1 is not above 2"
	restart && offer 2 second && sleep 2 && restart
	expect "B28 D124" "the version that returns undoes no change by hand" eval 'moves r0 && has r0 x. byhand'
	offer 3 short 10
	expect D150 "and that a version is refused" within 45 shows "version 3 is"
	offer 3 third && sleep 2 && restart
	expect "D44 D124" "the corrected version is published, though its serial was taken" within 45 has r0 n1. third
}

# false-snapshots has a server alter a snapshot of over 8 MiB, and another withhold its proven form.
false-snapshots() {
	zone 1 "genuine-$(printf '%050d' 0)" old 150000 >large.zone && network --zone "$out/large.zone" --witnesses 4
	(($(WAIT=20 get r0 "/snapshot/$(tip r0)" | wc -c) > 8 << 20)) || give_up "the zone is too small"
	meddle honest 6000 r0 && meddle liar 6001 r0 false && meddle old 6002 r0 unproven
	compare() { "$halden" submit $(servers "$1") --zone large.zone --dry-run --force --serial keep --timeout 40s >said 2>&1; }
	compare honest || give_up "$(cat said)"
	expect D111 "a client refuses a false snapshot" not compare liar
	expect D111 "and says why" grep -q 'false snapshot' said
	expect D111 "and one that it cannot check as it comes" not compare old
	grep -q . said && sed 's/^/        /' said
	expect D111 "it never asks for the plain form" not grep -qE '^GET /snapshot/[0-9]+ ' requests
}

two-followers() {
	network
	"$halden" follow "${reading[@]}" $(servers r0) --state place --json >followed 2>>tools.log &
	must 10 test -s followed
	timeout 15 "$halden" follow "${reading[@]}" $(servers r1) --state place --json >second 2>>tools.log
	expect D118 "a second follower on one folder fails, and prints nothing" test $? = 1 -a ! -s second
	expect "B12 D118" "and the first skips nothing" within 10 in_turn followed
}
