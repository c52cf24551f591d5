#!/usr/bin/env bash
# Two newcomers have audit_log on a full disk (/var/log, say), and the next roster needs one of them. The handover must wait, as it does for a full data disk.
# CONTROL=1 leaves room on that disk.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -m bash "$0"
PYTHONPATH=$(dirname "$0") exec python3 - <<'END'
from ops import *
n = Network(witnesses=4, replicas=1).start()
r, old = n.replicas[0], list(n.witnesses)
sh("mkdir var-log; mount -t tmpfs -o size=64k none var-log" + ("" if CONTROL else "; cat /dev/zero >var-log/syslog; true"))
new = [n.new_witness() for _ in range(2)]
for w in new:
    n.configure(w, audit_log=os.path.abspath("var-log/" + w.name))
    w.start()
n.approve(n.propose(r, *[w.dir + "/witness.line" for w in new]), r, old)
handed = within(40, lambda: r.status().get("generation") == 2)
time.sleep(5)
moves = r.moves(20)
verdict(moves, "the log goes on", f"handed over: {bool(handed)}; the log goes on: {bool(moves)}")
END
