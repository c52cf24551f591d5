#!/usr/bin/env bash
# A standby's folder is copied under 2b0540e1 (the key is in agents). All nodes are upgraded, and hear that standby. It then stops, and the other replicas lose their disks.
# The copy, run by 2b0540e1 with an empty agent and a main token of its own, must give no order (the rest of F2455).
# CONTROL=1 only restarts the other replicas.
PYTHONPATH=$(dirname "$0") exec python3 - <<'END'
from ops import *
OLD = release("2b0540e1")
n = with_agents(Network(witnesses=4, replicas=3, program=OLD)).start()
lead = n.leader()
s = next(x for x in n.replicas if x is not lead)
others = [x for x in n.replicas if x is not s]
s.stop()
sh(f"cp -a {s.dir} stolen")
for x in [s] + others + n.witnesses:
    x.program = HALDEN
    x.restart()
    must(30, "it is ready", x.ready)
time.sleep(3)
s.stop()
for x in others:
    x.kill()
    CONTROL or shutil.rmtree(x.data)
    x.start()
s.agent.empty()
write("stolen/token", "thief-thief-thief-thief\n")
s.config, s.program = os.path.abspath("stolen/authority.toml"), OLD
s.start()
time.sleep(8)
run("token", "add", "evil", "--server", s.url, cwd="stolen", timeout=40)
verdict(lead.tokens() == [], "no token", lead.tokens())
END
