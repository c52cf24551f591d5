#!/bin/bash
# One dishonest witness stops the log with false receipts. Run it as root from the checkout.
# It needs ip, tc, jq and curl.
#
# It starts "halden dev" in a network namespace of its own, and gives each replica an uplink of
# MBIT with a queue of 100 ms. One of the witnesses is replaced by TestPlayFickleWitness, which
# sends each replica RATE receipts a second, of 142 bytes on the wire at most. First it confirms the
# same half of an answer each time, as a control, and then the two halves in turn.
#
# It exits with 1 if the log then stands still for over 3 s.
set -eu
WITNESSES=${WITNESSES:-100} MBIT=${MBIT:-100} RATE=${RATE:-3000} SECONDS_EACH=${SECONDS_EACH:-25}
ZONE=${ZONE:-../shared/data/root-zone/root-2026082102.zone}

if [ -z "${WORK:-}" ]; then
	export WORK=$(mktemp -d)
	trap 'rm -rf "$WORK"' EXIT
	go build -o "$WORK/halden" ./cmd/halden
	go test -c -o "$WORK/liar" ./internal/net/transport
	unshare -n bash "$0"
	exit
fi

ip link set lo up
"$WORK/halden" dev --witnesses "$WITNESSES" --dir "$WORK/dev" --zone "$ZONE" >"$WORK/dev.log" 2>&1 &
dev=$!
trap 'kill $dev; wait $dev || true' EXIT
# The newest statement that the network has published: a witness's word, as its answer takes no replica's link.
head() { curl -sf -m 1 "$witness/checkpoint" | sed -n 2p; }
for _ in $(seq 60); do
	sleep 1
	witness=$(jq -r '[.[] | select(.role == "witness")][0].url' "$WORK/dev/nodes.json" 2>/dev/null) || continue
	[ "$(head)" -ge 5 ] 2>/dev/null && break
done
replicas=$(grep '^authorities\|^replicas' "$WORK/dev/witness-9/witness.toml" | grep -o '127[0-9.:]*')
kill "$(jq '.[] | select(.role == "witness" and .index == 9).pid' "$WORK/dev/nodes.json")"

tc qdisc add dev lo root handle 1: htb
class=0
for address in $replicas; do
	class=$((class + 1))
	tc class add dev lo parent 1: classid 1:$class htb rate "${MBIT}mbit" quantum 1500 burst 64k cburst 64k
	tc qdisc add dev lo parent 1:$class pfifo limit $((MBIT * 10))
	tc filter add dev lo parent 1: protocol ip u32 match ip protocol 17 0xff match ip sport "${address#*:}" 0xffff flowid 1:$class
done

play() {
	local first last now moved
	first=$(head) last=$first moved=$(date +%s%3N) longest=0
	FICKLE_WITNESS=$WORK/dev/witness-9 FICKLE_REPLICAS=$replicas FICKLE_RATE=$RATE FICKLE_SECONDS=$SECONDS_EACH \
		FICKLE_HEAD=$((first - 1)) FICKLE_CONTROL=$2 "$WORK/liar" -test.run TestPlayFickleWitness >/dev/null &
	while kill -0 $! 2>/dev/null; do
		sleep 0.1
		now=$(head) || true
		if [ -n "$now" ] && [ "$now" != "$last" ]; then last=$now moved=$(date +%s%3N); fi
		longest=$((longest > $(date +%s%3N) - moved ? longest : $(date +%s%3N) - moved))
	done
	echo "$1: $((last - first)) statements in $SECONDS_EACH s, and the log stood still for up to $longest ms"
}
play "control" yes
[ "$longest" -le 4000 ] || { echo "the control failed, so the run shows nothing"; exit 2; }
sleep 11 # until the control's answers are stale
play "halves in turn" ""
tc -s class show dev lo | grep Sent
[ "$longest" -le 4000 ] # a second between two statements, and 3 s
