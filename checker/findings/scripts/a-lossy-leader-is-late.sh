#!/usr/bin/env bash
# F453: plays a lossy leader in the simulator with 413 seeds, in four lanes, until a tick is late. A seed takes a second or two.
# 88, 129, 362 and 479 had a late tick.
set -u
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
go build -o "$work/" ./cmd/halden-lab || exit 2
lane() {
	for seed in $(seq $((${FIRST_SEED:-88} + $1)) 4 500); do
		sed "s/\"seed\": [0-9]*/\"seed\": $seed/" checker/findings/scenarios/a-lossy-leader.json >"$work/$1.json"
		GOGC=400 "$work/halden-lab" simulate "$work/$1.json" --witnesses 40 --data ../shared/data --out "$work/$1.out" >"$work/$1.log" 2>&1 && continue
		cat "$work/$1.log"
		echo "seed $seed"
		grep -q 'VIOLATION *on_time' "$work/$1.log" && return 1
		return 2
	done
}
lanes=() verdict=0
for i in 0 1 2 3; do
	lane $i &
	lanes+=($!)
done
for pid in "${lanes[@]}"; do wait "$pid" || verdict=$?; done
exit $verdict
