#!/bin/bash
# Empty replicas never resume after every witness has changed its keys.
# Run it in the root of a checkout, in a network namespace of its own. It exits with 1 if the bug shows.
root=$PWD work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
go build -o "$work/" ./cmd/halden && mkdir "$work/run" && cd "$work/run" || exit 2
export HALDEN=$work/halden DATA=$root/../shared/data PYTHONDONTWRITEBYTECODE=1
bash "$root/../shared/findings/operators/empty-replicas-never-resume-after-all-witnesses-changed-keys.sh"
