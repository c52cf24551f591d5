#!/bin/bash
# A handover to newcomers whose audit logs are on a full disk stops the log. CONTROL=1 leaves room on that disk.
# Run it in the root of a checkout, in a network namespace of its own. It exits with 1 if the bug shows.
root=$PWD work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
go build -o "$work/" ./cmd/halden && mkdir "$work/run" && cd "$work/run" || exit 2
export HALDEN=$work/halden DATA=$root/../shared/data PYTHONDONTWRITEBYTECODE=1
bash "$root/checker/findings/stories/operators/a-handover-to-witnesses-that-cannot-write-their-audit-logs-stops-the-log.sh"
