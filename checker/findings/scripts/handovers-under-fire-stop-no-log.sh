#!/usr/bin/env bash
# F130: the log once stopped in this simulation. One tick may still be late, while the simulator's client waits 2 s at a paused replica.
# Unrelated changes decide whether it is, so "expected-failures" cannot list that. Every other violation fails.
set -u
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
go build -o "$work/" ./cmd/halden-lab || exit 2
"$work/halden-lab" simulate checker/scenarios/handovers-under-fire.json --reboot --data ../shared/data --out "$work/out"
[ $? -le 1 ] || exit 2
jq -e '[.violations[]?.promise] | . == [] or . == ["on_time"]' "$work/out/report.json" || exit 1
jq -f checker/findings/measures.jq "$work/out/report.json" | tee "$work/measures"
jq -e '.wait <= 5000 and .lost == 0 and .waiting == 0 and .until >= 109' "$work/measures"
