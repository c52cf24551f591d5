#!/bin/bash
# One handover changes one witness's keys, and a second those of all. The replicas then lose their folders, and must go on.
# Run it in the root of a checkout, in a network namespace of its own. It exits with 1 if the bug shows. CONTROL=1 leaves the first handover out.
root=$PWD work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
go build -o "$work/" ./cmd/halden && mkdir "$work/run" && cd "$work/run" || exit 2
export HALDEN=$work/halden PYTHONPATH=$root/../shared/findings/operators PYTHONDONTWRITEBYTECODE=1
python3 - <<'END'
from net import *

n = Network(witnesses=4).start()
r = n.replicas[0]
for generation in (2,) if os.environ.get("CONTROL") else (2, 3):
    changing = n.witnesses if generation == 3 or os.environ.get("CONTROL") else n.witnesses[:1]
    for w in changing:
        write(w.dir + "/witness.line", w.sure("keygen", "next"))
        w.restart()
        must(30, "the witness is back", w.ready)
    n.approve(n.propose(r, *[w.dir + "/witness.line" for w in changing]), r, n.witnesses[:3])
    os.remove(r.dir + "/roster.now")  # the operator's working copy
    must(90, "the handover", lambda: all(node.status().get("generation") == generation for node in everyone))
    r.moves()
    for w in changing:
        os.rename(w.dir + "/witness.key.next", w.dir + "/witness.key")
        w.restart()
        must(30, "the witness is back", w.ready)
    r.moves() or give_up("the log stands still")
head = r.head()
for x in n.replicas:
    x.kill()
    shutil.rmtree(x.data)
for x in n.replicas:
    x.start()
goes_on = within(75, lambda: r.head() > head + 2)
learnt = [line.split("generation=")[1] for line in r.log().splitlines() if "has shown a later roster" in line]
verdict(goes_on, "the log goes on", "that" if goes_on else f"after 75 s the replica is at statement {r.head()} of {head}, and has learnt the rosters {learnt} of {generation}")
END
