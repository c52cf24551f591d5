#!/usr/bin/env bash
# F1792: a first zone of 250,000 signed names must take a witness no more than the 160 MiB in which it fetches a snapshot of six million.
set -u
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
go build -o "$work/" ./cmd/halden-lab || exit 2
jq '.faults = [] | .authorities = 1 | .network.authority_sites |= .[:1] | .changes += {delegations: 250000, signed: "nsec"}' lab/scenarios/steady.json >"$work/first.json" || exit 2
"$work/halden-lab" run "$work/first.json" --witnesses 4 --duration 5 --send-zone --force --data ../shared/data --out "$work/out" &
while kill -0 $! 2>/dev/null; do
	for pid in $(pgrep -f "witness.*$work/out/"); do
		over=$(awk '$1 == "VmHWM:" && $2 > 160 * 1024 { print "a witness has taken", $2, "KiB"; over = 1 } END { exit !over }' "/proc/$pid/status") && kill $! && { wait; echo "$over"; exit 1; }
	done
	sleep 0.5
done
wait $! || exit 2
