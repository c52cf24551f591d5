# What the checks of by-hand share. Nodes are r0, r1, r2, w0 and so on, and the working folder is the run's own.

declare -A pid url
status=0 replicas=(r0 r1 r2)
trap 'kill -KILL "${pid[@]}" $(jobs -p) 2>/dev/null' EXIT

give_up() { echo "could not play: $*"; exit 2; }
# expect ROWS WHAT COMMAND… says whether a promise held.
expect() { if "${@:3}"; then echo "held    $1: $2"; else echo "BROKEN  $1: $2"; status=1; fi; }
not() { ! "$@"; }
within() { local end=$(($(now_ms) + $1 * 1000)); until "${@:2}"; do (($(now_ms) < end)) || return 1; sleep 0.1; done; }
must() { within "$@" || give_up "timed out: ${*:2}"; }
exits() { "${@:2}" >>tools.log 2>&1; [ $? = "$1" ]; }

network() {
	"$halden" dev --dir "$net" --listen "127.9.0.1:$((20000 + $$ % 10000))" "$@" >dev.log 2>&1 &
	pid[dev]=$! && disown
	must 90 test -s "$net/nodes.json"
	while read -r node number address; do pid[$node]=$number url[$node]=$address; done < <(
		jq -r '.[] | "\(if .role == "witness" then "w" else "r" end)\(.index) \(.pid) \(.url)"' "$net/nodes.json")
	reading=(--roster "$net/roster") writing=(--token-file "$net/token")
	must 60 past r0 3
}
home() { [[ $1 == r* ]] && echo "$net/authority-${1#r}" || echo "$net/witness-${1#w}"; }
role() { [[ $1 == r* ]] && echo authority || echo witness; }
config() { echo "$(home "$1")/$(role "$1").toml"; }
servers() { local node; for node; do echo "--server=${url[$node]}"; done; }
gone() { ! compgen -G "/proc/$1/task/*/fd/*" >/dev/null; }
crash() { local node; for node; do kill -KILL "${pid[$node]}"; done; for node; do must 10 gone "${pid[$node]}"; unset "pid[$node]"; done; sleep 0.2; }
pause() { local node; for node; do kill -STOP "${pid[$node]}"; done; }
resume() { local node; for node; do kill -CONT "${pid[$node]}"; done; }
start() { local node; for node; do "$halden" "$(role "$node")" --config "$(config "$node")" ${FLAGS:-} >>"$(home "$node")/log" 2>&1 & pid[$node]=$! && disown; done; }
# A witness that is wiped or rolled back loses the mirror of its signing record too, as after a boot.
forget() { rm -rf "$(home "$1")"/{data,mirror/*}; }
wipe() { local node; crash "$@"; for node; do forget "$node"; done; }
save() { local node; for node; do pause "$node"; sleep 0.05; rm -rf "$node.old"; cp -a "$(home "$node")/data" "$node.old"; resume "$node"; done; }
roll_back() { local node; wipe "$@"; for node; do cp -a "$node.old" "$(home "$node")/data"; done; }
roll_back_in_one_boot() { local node; crash "$@"; for node; do rm -rf "$(home "$node")/data" && cp -a "$node.old" "$(home "$node")/data"; done; }
# A witness notices a copy of its files. With marks that name themselves it does not, just as with a snapshot of its whole disk.
as_snapshots() {
	local node mark inode seconds nanoseconds
	for node; do
		for mark in "$(home "$node")"/data/{record,drafts,escrow,promise}-mark; do
			rm -f "$mark"-* && touch "$mark~" && IFS=' .' read -r inode seconds nanoseconds < <(LC_ALL=C stat -c '%i %.9W' "$mark~")
			mv "$mark~" "$mark-$(printf '%x-%x-%x-%016x' "$inode" "$seconds" $((10#$nanoseconds)) 0)"
		done
	done
}
cut_off() {
	local port
	port=$(sed -n 's/^listen = ".*:\(.*\)"/\1/p' "$(config "$1")")
	[ -n "${ISOLATED:-}" ] && nft -f - <<<"table inet cut { chain in { type filter hook input priority 0; udp dport $port drop; udp sport $port drop; }; }" || give_up "no nft, or no namespace"
}
heal() { nft delete table inet cut; }

get() { curl -fsS -m "${WAIT:-3}" "${url[$1]}$2" 2>/dev/null; }
# ask NODE PATH [curl's flags] prints the status, and then the start of the answer.
ask() { curl -s -m "${WAIT:-6}" -w '\n%{http_code}' "${url[$1]}$2" "${@:3}" | tr -d '\0' | LC_ALL=C awk '{ if (NR > 1) body = body last " "; last = $0 } END { print last, substr(body, 1, 150) }'; }
bearer() { echo "Authorization: Bearer $(cat "${1:-$net/token}")"; }
post() { ask "$1" "/changes${QUERY:-}" -H "$(bearer "${4:-}")" -H "Idempotency-Key: $2" --data-binary "$3"; }
is() { [[ $("${@:2}") =~ ^($1) ]]; }
# published NODE KEY CHANGE sends a change until a receipt names its statement, and publish gives up if none does.
# The change advances the serial, unless KEEP is set.
published() { QUERY="?wait=1${KEEP:+&serial=keep}" within "${PATIENCE:-40}" is '20. .*"number"' post "$@"; }
publish() { published "$@" || give_up "timed out: publish $2"; }
receipt() { ask "$1" "/changes/$2" -H "$(bearer)"; }
field() { get "$1" /status | jq -r ".$2"; }
tip() { local n; n=$(get "$1" /checkpoint | sed -n 2p); echo "${n:-0}"; }
past() { (($(tip "$1") > $2)); }
# moves NODE [SECONDS] succeeds if the node gives a head, and within that time one that is two further on. Both together may take 20 s more.
moves() {
	local n limit=${2:-20} began=$SECONDS
	within $((limit + 20)) eval 'n=$(tip '"$1"'); ((n > 0))' || return
	within $((SECONDS - began > 20 ? limit + 20 - (SECONDS - began) : limit)) past "$1" $((n + 1))
}
find_leader() { for leader; do [ "$(WAIT=1 field "$leader" leading)" = true ] && return; done; return 1; }
# elect NODE… sets $leader to the one of them that leads, and $others to the other replicas.
elect() { must 30 find_leader "$@"; mapfile -t others < <(printf '%s\n' "${replicas[@]}" | grep -v "$leader"); }
all_vote() { find_leader "${replicas[@]}" && [ "$(get "$leader" /status | jq '[.replicas[] | select(.voter and .in_touch)] | length')" = 3 ]; }
# token keeps a copy of each secret, since revoking a token deletes its file. It succeeds if the order is confirmed.
token() { "$halden" token "${@:2}" "${writing[@]}" --server "${url[$1]}" >>tools.log 2>&1 && { [ "$2" != add ] || cp -p "$3.token" "$3.secret"; }; }
# While a replica is away an order takes effect, but need not be confirmed. So grant NODE NAME and revoke NODE NAME
# wait for the effect, and set $confirmed to whether the answer was a success.
grant() {
	openssl rand -hex 24 | tee "$2.token" >"$2.secret"
	regrant "$@"
	must 20 listed "$1" "$2"
}
regrant() { order "$1" /tokens --data-binary "{\"name\": \"$2\", \"sha256\": \"$(tr -d '\n' <"$2.secret" | openssl dgst -sha256 -binary | base64)\"}"; }
revoke() { order "$1" "/tokens/$2" -X DELETE; must 20 unlisted "$1" "$2"; }
order() { confirmed=true; is 2 decree "$@" || confirmed=false; $confirmed; }
# decree NODE PATH [curl's flags] is ask for an order. It is dated now, or at $SENT, or not at all if that is empty.
decree() { ask "$@" -H "$(bearer)" -H "Halden-Sent:${SENT-$(now_ms)}"; }
now_ms() { date +%s%3N; }
tokens() { curl -fs -m 3 -H "$(bearer)" "${url[$1]}/tokens"; }
listed() { [[ $(tokens "$1") == *"\"$2\""* ]]; }
unlisted() { local all; all=$(tokens "$1") && [[ $all != *"\"$2\""* ]]; }
has() { "$halden" lookup "$2" "${reading[@]}" --server "${url[$1]}" 2>/dev/null | grep -q "$3"; }
# copies NODE TEXT counts the statements' edits that have the text.
copies() { timeout 60 "$halden" follow "${reading[@]}" --server "${url[$1]}" --from 1 --count "$(tip "$1")" --changes | grep -c "$2"; }
in_turn() { jq -se '[.[].number] | length > 4 and . == [range(.[0]; .[0] + length)]' "$1" >/dev/null; }
evidence_at() { [ -n "$(get "$1" /evidence)" ]; }
audit() { local node; for node; do crash "$node"; echo "audit_log = \"$out/$node.audit\"" >>"$(config "$node")"; start "$node"; must 20 is 200 ask "$node" /readyz; done; }
one_each() { [ -s w3.audit ] && [ -z "$(for f in ./*.audit; do awk '{ print $1, $4 }' "$f" | sort -u | cut -d' ' -f1 | uniq -d; done)" ]; }
