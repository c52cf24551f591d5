#!/usr/bin/env bash
# docs/spec.md, "Sending a change", on Halden-First-Sent: "A replica that does not know the key, and may have forgotten it since then,
# says 503 and does nothing."
#
# The log ticks every 200 ms. A change is published, and then 80,000 others. After ten minutes the operator sets the interval to 2 s, and
# restarts the replicas. The first change is repeated under its key, and says truly when its first copy was sent.
# Expected: its first receipt, or 503.
# It takes eleven minutes, since keys are kept for ten by the clock. CONTROL=1 restarts the replicas with the same interval.
. "$(dirname "$0")/lib.bash"
play <<'PY'
net, first = Network(4), time.time()


def restart(interval):
    for r in net.replicas:
        r.kill()
        text = re.sub(r'(?m)^interval = ".*"', f'interval = "{interval}"', open(r.config).read())
        with open(r.config, "w") as file:
            file.write(text)
    for r in net.replicas:
        r.start()
    need(net.moves(60), "the log does not go on")
    net.insist(f"warm{time.time()}", "replace warm. 60 TXT x")


restart("200ms")
first, old = time.time(), "replace shop. 60 NS old.example."
number = net.insist("old", old)[1]["number"]
net.insist("new", "replace shop. 60 NS new.example.")
confirmed = turn = 0
while confirmed < 80000:
    need(time.time() < first + 500, "too few changes were confirmed")
    turn += 1
    body = "".join(json.dumps(dict(key=f"{turn}-{i}", edits=f"replace n{i}. 60 TXT {turn}")) + "\n" for i in range(1000))
    confirmed += net.replicas[0].ask("POST", "/bundle", body, net.headers())[1].count(b'"status":200')
time.sleep(max(0, first + 620 - time.time()))
restart("200ms" if CONTROL else "2s")
for r in net.replicas * 2:
    status, said, _ = r.ask("POST", "/changes", old, net.headers(Idempotency_Key="old", Halden_First_Sent=str(int(first * 1000))))
    print(status, said)
    if status == 200 and json.loads(said)["number"] != number:
        verdict(False, "the first receipt, or 503", f"the change of statement {number} was published again in {json.loads(said)['number']}, and undid a later one")
    time.sleep(1)
verdict(True, "the first receipt, or 503", "it was not published again")
PY
