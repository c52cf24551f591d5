# Requests that are held up or repeated, with and without the time at which they were sent.

# meddle NAME PORT NODE [WAY] puts a meddler of that name before a node.
meddle() {
	"$here/meddler" "$2" "${url[$3]}" "${4:-}" 2>>meddler.log &
	pid[$1]=$! url[$1]=http://127.0.0.1:$2 && disown
	must 10 eval "ss -Hltn 'sport = $2' | grep -q ."
}

# long-submit cuts halden submit off just as its change is taken, until the key has been forgotten.
long-submit() {
	network --interval 30ms && meddle link 6001 r0 cut
	"$halden" submit "${writing[@]}" $(servers link) --serial keep --timeout 12m 'replace y. 60 TXT "mark-once"' >submit.log 2>&1 &
	must 20 has r0 y. mark-once && publish r0 newer 'replace y. 60 TXT "newer"'
	local n
	n=$(tip r0)
	timeout 400 "$REVIEW" record --replicas "${url[r0]}" "${writing[@]}" --writes 0 --reads 0 --crowd 70000 --out /dev/null || give_up "the crowd of changes"
	must 200 past r0 $((n + 1300)) && touch healed
	must 90 eval '(($(grep -c ^POST requests) > 1))' && moves r0
	expect D128 "its repeat gets 503, or the receipt of the first" eval \
		'grep ^POST requests | sed -n 2p | grep -q " 503 " || { within 5 grep -q "in statement" submit.log && (($(awk "/in statement/ { print \$NF }" submit.log) <= n)); }'
	expect "D3 D79 D128" "and does not undo a later change" has r0 y. newer
}

client-clock() {
	network && meddle slow 6001 r0 behind
	local command
	for command in 'submit --serial=keep --file=edit' 'token add dated'; do
		echo 'add x. 60 TXT "x"' >edit && : >requests
		expect D129 "${command%% *} succeeds at a replica whose clock is five minutes behind" exits 0 "$halden" $command "${writing[@]}" $(servers slow)
		expect D129 "it asks for the time first" is 'GET /time' grep -m1 -E '^(POST|GET /time)' requests
		expect D129 "and dates each write by that" awk '$1 == "POST" { n++; if ($4 == "-" || $4 < 0 || $4 > 20000) wrong++ } END { exit !n || wrong }' requests
	done
}

# undated FAULT is like refused, but no copy says when it was sent.
undated() {
	post_as_of() { post "$1" "$2" "$3"; }
	refused "$1"
}
undated-refusal-and-old-disks() { undated old_disks; }
undated-refusal-and-lost-disks() { undated lost_disks; }

# refusal-ages sends two refused changes again and again after their obstacles have gone. Only one has a date.
refusal-ages() {
	network && publish r0 obstacles $'add x. 60 TXT "here"\nadd y. 60 TXT "here"'
	must 30 is 422 post r0 plain 'add y. 60 CNAME mark-plain.'
	must 30 is 422 eval 'post_as_of r0 dated "add x. 60 CNAME mark-dated." "$(now_ms)"'
	local began=$SECONDS
	publish r0 cleared $'remove x.\nremove y.'
	while ((SECONDS < began + 85)); do
		echo "$((SECONDS - began)) $(post_as_of r1 dated 'add x. 60 CNAME mark-dated.' "$(now_ms)")" >>dated
		post r2 plain 'add y. 60 CNAME mark-plain.' >>plain
		sleep 1
	done
	between() { awk -v a="$1" -v b="$2" '$1 >= a && $1 <= b { print $2 }' dated | sort -u | xargs; }
	expect D113 "the refusal is repeated at first" test "$(between 0 34)" = 422
	expect D113 "then gives way to 503" test "$(between 43 53)" = 503
	expect D113 "and after a minute the change is judged anew" test "$(between 70 85)" = 200
	expect "D26 D113" "but not without a date" eval '! grep -q ^2 plain && [ "$(copies r0 mark-plain)" = 0 ]'
}

late-orders() {
	network && token r0 add ops || give_up "token add"
	local sent node
	sent=$(now_ms) && sleep 1 && token r0 add later || give_up "token add"
	for node in "${replicas[@]}"; do
		SENT=$sent expect D112 "$node says 503 to an order from before the last" is 503 decree "$node" /tokens/ops -X DELETE
	done
	elect "${replicas[@]}" && sleep 2
	expect "B29 D112" "none of those takes effect" listed "$leader" ops
	pause "${others[0]}" && SENT='' WAIT=1 order "${others[0]}" /tokens/ops -X DELETE
	resume "${others[0]}" && sleep 4
	expect "B29 D131" "nor does one without a date, whose sender has hung up" listed "$leader" ops
	pause "${others[0]}" && WAIT=1 order "${others[0]}" /tokens/ops -X DELETE
	SENT='' WAIT=1 order "${others[0]}" /tokens/ops -X DELETE
	revoke "$leader" ops && grant "$leader" ops && resume "${others[0]}" && sleep 4
	expect "B21 B29 D112" "nor does one undo a later order that its sender gave after hanging up on a paused replica" listed "$leader" ops
	must 30 all_vote && sent=$(now_ms) && grant r0 gone && revoke r0 gone && propose r0 && exits 0 "$halden" roster withdraw "${writing[@]}" $(servers r0) || give_up "see tools.log"
	local proposal=(/handover -X PUT --data-binary @roster.next)
	for node in "${replicas[@]}"; do
		SENT='' expect D131 "$node does not add a revoked token again without a date" not regrant "$node" gone
		SENT=$sent expect D112 "nor with its first date" not regrant "$node" gone
		SENT='' expect D131 "or propose a withdrawn roster without a date" is 428 decree "$node" "${proposal[@]}"
		SENT=$sent expect D112 "with its first date" is 503 decree "$node" "${proposal[@]}"
		expect D131 "or with the date of a front of the last release" is 428 decree "$node" "${proposal[@]}" -H 'Halden-Undated: 1'
	done
	expect "B29 D131" "both stay reversed" eval 'sleep 2; unlisted r0 gone && ! proposed r0'
	sent=$(now_ms)
	expect D131 "with its sender's date the proposal is taken" is 2 decree r0 "${proposal[@]}"
	SENT='' expect "B29 D131" "a second withdrawal without a date does not undo it" eval 'is 428 decree r1 /handover -X DELETE && proposed r0'
	SENT=$sent expect "B29 D112" "nor does one from before it" eval 'is 503 decree r1 /handover -X DELETE && proposed r0'
}

# held-up-revocation has a revocation wait in a proxy, with and without a date, while it is repeated and the name gets a new token.
held-up-revocation() {
	network && token r0 add ops && meddle proxy 6001 r1 hold
	SENT='' WAIT=2 order proxy /tokens/ops -X DELETE
	WAIT=2 order proxy /tokens/ops -X DELETE
	token r0 revoke ops && token r0 add ops || give_up "see tools.log"
	sleep 1 && touch requests healed && must 20 eval '[ "$(wc -l <requests)" = 2 ]'
	expect "B29 D80" "the new token, which was confirmed, still works" is 20 post r0 k 'add x. 60 TXT "x"' ops.secret
}

# front sends orders through the shipped nginx in an outage, so that each replica says 503.
front() {
	network && token r0 add ops && "$halden" roster next "$net/roster" --remove witness-9 >roster.next 2>>tools.log || give_up "see tools.log"
	local i
	for i in 0 1 2; do meddle "m$i" "600$i" "r$i"; done
	{
		echo "daemon off; master_process off; pid front.pid; events {} http { access_log off; $(printf '%s_temp_path front.tmp; ' client_body proxy fastcgi uwsgi scgi)"
		sed 's/192.0.2.1:7443/127.0.0.1:6000/; s/192.0.2.2:7443/127.0.0.1:6001/; s/192.0.2.3:7443/127.0.0.1:6002/; s/443 ssl/127.0.0.1:6443/; /ssl_/d; s/https:/http:/' "$root/deploy/nginx/authority.conf"
		echo '}'
	} >front.conf
	/usr/sbin/nginx -e stderr -p "$PWD" -c front.conf 2>front.log &
	pid[front]=$! url[front]=http://127.0.0.1:6443 && disown && must 10 is 200 ask front /time
	SENT='' expect D131 "the front dates no order" is 428 decree front /tokens/ops -X DELETE
	crash w{6..9} && sleep 2
	once() { : >requests; is 503 decree front "$@" && [ "$(wc -l <requests)" = 1 ]; }
	WAIT=60 expect D132 "a revocation that gets 503 reaches one replica" once /tokens/ops -X DELETE
	WAIT=60 expect D132 "and so does a new token" once /tokens --data-binary "{\"name\": \"new\", \"sha256\": \"$(openssl rand -base64 32)\"}"
	WAIT=60 expect D132 "a proposal" once /handover -X PUT --data-binary @roster.next
	WAIT=60 expect D132 "a withdrawal" once /handover -X DELETE
	WAIT=60 expect D132 "a highest serial" once /serial/5 -X PUT
	WAIT=60 expect D132 "and a new replica" once "/replicas/$newcomer" -X PUT
}

# rebuild-with-little-room sends a change again after a rebuild. The witnesses keep all, and the replicas as little as they may.
rebuild-with-little-room() {
	network --interval 30ms
	local node times
	for node in "${replicas[@]}"; do keep_little "$node"; done
	must 200 past r0 600 && publish r0 old 'replace y. 60 TXT "mark-old"' && publish r0 newer 'replace y. 60 TXT "newer"'
	must 200 past r0 $(($(tip r0) + 750))
	wipe "${replicas[@]}" && FLAGS=--rebuild start "${replicas[@]}" && moves r0 60 || give_up "the rebuild"
	published r0 old 'replace y. 60 TXT "mark-old"'
	moves w0 && times=$(copies w0 mark-old) || give_up "the log cannot be read"
	expect "D3 D32" "a change of 750 statements before is published once ($times times)" test "$times" = 1
}
