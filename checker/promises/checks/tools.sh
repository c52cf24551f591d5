# The README's first steps, the commands, and Halden's own clients.

readme() {
	network
	elect "${replicas[@]}"
	expect D61 "status is 0 on a sound network" within 20 exits 0 "$halden" status --server "${url[$leader]}"
	crash "$leader" w0 w1 w2
	expect D22 "statements go on without the leader and three witnesses" moves "${others[0]}"
	elect "${others[@]}"
	expect D61 "status is 1 at a margin of 0" within 60 exits 1 "$halden" status --server "${url[$leader]}"
	crash w3 && sleep 2
	expect "D22 B14" "they wait without a fourth" not moves "$leader" 8
	start w0
	expect "D22 B23" "they resume when one is back" moves "$leader"
}

tools() {
	network
	local s=(--server "${url[r0]}")
	get r0 /checkpoint >good
	expect B2 "verify takes a certificate" exits 0 "$halden" verify "${reading[@]}" good
	for bitmap in '\xff\x03' '\x0f\x00' '\x00\x00'; do
		{ head -n -1 good; echo "$(tail -1 good | cut -d' ' -f1-2) $({ tail -1 good | cut -d' ' -f3 | base64 -d | head -c -2; printf "$bitmap"; } | base64 -w0)"; } >forged
		cmp -s good forged || expect B2 "verify refuses it with the absent changed to $bitmap" exits 1 "$halden" verify "${reading[@]}" --max-age 0 forged
	done
	token r0 add narrow --only mine.
	expect D36 "a narrow token edits its name" within 5 is 20 post r1 n1 'add a.mine. 60 TXT "x"' narrow.token
	expect D36 "and no other" is 403 post r1 n2 'add notmine. 60 TXT "x"' narrow.token
	QUERY='?force=1' expect D36 "and cannot force" is 403 post r1 n3 'add b.mine. 60 TXT "x"' narrow.token
	expect D36 "and cannot list tokens" is '40[13]' ask r1 /tokens -H "$(bearer narrow.token)"
	expect D39 "the change is logged with its token" grep -q 'submitted.*token=narrow key=n1' "$(home r1)/log"
	expect D41 "a malformed record is refused" is 4 post r0 g1 'add bad. 60 A 1.2.3'
	expect D41 "the SOA record cannot be removed" is 422 post r0 g2 'remove . SOA'
	expect D38 "no token goes to another host in the clear" is '.*plain-http' eval '"$halden" submit "${writing[@]}" --server http://192.0.2.1 --timeout 1s "remove x." 2>&1'
	publish r0 d1 'add watched. 60 NS ns.example.'
	expect D63 "a lookup proves presence" within 5 has r0 watched. ns.example
	expect D63 "and absence" has w1 nothing. absent
	expect D63 "and the delegation above" has r0 www.watched. ns.example
	"$halden" monitor www.watched. "${reading[@]}" "${s[@]}" --state monitor >>tools.log 2>&1
	expect D62 "the monitor says 0 when nothing has changed" exits 0 "$halden" monitor www.watched. "${reading[@]}" "${s[@]}" --state monitor
	publish r0 d2 'replace watched. 60 NS evil.example.'
	publish r0 d3 'replace watched. 60 NS ns.example.'
	expect D62 "and 2 when the delegation above was changed and put back" exits 2 "$halden" monitor www.watched. "${reading[@]}" "${s[@]}" --state monitor
	for n in 1 2 3 4; do timeout -s TERM 2.5 "$halden" follow "${reading[@]}" $(servers r$((n % 3)) w$n) --state follower --json; done >followed 2>>tools.log
	expect "B11 B12" "a follower that is stopped and started prints each number once, in turn" in_turn followed
	cp "$net/token" main.old && openssl rand -hex 24 >"$net/token" && sleep 1.5
	expect D37 "the old main token is refused after a second" is 401 post r0 t1 'add t. 60 TXT "x"' main.old
	expect D37 "and the new one is taken" is 20 post r0 t2 'add t. 60 TXT "x"'
	for node in r0 r1 r2 w0; do get $node /status; get $node /metrics; done >watched
	expect D21 "no token is in a log, /status or /metrics" not grep -qF -f <(cat main.old narrow.token "$net/token" | grep .) watched tools.log "$net"/*/log
	expect D21 "no key or token can be read by others" test -z "$(find . \( -name '*.key' -o -name '*.token' -o -name token \) -perm /077)"
	mkdir keys && (cd keys && "$halden" keygen witness a.example --country NL --authorities 127.0.0.1:1 --address 127.0.0.1:2 >line 2>&1; cp witness.key ../first.key
		"$halden" keygen witness a.example --country NL --authorities 127.0.0.1:1 --address 127.0.0.1:2 >line 2>&1)
	expect B30 "keygen does not overwrite a key" cmp first.key keys/witness.key
	cut_off w9 && sleep 8 && "$halden" lookup x. "${reading[@]}" "${s[@]}" --state mark >>tools.log 2>&1
	expect "B11 D57" "a client with a mark refuses a server that is behind it" not exits 0 timeout 20 "$halden" lookup x. "${reading[@]}" --server "${url[w9]}" --state mark
	expect D57 "a client refuses a head that is too old" not exits 0 timeout 20 "$halden" lookup x. "${reading[@]}" --server "${url[w9]}" --max-age 1s
}

policy() {
	network
	printf '%s\n' begin 'quorum witness-0' end >policy.txt
	"$halden" follow "${reading[@]}" $(servers r0 r1 r2) --policy policy.txt --json >followed 2>follow.log &
	must 20 test -s followed
	crash w0
	local last n
	last=$(($(tip r0) + 1))
	elect "${replicas[@]}" && crash "$leader" && sleep 3 && start "$leader" && sleep 6
	expect D52 "a follower stops while the witness that it demands is away" test "$(tail -1 followed | jq .number)" -le $last
	expect D52 "and so does a lookup" not exits 0 timeout 20 "$halden" lookup x. "${reading[@]}" --server "${url[${others[0]}]}" --policy policy.txt --max-age 5s
	printf '%s\n' begin 'signers 7' end >lax.txt && printf '%s\n' begin 'signers 7' >cut.txt && echo 'signers 7' >bare.txt
	looks_up() { "$halden" lookup x. "${reading[@]}" --server "${url[${others[0]}]}" --policy "$1" >said 2>&1; }
	looks_up lax.txt || give_up "$(cat said)"
	for n in cut bare; do expect D52 "a policy that may have lost its last rule is refused ($n)" eval '! looks_up $n.txt && grep -qw end said'; done
	start w0 && n=$(tip "${others[0]}")
	expect D52 "it resumes by itself" within 30 eval '(($(tail -1 followed | jq .number) > n))'
	expect B12 "without a gap" in_turn followed
}

killed-follower() {
	network --interval 50ms
	for _ in $(seq 150); do
		timeout -s KILL "0.$((RANDOM % 20 + 10))" "$halden" follow "${reading[@]}" $(servers r0 w0) --state follower --json
	done >followed 2>>tools.log
	echo "        $(jq -sr '[.[].number] | "\(length) lines, \(unique | length) numbers, from \(min) to \(max)"' followed)"
	expect "B12 B20" "a follower with --state that is killed 150 times skips no number" eval "jq -se '[.[].number] | unique | length == max - min + 1' followed >/dev/null"
	expect "B11 B20" "and never goes back before the last that it printed" eval "jq -se '[.[].number] | . == sort' followed >/dev/null"
}

tls() {
	network
	issue() { openssl req -x509 -newkey ed25519 -nodes -subj "/CN=$1" -addext subjectAltName=IP:127.0.0.1 -keyout tls.key -out tls.crt 2>/dev/null; }
	served() { curl -fs --cacert tls.crt -o /dev/null https://127.0.0.1:19443/checkpoint; }
	issue first && crash r0 && printf '[https]\nlisten = "127.0.0.1:19443"\ncertificate = "%s"\nkey = "%s"\n' "$out/tls.crt" "$out/tls.key" >>"$(config r0)" && start r0
	expect D40 "a replica serves with TLS" within 20 served
	issue second && sleep 1.2
	expect D40 "and takes up a renewed certificate within a second" served
}

# awkward-networks has every packet fit an MTU of 1,280, puts w0 behind a NAT, and leaves w1 only IPv6. Both are then needed.
awkward-networks() {
	network
	local all=(r0 r1 r2 w{0..9}) node
	port() { sed -n 's/^listen = ".*:\(.*\)"/\1/p' "$(config "$1")"; }
	printf '%s both.test\n' 127.0.0.1 ::1 >hosts && [ -n "${ISOLATED:-}" ] && mount --bind hosts /etc/hosts || give_up "no namespace"
	crash w{0..9} && wipe "${replicas[@]}" # they are known by their addresses, so they are rebuilt under new ones
	for node in "${all[@]}"; do sed -i '/^authorities/s/127.0.0.1/both.test/g' "$(config "$node")"; done
	for node in "${replicas[@]}"; do sed -i '/^advertise/s/127.0.0.1/both.test/; /^listen/s/127.0.0.1//' "$(config "$node")"; done
	sed -i '/^advertise\|^listen/s/127.0.0.1/[::1]/' "$(config w1)"
	nft -f - <<-END || give_up "no nft, or no NAT"
		table inet awkward {
			chain out { type nat hook postrouting priority 100; udp sport $(port w0) snat ip to 127.0.0.7:40000-40999 random; }
			chain in { type filter hook input priority 0; meta l4proto udp meta length > 1280 drop; udp dport $(port w0) ct state new drop; }
		}
	END
	start w{0..9} && FLAGS=--rebuild start "${replicas[@]}"
	moves r0 60 || give_up "the rebuild"
	pause w{7..9}
	expect D51 "statements go on while both are needed" moves r0
	expect D51 "with a change" published r0 small 'add small. 60 TXT "x"'
	expect D51 "and with a batch" published r0 large "$(change_of large)"
	crash w0 w1 && start w0 w1
	expect D51 "and after both have restarted" moves r0
}

# same-release builds this commit twice, in two folders and with two caches.
same-release() {
	local copy
	git clone -q "$root" one && git clone -q one another/folder || give_up "git clone"
	for copy in one another/folder; do
		GOCACHE=$out/$copy.cache "$copy/deploy/release" "$copy.dist" "linux/$(go env GOHOSTARCH)" >>tools.log 2>&1 || give_up "see tools.log"
		rm -rf "$copy" "$copy.cache"
	done
	expect D65 "the same commit gives the same release" cmp one.dist/SHA256SUMS another/folder.dist/SHA256SUMS
}
