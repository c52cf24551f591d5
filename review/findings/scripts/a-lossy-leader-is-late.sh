#!/usr/bin/env bash
# F453: plays a lossy leader in the simulator with one seed after another, until a tick is late. A seed takes a second or two.
# About one in 75 had a late tick, among them 88 and 129.
set -u
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
go build -o "$work/" ./cmd/halden-lab || exit 2
for seed in $(seq "${FIRST_SEED:-88}" "${LAST_SEED:-187}"); do
	sed "s/\"seed\": [0-9]*/\"seed\": $seed/" review/findings/scenarios/a-lossy-leader.json >"$work/scenario.json"
	"$work/halden-lab" simulate "$work/scenario.json" --witnesses 40 --data ../shared/data --out "$work/out" >"$work/log" 2>&1 && continue
	cat "$work/log"
	echo "seed $seed"
	grep -q 'VIOLATION *on_time' "$work/log" && exit 1
	exit 2
done
