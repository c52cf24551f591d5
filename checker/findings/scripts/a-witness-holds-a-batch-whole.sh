#!/usr/bin/env bash
# F1792: a first zone of 250,000 signed names must take a witness no more than the 160 MiB in which it fetches a snapshot of six million.
set -u
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
go build -o "$work/" ./cmd/halden-lab || exit 2
jq '.faults = [] | .authorities = 1 | .network.authority_sites |= .[:1] | .changes += {delegations: 250000, signed: "nsec"}' lab/scenarios/steady.json >"$work/first.json" || exit 2
"$work/halden-lab" run "$work/first.json" --witnesses 4 --duration 5 --send-zone --force --data ../shared/data --out "$work/out" &
lab=$!
while kill -0 $lab 2>/dev/null; do
	for pid in $(pgrep -f "witness.*$work/out/"); do
		awk '$1 == "VmHWM:" { print $2 }' "/proc/$pid/status" 2>/dev/null
	done
	sleep 0.5
done >"$work/peaks"
wait $lab
status=$?
most=$(sort -n "$work/peaks" | tail -n 1)
if ((${most:-0} > 160 * 1024)); then
	echo "a witness has taken $((most / 1024)) MiB"
	exit 1
fi
[ $status = 0 ] || exit 2
