#!/usr/bin/env bash
# The operators made their keys with 2b0540e1, and upgrade before the log begins. "The log begins once all the replicas and 70% of the witnesses run": here 8 of 10 do.
# CONTROL=1 makes the keys with this release.
PYTHONPATH=$(dirname "$0") exec python3 - <<'END'
from ops import *
n = Network(witnesses=10, replicas=1, program=HALDEN if CONTROL else release("2b0540e1"))
for x in n.replicas + n.witnesses[:8]:
    x.program = HALDEN
    x.start()
moves = n.replicas[0].moves(60)
verdict(moves, "the log begins", f"it begins: {bool(moves)}; a witness's obstacle: {n.witnesses[0].status().get('obstacle')}")
END
