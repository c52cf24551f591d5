#!/bin/bash
# Shows whether anything grows with history. It runs `halden dev` at 100 statements a
# second, with a trickle of changes to 200 names. Every so often it prints the memory of
# two nodes that stay up, and what it takes a third, and a replica, to start again. One
# witness misses 86,400 statements, a day's worth, and is timed until it signs.
#
# usage: lab/long-run.sh HALDEN EMPTY-FOLDER ZONE-FILE [STATEMENTS]
# It needs Linux, curl and jq. A folder in /dev/shm keeps up with that pace.
set -eu
halden=$1 dir=$2 zone=$3 statements=${4:-100000} day=86400

restarted=()
trap 'kill $(jobs -p) "${restarted[@]}" 2>/dev/null || true; wait' EXIT
"$halden" dev --witnesses 8 --interval 10ms --zone "$zone" --dir "$dir" --listen "${LISTEN:-127.0.0.1:17480}" >/dev/null &
until [ -s "$dir/nodes.json" ]; do sleep 0.2; done

# Nodes 0 to 2 are the replicas.
node() { jq -r ".[$1].$2" "$dir/nodes.json"; }
mapfile -t pids < <(node '' pid)
mapfile -t urls < <(node '' url)
status() { curl -fs "${urls[$1]}/status" | jq -r ".$2"; }
published() { curl -fs "${urls[3]}/checkpoint" | sed -n 2p; }
await() { until [ "$(published)" -ge "$1" ] 2>/dev/null; do sleep 0.5; done; }
memory() { awk '/^RssAnon/ { printf "%.1f", $2 / 1024 }' "/proc/${pids[$1]}/status"; }
now() { date +%s%3N; }
ready() { curl -fso /dev/null "${urls[$1]}/readyz"; }
signing() { [ "$(status "$1" signed)" -gt 0 ] 2>/dev/null; }
stop() {
	kill -KILL "${pids[$1]}"
	while kill -0 "${pids[$1]}" 2>/dev/null; do sleep 0.01; done
}

# start NODE CONDITION sets took to the milliseconds until the condition holds, and
# opened to those until the node had opened its folder and answered at all.
start() {
	local began argv
	mapfile -t argv < <(node "$1" 'argv[]')
	began=$(now)
	"${argv[@]}" 2>>"$dir/restarts.log" &
	pids[$1]=$! restarted[$1]=$!
	disown # or the shell would report each kill
	until curl -so /dev/null "${urls[$1]}/readyz"; do sleep 0.005; done
	opened=$(($(now) - began))
	until "$2" "$1"; do sleep 0.02; done
	took=$(($(now) - began))
}

for ((i = 0; ; i++)); do
	"$halden" submit --server "${urls[0]}" --server "${urls[1]}" --token-file "$dir/token" --serial keep \
		"replace name$((i % 200)). 60 TXT $i" >/dev/null || true
	sleep 0.1
done &

await 1000
stop 10
away=$(published)
printf '%10s %12s %12s %12s %20s %20s\n' statement 'witness MiB' 'replica MiB' 'replica MiB' 'witness opens/signs' 'replica opens/ready'
for ((n = statements / 10; n <= statements; n += statements / 10)); do
	if [ -n "$away" ] && ((away + day <= n)); then
		await $((away + day))
		start 10 signing
		echo "a witness that was stopped at $away and started at $((away + day)) signs after $took ms"
		away=
	fi
	await $n
	printf '%10d %12s %12s %12s' "$(published)" "$(memory 3)" "$(memory 0)" "$(memory 1)"
	stop 9 && start 9 signing
	printf ' %20s' "$opened / $took ms"
	stop 2 && start 2 ready
	printf ' %20s\n' "$opened / $took ms"
done
