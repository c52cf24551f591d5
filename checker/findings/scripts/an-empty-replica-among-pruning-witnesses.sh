#!/bin/bash
# With limits on every witness and a short interval, no change is taken after the replica has lost its disk. CONTROL=1 keeps everything.
# Run it in the root of a checkout, in a network namespace of its own. It exits with 1 if the bug shows.
root=$PWD work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
go build -o "$work/" ./cmd/halden && mkdir "$work/run" && cd "$work/run" || exit 2
export HALDEN=$work/halden DATA=$root/../shared/data PYTHONDONTWRITEBYTECODE=1
python3 "$root/checker/findings/stories/operators/pruned_witnesses.py"
