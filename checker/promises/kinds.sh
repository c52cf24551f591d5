# The kinds of run that the file "runs" names. Each takes the run's folder first, and succeeds if every promise held.

# alone gives a command a loopback of its own. Root keeps its rights, of which the lab's switch wants one.
alone() {
	local flags=-n
	unshare -n true 2>/dev/null || flags=-rn
	timeout -k 10 "${LIMIT:-900}" unshare $flags sh -c 'ip link set lo up; exec "$@"' sh "$@"
}
scenario() { find checker/scenarios lab/scenarios lab/upgrade -name "$1.json" | sort -r | head -1; }
broken() { echo "BROKEN: $*" && return 1; }

# play FOLDER SCENARIO [FLAG…] plays in the lab, with the recorder attached. The lab's own verdict must agree.
play() {
	alone checker/play "$(scenario "$2")" "$1" --data "$DATA" --halden "$HALDEN" --force "${@:3}"
	local status=$?
	[ ! -s "$1/report.json" ] || jq -e '.crashes == 0' "$1/report.json" >/dev/null || broken "a node crashed" || return
	((status == 0)) || return $status
	jq -e '.violations | length == 0' "$1/report.json" >/dev/null || broken "the lab says: $(jq -c '.violations[0]' "$1/report.json")"
}
simulate() { "$LAB" simulate "$(scenario "$2")" --out "$1" --data "$DATA" "${@:3}"; }
by_hand() { timeout -k 10 1500 "$here/by-hand" "$2" "$1"; }
script() { LIMIT=$([ "$2" != hour ] || echo 4000) alone "checker/$2" "$1" "${@:3}"; }
# stock FOLDER TESTS [FLAG…] plays those tests of e2e that hold the program against stock DNS servers, on more zones than usual.
stock() {
	go test -c -o "$1.test" ./e2e || return
	(cd e2e && CI=true HALDEN_LONG=1 alone "$1.test" -test.v -test.parallel 3 -test.run "$2" "${@:3}") || broken "see the log"
}
operate() {
	CHECK='--need handovers:2,requests-that-an-archive,zones-held-against-the-policy' SIGNERS=17 DNS=$2 script "$1" operate --witnesses 20 --interval 100ms
}

# These play another kind, with a flood or with Unbound.
flooded() { RECORD='--flood 3000' "$2" "$1" "${@:3}"; }
unbound() { DNS=unbound "$2" "$1" "${@:3}"; }

# These play a scenario in which the roster changes.
once() { HANDOVER=20 APPROVERS=12 CHECK='--need handovers' play "$@"; }
twice() { HANDOVER='20 20' CHECK='--need handovers:2' play "$@"; }
handovers() { HANDOVER='15 15 15' CHECK='--need handovers:3,zones-of-the-DNS-server' LASTHOP=1 play "$@"; }
handover() {
	HANDOVER=15 APPROVERS=12 CHECK='--need handovers,statements-that-a-follower-had-to' POLICY="signers $(($2 * 4 / 5)); group east any JP AU; quorum east" \
		play "$1" handover --witnesses "$2"
}

speaks() { "$out/bin/$1" version | sed -E 's|.*protocol halden/([0-9]+).*|\1|'; }

# releases builds the last release as "old". The "new" one is this tree or, if both speak the same version, the release after it.
releases() {
	mkdir "$out/source" && git archive "$(cat lab/upgrade/last)" | tar -xC "$out/source" && go build -C "$out/source" -o "$out/bin/old" ./cmd/halden || return
	rm -r "$out/source" && cp "$HALDEN" "$out/bin/new"
	[ "$(speaks new)" != "$(speaks old)" ] || lab/upgrade/next "$out/bin/new"
}

# upgrade FOLDER WITNESSES is CI's run, and rolling the same with the recorder. The version must rise, fall and rise.
upgrade() { alone lab/upgrade/run "$1" --witnesses "$2" --force; }
rolling() {
	local old new wanted
	old=$(speaks old) new=$(speaks new) wanted="$old $new $old $new"
	CHECK=--mixed HALDEN=$out/bin/old play "$1" rolling --witnesses "$2" --new-halden "$out/bin/new" || return
	[ "$(jq '.versions[]?.version' "$1/report.json" | grep -x -e "$old" -e "$new" | uniq | xargs)" = "$wanted" ] ||
		broken "the versions in use were not $wanted"
}

# checker shows that the check can fail: by its planted cases, and by spoiling the record of a run that held.
checker() {
	go test -C checker ./... && play "$1" smoke --witnesses 20 || return
	local d=$1 verdict
	sees() {
		verdict=$("$REVIEW" check --history "$d/history" --record "$2" --audits "$d/nodes" 2>&1)
		grep -q "VIOLATION of promise $1" <<<"$verdict" && echo "it sees a planted violation of promise $1" || broken "it misses a planted violation of promise $1"
	}
	{ cat "$d/record.jsonl"; jq -c 'select(.path == "/changes" and (.status == 200 or .status == 202)) | .key += "-never"' "$d/record.jsonl" | sed -n 1p; } >"$d/lost.jsonl"
	{ cat "$d/record.jsonl"; jq -c 'select(.path == "/checkpoint" and .status == 200) | .began_ms += 15000 | .ended_ms += 15000' "$d/record.jsonl"; } >"$d/back.jsonl"
	sees 3 "$d/lost.jsonl" && sees 4 "$d/back.jsonl" || return
	awk 'NR == 1 { other = $4 } NR == 5 { print $1, $2, $3, other }' "$d/nodes/witness-0/audit.log" >"$d/twice" && cat "$d/twice" >>"$d/nodes/witness-0/audit.log"
	sees 2 "$d/record.jsonl"
}
