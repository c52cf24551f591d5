# A light resolver, as "halden setup" and its unit make it: behind each stock resolver, and in a flood.

# light_unit NODE… starts one at 127.0.0.153, as an earlier release did for BIND.
light_unit() {
	"$halden" setup resolver --light --root machine "${reading[@]}" $(servers "$@") >>tools.log 2>&1 &&
		echo LISTEN=127.0.0.153:53 >machine/etc/halden/light.env && as_unit halden-light || give_up "see tools.log"
	url[light]=http://127.0.0.1:9530
}

# behind START asks a validating resolver about new names, while leaders die, a witness is cut off, and the light resolver is killed.
behind() {
	local key n
	key=$(ldns-keygen -a ECDSAP256SHA256 -k .) && printf '%s\n' '. 60 SOA ns. h. 1 1800 900 604800 60' '. 60 NS ns.' 'ns. 60 A 127.0.0.9' '*.wild. 60 TXT cosigned' >zone &&
		ldns-signzone zone "$key" || give_up "no signed zone"
	network --zone zone.signed && light_unit w9 r0 r1
	"$1" >stock.log 2>&1 &
	pid[stock]=$! && disown
	expect D383 "/readyz finds that it resolves through the light resolver" within 60 ready_but_for_a_guard
	outcome() { dig @127.0.0.1 +time=2 +tries=1 "$1" TXT | grep -oE 'status: [A-Z]+| ad;|"cosigned"' | xargs; }
	local found='status: NOERROR ad; cosigned' denied='status: NXDOMAIN ad;' failed='(status: SERVFAIL)?'
	for ((n = 1; ; n++)); do outcome "n$n.wild." >>found && outcome "n$n." >>denied && sleep 0.1; done &
	for _ in 1 2; do
		sleep 3 && cut_off w9 && sleep 4 && crash halden-light && as_unit halden-light && sleep 3
		elect "${replicas[@]}" && crash "$leader" && start "$leader" && heal
	done
	kill %% && (($(grep -c NOERROR found) > 20)) || give_up "too few answers"
	expect "B20 D383" "each of $(wc -l <found) answers is validated and true, but for $(grep -cxE "$failed" found) failures" not grep -vxE "$found|$failed" found
	expect "B20 D383" "and so is each denial" not grep -vxE "$denied|$failed" denied
	expect "B23 D383" "it answers after the faults" within 90 eval 'is "$found" outcome after$RANDOM.wild.'
	crash halden-light
	expect D392 "without the light resolver it has no answer, not even from cached denials" eval 'is "$failed\$" outcome last.wild. && is "$failed\$" outcome last.'
}
light-and-bind() {
	stock() {
		awk '{ print "trust-anchors { . static-key", $4, $5, $6, "\"" $7 "\"; };" }' "$key.key" >named.conf
		echo "options { directory \"$out\"; pid-file none; session-keyfile none; dnssec-validation yes; listen-on-v6 { none; }; }; controls { };
			include \"$root/e2e/testdata/earlier/bind-light.conf\";" >>named.conf
		exec named -g -n 1 -c "$out/named.conf"
	}
	behind stock
}
light-and-kresd() {
	stock() {
		echo "log_target('stderr') net.listen('127.0.0.1', 53) cache.open(10 * MB, 'lmdb://.') trust_anchors.remove('.') trust_anchors.add_file('$key.key', true)
			dofile('$root/e2e/testdata/earlier/kresd-light.lua')" >kresd.conf
		exec kresd -n -c "$out/kresd.conf" "$out"
	}
	behind stock
}

# light-flood puts 2,224 questions at once to a light resolver whose only server is paused.
light-flood() {
	network && light_unit w9
	must 30 is '.*cosigned' dig @127.0.0.153 +short halden. TXT
	pause w9
	python3 - "${url[w9]##*:}" >counts <<-'END' || give_up "the flood failed"
		import select, socket, subprocess, sys, time
		s, began, failed = socket.socket(type=socket.SOCK_DGRAM), time.time(), 0
		for n in range(2224):
		    s.sendto(b"\0\1\0\0\0\1\0\0\0\0\0\0\5n%04d\0\0\1\0\1" % n, ("127.0.0.153", 53))
		    time.sleep(0.01 if n < 32 else 0.0005) # so each request is for one question
		while select.select([s], [], [], max(began + 3.5 - time.time(), 0))[0]:
		    failed += s.recv(4096)[3] & 15 == 2
		print(failed, subprocess.check_output(["ss", "-Htn", "state", "established", "dport", sys.argv[1]]).count(b"\n"))
	END
	local failed requests
	read -r failed requests <counts
	expect D382 "all but those 32 and 2,048 more get SERVFAIL at once: $failed do" test "$failed" = 144
	expect D382 "and 32 requests are out: there are $requests" test "$requests" = 32
	resume w9
	expect "B23 D382" "it answers again once its server does" within 30 is '.*cosigned' dig @127.0.0.153 +short halden. TXT
	expect D382 "and has never taken 48 MiB" awk '$1 == "VmHWM:" { exit $2 >= 48 * 1024 }' "/proc/${pid[halden-light]}/status"
}
