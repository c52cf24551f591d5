"""What is sent meanwhile. Every answer goes to events.jsonl, and nothing is judged here."""
import base64, hashlib, itertools, json, os, random, subprocess, threading, time
from network import LAST_RELEASE, THIS_RELEASE, halden, note, spawn, within

MAIN = "--token-file=net/token"


def zone_text(serial, records):
    apex = f". 60 SOA ns. host. {serial} 1800 900 604800 60\n. 60 NS ns.\nns. 60 A 192.0.2.1\nlab-guest. 60 TXT kept\n"
    return apex + "".join(f'{name} 60 TXT "{text}"\n' for name, text in records.items())


def whole_zone(serial):
    return {f"z{i}.": f"v{serial}" for i in range(serial % 7, [40, 3000, 12000][serial % 3], 1 + serial % 2)}


def primary_zone(serial):
    return {f"z{v % 20}.": f"v{v}" for v in range(2, serial + 1)}


class Clients:
    def __init__(self, net, leisure, hasty):
        self.leisure = leisure
        self.patience = [1, 8, 20] + [0.003, 0.02, 0.1, 0.4] * hasty  # the seconds after which a sender may hang up
        self.net, self.ending, self.confirmed = net, False, threading.Event()
        self.numbers, self.serials, self.secrets = itertools.count(), itertools.count(2), []

    def anyone(self):
        return random.choice(self.net.replicas)

    def servers(self):
        return [r.server for r in random.sample(self.net.replicas, random.randint(1, 3))]

    def bearer(self, secret=None):
        return {"Authorization": "Bearer " + (secret or self.net.token)}

    def every(self, seconds, work):
        while not self.ending:
            spawn(work)
            time.sleep(random.uniform(0, 2 * seconds))

    def insist(self, *arguments):
        while halden(*arguments, *self.servers(), "--timeout=8s").returncode:
            time.sleep(0.3)
        self.confirmed.set()

    def abandon(self, *arguments):
        halden(*arguments, self.anyone().server, f"--timeout={random.choice([20, 100, 1500])}ms")

    def post(self, key, mark, body, sent, first, secret=None, early=False):
        node, began = self.anyone(), time.time()
        headers = self.bearer(secret) | {"Idempotency-Key": key} | ({"Prefer": "respond-async"} if early else {})
        headers |= {name: str(int((at + node.offset) * 1000)) for name, at in (("Halden-Sent", sent), ("Halden-First-Sent", first))}
        status, said = node.ask("POST", "/changes", body, headers, random.choice(self.patience))
        note("answers", node=node.name, began=began, secret=secret, answers=[[key, mark, status, said[:200]]])
        return status

    def deliver(self, key, mark, body):
        """Repeats a change until it is settled, and sends a late copy."""
        first, status = time.time(), 0
        while status not in (200, 409, 422) and time.time() < first + 60 and not self.ending:
            status = self.post(key, mark, body, time.time(), first, early=random.random() < 0.2)
            if status == 200 and len(body) > 16384:
                self.confirmed.set()
            time.sleep(random.uniform(0.2, 2))
        if status in (200, 409, 422) and random.random() < 0.5:
            time.sleep(random.choice([1, 5, 30, 90, random.uniform(100, 800)]))
            if status == 200 and time.time() < first + 590:
                node, began = self.anyone(), time.time()
                note("answers", node=node.name, began=began, secret=None, answers=[[key, mark, *node.ask("GET", "/changes/" + key, None, self.bearer())]])
            if not self.ending:
                self.post(key, mark, body, time.time() if status == 200 else first, first)

    def single(self):
        n = next(self.numbers)
        for _ in range(random.randint(1, 2)):
            spawn(self.deliver, f"k{n}", f"mark-{n}-", f"replace s{n % 9}. 60 TXT mark-{n}-")

    def rivals(self):
        """Sends two changes under one key, and two of which only one fits the zone."""
        a, b, c, d = (next(self.numbers) for _ in range(4))
        for n in a, b:
            spawn(self.deliver, f"k{a}", f"mark-{n}-", f"replace rival. 60 TXT mark-{n}-")
        spawn(self.deliver, f"k{c}", f"mark-{c}-", f"add c{c}. 60 TXT mark-{c}-")
        spawn(self.deliver, f"k{d}", f"mark-{d}-", f"add c{c}. 60 CNAME mark-{d}-x.")

    def batch(self):
        n = next(self.numbers)
        filling = "".join(f"replace b{i}.g{n % 3}. 60 TXT {n}{'x' * 200}\n" for i in range(random.choice([70, 90] + [1000, 8000] * (len(self.net.witnesses) < 200))))
        self.deliver(f"k{n}", f"mark-{n}-", filling + f"replace s{n % 18}. 60 TXT mark-{n}-")

    def bundle(self):
        numbers, first = [next(self.numbers) for _ in range(100)], time.time()
        for _ in range(2):
            node, began = self.anyone(), time.time()
            dates = dict(sent=int((began + node.offset) * 1000), first_sent=int((first + node.offset) * 1000))
            body = "".join(json.dumps(dict(key=f"k{n}", edits=f"replace u{n % 300}. 60 TXT mark-{n}-", **dates)) + "\n" for n in numbers)
            status, said = node.ask("POST", "/bundle", body, self.bearer())
            lines = {line["index"]: line for line in map(json.loads, said.split("\n")[:-1])} if status == 200 else {}
            note("answers", node=node.name, began=began, secret=None,
                 answers=[[f"k{n}", f"mark-{n}-", lines.get(i, {}).get("status", 0), json.dumps(lines.get(i))[:130]] for i, n in enumerate(numbers)])
            time.sleep(random.uniform(0, 10))

    def zone(self):
        serial = next(self.serials)
        with open(f"{serial}.zone", "w") as file:
            file.write(zone_text(serial * 10**6, whole_zone(serial)))
        done = halden("submit", MAIN, *self.servers(), "--force", "--json", f"--zone={serial}.zone", "--timeout=25s")
        self.confirmed.set()
        note("zone", serial=serial, status=done.returncode, said=done.stdout[-300:] + done.stderr[-500:])
        os.remove(f"{serial}.zone")

    def tokens(self, name):
        """Gives one name a new secret again and again. Some additions are given up, and then revoked."""
        again = False
        while not self.ending:
            made = []
            if again and random.random() < 0.3:
                self.abandon("token", "add", name, MAIN)
                self.collect(name, made)
            else:
                while halden("token", "add", name, MAIN, *self.servers(), "--timeout=8s").returncode:
                    self.collect(name, made)
                    time.sleep(0.3)
                self.confirmed.set()
                secret = self.collect(name, made)
                note("known", what=secret, stands=True)
                within(random.choice([0.1, 3, 12]) * self.leisure, lambda: self.ending)
                note("known", what=secret, stands=None)
            self.insist("token", "revoke", name, MAIN)
            for secret in made:
                note("known", what=secret, stands=False)
            again = True
            time.sleep(random.choice([0, 1, 6]))

    def collect(self, name, made):
        """Returns the secret that "token add" has left in its file, if any. Each try may make another."""
        if not os.path.exists(name + ".token"):
            return None
        secret = open(name + ".token").read().strip()
        if secret and secret not in made:
            made.append(secret)
            self.secrets.append(secret)
        return secret

    def probe(self):
        n = next(self.numbers)
        if self.secrets:
            secret = random.choice(self.secrets[random.choice([0, -4, -8]):])
            spawn(self.post, f"k{n}", f"mark-{n}-", f"replace probe. 60 TXT mark-{n}-", time.time(), time.time(), secret)
        node, began, what = self.anyone(), time.time(), random.choice(["/tokens", "/replicas"])
        status, said = node.ask("GET", what, None, self.bearer())
        if status == 200:
            note("list", path=what, node=node.name, began=began, said=said)

    def members(self):
        """Takes one or two replicas off the list while they run on, and puts them back."""
        while not self.ending:
            nodes = list({self.net.leader() or self.anyone(), self.anyone()})[:random.randint(1, 2)]
            for stands, verb in (False, ["remove", "--force"]), (True, ["add"]):
                for node in nodes:
                    note("known", what=node.address, stands=None)
                    if stands:
                        self.insist("replica", *verb, node.address, MAIN)
                    elif halden("replica", *verb, node.address, MAIN, *self.servers(), "--timeout=8s").returncode:
                        continue
                    self.confirmed.set()
                    note("known", what=node.address, stands=stands)
                    time.sleep(random.choice([0.2, 4, 12]))

    def keys(self):
        """Changes the authority's key and some witnesses', as the guide says."""
        net, now = self.net, "net/roster"
        for generation in itertools.count(2):
            if self.ending:
                return
            witnesses, following = random.sample(net.witnesses, random.choice([1, 3, min(len(net.witnesses), 14)])), f"roster.{generation}"
            for node in net.replicas[:1] + witnesses:
                with open(node.name + ".line", "w") as file:
                    file.write(halden("keygen", "next", "--config", node.config).stdout)
            self.restart(net.replicas + witnesses)
            text = halden("roster", "next", now, "r0.line", *(w.name + ".line" for w in witnesses)).stdout
            with open(following, "w") as file:
                file.write(text)
            self.insist("roster", "propose", following, MAIN)
            name, approved = base64.b64encode(hashlib.sha256(text.encode()).digest()).decode(), set()

            def approve(w):
                if not halden("roster", "approve", name, "--config", w.config, *self.servers(), "--timeout=8s").returncode:
                    approved.add(w)
                    self.confirmed.set()
            # No confirmed approval is repeated, so a loss of many stops the handover.
            while halden("roster", "fetch", "--roster=net/roster", *self.servers(), random.choice(net.witnesses).server, "--stopped", "--timeout=2s").stdout != text:
                for thread in [spawn(approve, w) for w in [w for w in net.witnesses if w not in approved][:12]]:
                    thread.join()
                time.sleep(1)
            subprocess.run(f"cp {following} fetched; mv fetched net/roster.now", shell=True)
            for key in ["net/authority.key.next"] + [w.home + "/witness.key.next" for w in witnesses]:
                os.rename(key, key[:-5])
            note("handover", generation=generation)
            self.restart(net.replicas + witnesses)
            now = following
            time.sleep(random.choice([1, 20]))

    def releases(self):
        """Upgrades all nodes in a random order, and takes them all back, again and again."""
        for release in itertools.cycle([THIS_RELEASE, LAST_RELEASE]):
            for node in random.sample(self.net.nodes, len(self.net.nodes)):
                if self.ending:
                    return
                node.release = release
                self.restart([node], "a release")
                time.sleep(random.uniform(0, 10) if node in self.net.replicas else 0)
            within(30, lambda: self.ending)
            note("release", program=release[0], versions=[r.status().get("version") for r in self.net.replicas])

    def restart(self, nodes, reason="a key"):
        for node in nodes:
            with node.lock:
                if node.process:
                    note("fault", what="restart for " + reason, nodes=[node.name])
                    node.kill()
                    node.start()
            time.sleep(1)

    def set_up_primary(self):
        secret, here = base64.b64encode(os.urandom(32)).decode(), os.getcwd()
        with open("tsig.key", "w") as file:
            print("hmac-sha256:halden:" + secret, file=file)
        with open("knot.conf", "w") as file:
            print("server:", f"  rundir: {here}", "  listen: 127.0.0.1@5353", "database:", f"  storage: {here}",
                  "key:", "  - id: halden", "    algorithm: hmac-sha256", f"    secret: {secret}",
                  "remote:", *(f"  - id: r{i}\n    address: 127.0.0.1@536{i}\n    key: halden" for i in range(3)),
                  "acl:", "  - id: replicas", "    key: halden", "    action: transfer",
                  "zone:", "  - domain: .", f"    file: {here}/first.zone", "    notify: [r0, r1, r2]", "    acl: replicas", "    zonefile-sync: -1", sep="\n", file=file)
        subprocess.Popen(["/usr/sbin/knotd", "-c", "knot.conf"], stdout=open("knot.log", "w"), stderr=subprocess.STDOUT, restore_signals=False)
        for i, replica in enumerate(self.net.replicas):
            with open(replica.config, "a") as file:
                file.write(f'[primary]\naddress = "127.0.0.1:5353"\nzone = "."\ntsig_key = "{here}/tsig.key"\nnotify = "127.0.0.1:536{i}"\n')

    def version(self):
        v = next(self.serials)
        script = ["zone-begin ."] + [f"zone-unset . z{v % 20}."] * (v >= 22) + [f"zone-set . z{v % 20}. 60 TXT v{v}", "zone-commit ."]
        for line in script:
            subprocess.run(["/usr/sbin/knotc", "-c", "knot.conf", *line.split()], stdout=subprocess.DEVNULL, check=True)
        note("version", serial=v)
        time.sleep(random.uniform(0, 1.5))
        return v

    def primary(self):
        """Makes versions, and now and then holds them back by a highest serial that is far ahead."""
        while not self.ending:
            self.insist("serial", "1000000000", MAIN)
            held = [self.version() for _ in range(random.randint(1, 15))]
            note("held", serial=held[0], through=self.net.witnesses[0].head())
            self.insist("serial", str(held[-1]), MAIN)
            for _ in range(random.randint(1, 25)):
                self.version()
