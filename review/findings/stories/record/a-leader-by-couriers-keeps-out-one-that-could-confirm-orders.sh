#!/bin/bash
# Two replicas are cut off from the third, and from three of seven witnesses. The third reaches every witness.
# A small change, a batch and a token are sent to every replica. With CONTROL=1 the two reach no witness.
. "$(dirname "${BASH_SOURCE[0]}")/lib.bash"
play <<'PY'
net = Network(7, prepare=nets.append)
time.sleep(6)
a = need(within(20, net.leader), "no leader")
b, far = (r for r in net.replicas if r != a)
part(net, [a, b], [far] + net.witnesses[0 if CONTROL else 4:])
time.sleep(3)
token = json.dumps(dict(name="t", sha256=base64.b64encode(hashlib.sha256(b"secret").digest()).decode()))
asks = dict(
    small=lambda r: net.post(r, "small", "replace a. 60 TXT x\n", timeout=15)[0],
    batch=lambda r: net.post(r, "batch", "".join(f"add b{i}. 60 TXT {hashlib.sha512(bytes(i)).hexdigest()}\n" for i in range(1000)), timeout=15)[0],
    token=lambda r: r.ask("POST", "/tokens", token, net.headers(), 15)[0])
got = {name: set() for name in asks}
def insist(name, r):
    while 200 not in got[name]:
        got[name].add(asks[name](r)), time.sleep(1)
for name in asks:
    for r in net.replicas:
        spawn(insist, name, r)
verdict(within(40, lambda: all(200 in s for s in got.values())), "some replica confirms each within 40 s", got)
PY
