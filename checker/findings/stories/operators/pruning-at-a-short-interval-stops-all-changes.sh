#!/usr/bin/env bash
# All nodes have [keep], and the interval is under a second. A repeat after 30 s must get its receipt, and the replica must take
# changes after a plain restart.
# CONTROL=1 keeps everything.
exec python3 "$(dirname "$0")/pruned_key.py"
