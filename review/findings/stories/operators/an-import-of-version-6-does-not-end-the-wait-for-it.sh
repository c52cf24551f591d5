#!/usr/bin/env bash
# A log of version 6 (or FROM=8b69e1c) is stopped for the upgrade. Two witnesses of four go to new machines: export with the old release, import with this one.
# "halden help witness import": "Let a witness that has moved sign again, also if the log waits for it."
# CONTROL=1 exports with this release.
PYTHONPATH=$(dirname "$0") exec python3 - <<'END'
from ops import *
n = Network(witnesses=4, replicas=3, program=release(os.environ.get("FROM", "a1858023"))).start()
[x.stop() for x in n.replicas + n.witnesses]
for w in n.witnesses[:2]:
    sure("witness", "export", "record", cwd=w.dir, program=HALDEN if CONTROL else w.program, patience=0)
    sh(f"rm -r {w.data} {w.mirror}")
    sure("witness", "import", "record", cwd=w.dir, patience=0)
for x in n.witnesses + n.replicas:
    x.program = HALDEN
    x.start()
moves = n.replicas[0].moves(60)
verdict(moves, "the log goes on", f"it goes on: {bool(moves)}; forgetful: {[w for w in n.witnesses if w.status().get('forgetful')]}")
END
