from net import *
import itertools, random, threading

n = Network(7, 3).start()
n.all_vote()
deaf, away = n.replicas[0], n.witnesses[:3]


def published():
    return max(r.head() for r in n.replicas)


def submit():
    while True:
        i = next(numbers)
        while n.post(random.choice(n.replicas), f"k{i}", f'add t{i}.tld. 60 TXT "{"x" * (1 + i * 37 % 120)}"', query="")[0] != 200:
            time.sleep(0.5)
        time.sleep(random.random())


numbers = itertools.count()
for _ in range(10):
    threading.Thread(target=submit, daemon=True).start()
# Which replica claims first, and whether the change rides in its statement, is partly luck. So there are several rounds.
for round in range(4):
    deaf.moves(by=3) or give_up("the log does not move")
    time.sleep(1 - time.time() % 1)
    for w in away:
        w.pause()
    time.sleep(2.5)
    head = published()
    for r in n.replicas:
        r.kill()
    rule = "" if os.environ.get("CONTROL") == "1" else f"ip daddr {deaf.ip} ip saddr 127.9.1.0/24 ip protocol udp meta length > 1000 drop;"
    nft(f"table ip hole {{ chain in {{ type filter hook input priority 0; {rule} }}; }}")
    for w in away:
        w.resume()
    time.sleep(0.5)
    for r in n.replicas:
        r.start()
    if not within(40, lambda: published() > head + 3):
        problems = [r.status().get("problem") for r in n.replicas]
        deaf.kill()
        at = time.time()
        resumed = within(20, lambda: published() > head + 3)
        verdict(False, "a sound replica takes over", f"the log stood at {head} for 40 s with no leader (problems: {problems}); once {deaf} was killed it "
                + (f"went on in {time.time() - at:.0f} s" if resumed else "did not go on either"))
    nft("delete table ip hole")
verdict(True, "the log goes on", "it did, in 4 rounds")
