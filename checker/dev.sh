# What the scripts share that play on halden dev. Each takes OUT, which must not exist yet, and then
# flags of halden dev. The exit status is that of the check. In the environment:
#
#   RECORD   flags for the recorder, and CHECK for the check
#   HALDEN   a halden that is already built, and REVIEW a review
#   DNS      bind or unbound, where there is a last hop
#   PORT     the first of ten free ports
mkdir -p "$(dirname "$1")" && mkdir "$1"
out=$(cd "$1" && pwd) && net=$out/net
shift
. "$here/chores.sh"

halden=${HALDEN:-$out/halden}
[ -n "${HALDEN:-}" ] || go build -C "$here/.." -o "$halden" ./cmd/halden

declare -A pid config # by r0, w17 and so on; and the pids of helpers, by their functions' names
trap 'kill -CONT "${pid[@]}" 2>/dev/null || true; kill "${pid[@]}" $(jobs -p) 2>/dev/null || true' EXIT

# network FLAG… starts halden dev, and returns at its first statement.
network() {
	local node number file
	"$halden" dev --dir "$net" --listen "127.9.0.1:$port" "$@" >"$out/dev.log" 2>&1 &
	await
	while read -r node number file; do
		pid[$node]=$number config[$node]=$file
	done < <(jq -r '.[] | "\(if .role == "witness" then "w" else "r" end)\(.index) \(.pid) \(.argv[-1])"' "$net/nodes.json")
	witnesses=$(nodes witness .index | wc -l)
}

# start NAME starts a node or a helper. A replica also gets $flag, if that is set.
start() {
	case $1 in
	w[0-9]*) "$halden" witness --config "${config[$1]}" >>"$out/$1.log" 2>&1 & ;;
	r[0-9]*) "$halden" authority --config "${config[$1]}" ${flag:+"$flag"} >>"$out/$1.log" 2>&1 & ;;
	*) "$1" & ;;
	esac
	pid[$1]=$!
	disown
}

# note WHAT FROM VICTIM… writes down something that was done from then until now.
note() {
	jq -nc --arg what "$1" --argjson from "$2" --argjson until "$(now)" \
		'{do: $what, victims: $ARGS.positional, from_ms: $from, until_ms: $until}' --args "${@:3}" >>"$out/faults.jsonl"
}

# strike FAULT SECONDS VICTIM… kills, wipes or pauses some nodes or helpers for a while.
strike() {
	local fault=$1 seconds=$2 from node
	shift 2
	from=$(now)
	echo "$(date +%T) $fault of $* for $seconds s"
	for node; do kill "-$([ "$fault" = pause ] && echo STOP || echo KILL)" "${pid[$node]}"; done
	sleep "$seconds"
	for node; do
		[ "$fault" != wipe ] || rm -r "$(dirname "${config[$node]}")/data"
		if [ "$fault" = pause ]; then kill -CONT "${pid[$node]}"; else start "$node"; fi
	done
	note "$fault" "$from" "$@"
}

# last PERCENT lists that share of the witnesses.
last() { seq -f 'w%g' $((witnesses - witnesses * $1 / 100)) $((witnesses - 1)); }

# record FLAG… starts the recorder.
record() {
	# shellcheck disable=SC2086
	"$review" record --out "$out/record.jsonl" --rare "$@" ${RECORD:-} &
	recorder=$!
}

# finish FLAG… ends the recording, and checks it.
finish() {
	kill "$recorder"
	wait "$recorder"
	# shellcheck disable=SC2086
	verdict --roster "$net/roster" --faults "$out/faults.jsonl" "$@" ${CHECK:-}
}
