#!/bin/sh
# Starts those of this host's nodes that are not running, and returns.
#
#	start HOST DATA RECORDS [--first] [--start UNIX_SECONDS]
#
# DATA gets the nodes' data folders. RECORDS gets their logs and the lab's records,
# and should outlast whatever is done to DATA.
#
# Give --first only the very first time. After a crash, a power cut or the loss of
# DATA, run it again without: a witness must never get its first record twice.
set -eu
if [ $# -lt 3 ]; then
	echo "usage: $0 HOST DATA RECORDS [--first] [--start UNIX_SECONDS]" >&2
	exit 2
fi
layout=$(dirname "$0") host=$1 data=$2 records=$3
shift 3
mkdir -p "$records"
set -- "$layout/bin/halden-lab" serve "$layout" --host "$host" --data "$data" --records "$records" "$@"
"$@" --prepare
nohup "$@" </dev/null >>"$records/serve.log" 2>&1 &
