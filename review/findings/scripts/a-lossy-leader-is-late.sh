#!/usr/bin/env bash
# F453: plays rough/lossy-leader in the simulator with one seed after another, until a tick is late. About one in 36 has one.
set -u
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
go build -o "$work/" ./cmd/halden-lab || exit 2
for seed in $(seq "${FIRST_SEED:-1}" 120); do
	sed "s/\"seed\": [0-9]*/\"seed\": $seed/" lab/scenarios/rough/lossy-leader.json >"$work/scenario.json"
	"$work/halden-lab" simulate "$work/scenario.json" --witnesses 200 --data ../shared/data --out "$work/out" || {
		status=$?
		echo "seed $seed"
		exit $status
	}
done
