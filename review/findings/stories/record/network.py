"""A network of Halden's own programs, one process a node, and the faults that can befall it. For a network namespace of its own."""
import base64, hashlib, http.client, json, os, re, resource, shutil, signal, ssl, subprocess, sys, threading, time

HALDEN, CONTROL = os.environ.get("HALDEN"), os.environ.get("CONTROL") == "1"
APEX = ". 60 SOA ns. host. %d 1800 900 604800 60\n. 60 NS ns.\nns. 60 A 192.0.2.1\n"


def spawn(work, *arguments, **named):
    thread = threading.Thread(target=work, args=arguments, kwargs=named, daemon=True)
    thread.start()
    return thread


def within(seconds, condition, pace=0.1):
    end = time.time() + seconds
    while not (value := condition()):
        if time.time() > end:
            return value
        time.sleep(pace)
    return value


def halden(*arguments, timeout=300):
    return subprocess.run([HALDEN, *arguments], capture_output=True, text=True, stdin=subprocess.DEVNULL, timeout=timeout)


def finish(status, line):
    print(line, flush=True)
    os._exit(status)


def need(holds, what):
    return holds or finish(2, "cannot tell: " + what)


def verdict(right, expected, got):
    finish(0 if right else 1, f"expected: {expected}; got: {got}")


def cannot_tell_on_errors():
    sys.excepthook = lambda *e: (sys.__excepthook__(*e), finish(2, f"cannot tell: {e[1]!r}"))


class Node:
    def __init__(self, role, index, config):
        text = open(config).read()
        self.role, self.config, self.name = role, config, ("w" if role == "witness" else "r") + str(index)
        self.data, self.address, self.http = (re.search(rf'(?m)^{key} = "(.*)"', text)[1] for key in ("data", "listen", "http"))
        self.home, self.server, self.port = os.path.dirname(self.data), "--server=http://" + self.http, self.address.split(":")[1]
        self.process, self.paused, self.copies, self.forgot, self.exits = None, False, [], 0, []
        self.lock = threading.RLock()
        self.lab, self.orders, self.https, self.image = False, {}, None, None

    def tell(self, **orders):
        """Gives the lab's build of the node a lie or a wrong clock."""
        with self.lock:
            self.orders |= orders
            if self.lab and self.runs():
                self.process.stdin.write(json.dumps(self.orders).encode() + b"\n"), self.process.stdin.flush()

    def own_disk(self):
        """Moves the data to a file system of its own. Call it only in a mount namespace."""
        self.image, old = self.home + "/disk.img", self.data
        subprocess.run(f"truncate -s 300M disk.img && mkfs.ext4 -q -b 4096 disk.img && mkdir disk && mount -o loop,commit=600,noinit_itable disk.img disk && mv data disk/ && sync -f disk", shell=True, check=True, cwd=self.home)
        self.data = self.home + "/disk/data"
        text = open(self.config).read().replace(old, self.data)
        open(self.config, "w").write(text)

    def lose_power(self):
        """Keeps only what has reached the block device."""
        with self.lock:
            self.kill()
            subprocess.run("cp --sparse=always disk.img cut.img && umount disk && mv cut.img disk.img && mount -o loop,commit=600,noinit_itable disk.img disk && rm -rf mirror/*", shell=True, check=True, cwd=self.home)

    def runs(self):
        return self.process is not None and self.process.poll() is None

    def start(self):
        with self.lock:
            if self.runs():
                return self.pause(False)
            self.kill()
            self.process = subprocess.Popen([HALDEN + "-lab", "node", self.role, self.config] if self.lab else [getattr(self, "program", HALDEN), self.role, "--config", self.config], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
            self.tell()
            subprocess.Popen(["cat"], stdin=self.process.stdout, stdout=open(self.home + "/log", "ab"))
            self.process.stdout.close()

    def kill(self):
        with self.lock:
            if self.process:
                if self.process.poll() is not None:
                    self.exits.append((time.time(), self.process.returncode))
                self.process.kill()
                self.process.wait()
            self.process, self.paused = None, False

    def stop(self):
        with self.lock:
            if self.runs():
                self.process.terminate()
                self.pause(False)
                if not within(40, lambda: not self.runs(), 0.02):
                    self.exits.append((time.time(), "does not stop"))
                elif self.process.returncode in (0, -signal.SIGTERM):
                    self.process = None
            self.kill()

    def pause(self, paused=True):
        with self.lock:
            if self.runs():
                self.process.send_signal(signal.SIGSTOP if paused else signal.SIGCONT)
                self.paused = paused

    def limit_files(self, size):
        """The disk refuses to write past that size of a file, or with -1 nothing."""
        with self.lock:
            if self.runs():
                resource.prlimit(self.process.pid, resource.RLIMIT_FSIZE, (size, -1))

    def schedule(self, cores, nice):
        with self.lock:
            for thread in os.listdir(f"/proc/{self.process.pid}/task") if self.runs() else []:
                try:
                    os.sched_setaffinity(int(thread), cores), os.setpriority(os.PRIO_PROCESS, int(thread), nice)
                except OSError:
                    pass

    def save(self):
        with self.lock:
            was, copy = self.paused, f"{self.home}/copy{time.time():.2f}"
            self.pause()
            time.sleep(0.05)
            if os.path.exists(self.data) and subprocess.run(["cp", "-a", self.data, copy]).returncode == 0:
                self.copies.append(copy)
            self.pause(was)
            if len(self.copies) > 3:
                shutil.rmtree(self.copies.pop(1))

    def restore(self, copy, boot=True):
        """Leaves the node dead, with that old disk or an empty one. A boot takes the mirror too."""
        with self.lock:
            self.kill()
            subprocess.run(f"rm -rf {self.data}" + f" {self.home}/mirror/*" * boot, shell=True)
            if copy:
                subprocess.run(["cp", "-a", copy, self.data])

    def ask(self, method, path, body=None, headers={}, timeout=8):
        """Returns the status, or 0 if none came, as much of the body as did, and the headers. They are None if the body broke off."""
        connection, status, pieces, got = http.client.HTTPConnection(self.http, timeout=timeout), 0, [], None
        if self.https:
            connection = http.client.HTTPSConnection(self.https, timeout=timeout, context=self.context)
        try:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            status = response.status
            while piece := response.read1():
                pieces.append(piece)
            got = None if response.length else dict(response.getheaders())
        except (OSError, http.client.HTTPException):
            pass
        connection.close()
        return status, b"".join(pieces), got

    def get(self, path, timeout=8):
        status, body, headers = self.ask("GET", path, timeout=timeout)
        return body if status == 200 and headers else None

    def status(self):
        return {} if self.paused else json.loads(self.get("/status", 1) or "{}")

    def head(self):
        text = self.get("/checkpoint", 2)
        return int(text.split(b"\n")[1]) if text else 0


class Network:
    def __init__(self, witnesses=7, interval="1s", zone="", replicas=3, prepare=lambda net: None):
        os.umask(0o077)
        with open("first.zone", "w") as file:
            file.write(APEX % 1 + zone)
        flags = ["--dir", os.path.abspath("net"), "--witnesses", str(witnesses), "--interval", interval, "--zone", os.path.abspath("first.zone")]
        dev = subprocess.Popen([HALDEN, "dev", *flags], stdout=open("dev.log", "w"), stderr=subprocess.STDOUT)
        need(within(120, lambda: re.search(r"statement (?!1 )\d+ ", open("dev.log").read())), "halden dev did not begin")
        self.nodes = [Node(e["role"], e["index"], e["argv"][-1]) for e in json.load(open("net/nodes.json"))]
        self.replicas, self.witnesses = self.nodes[:3], self.nodes[3:]
        dev.terminate(), dev.wait()
        self.token, self.roster, self.generation = open("net/token").read().strip(), "net/roster", 1
        self.spare = witnesses - int(re.search(r"threshold (\d+)", open("net/roster").read())[1])
        for w in self.witnesses:
            with open(w.config, "a") as file:
                print(f'audit_log = "{w.home}/audit"', file=file)
        prepare(self)
        for node in self.nodes:
            node.start()
        need(self.moves(90) and within(60, lambda: all(n.head() for n in self.nodes)), "the log did not go on")
        self.audited_from = self.head() + 9
        for i in range(3, replicas):
            first, home = self.replicas[0], os.path.abspath(f"net/authority-{i}")
            os.makedirs(home)
            text = open(first.config).read().replace(first.data, home + "/data").replace(first.http, f"127.0.0.1:{18100 + i}").replace("authorities = [", f'authorities = ["127.0.0.1:{18000 + i}", ')
            with open(home + "/authority.toml", "w") as file:
                file.write(re.sub(r'(?m)^(listen|advertise) = ".*"', rf'\1 = "127.0.0.1:{18000 + i}"', text))
            node = Node("authority", i, home + "/authority.toml")
            need(halden("replica", "add", node.address, "--token-file=net/token", first.server).returncode == 0, "a replica was not added")
            node.start()
            need(within(60, node.head), "a new replica does not serve")
            self.replicas.append(node), self.nodes.append(node)
        for node in self.replicas[replicas:]:
            need(halden("replica", "remove", node.address, "--force", "--token-file=net/token", self.replicas[0].server).returncode == 0, "a replica was not removed")
            node.kill(), self.replicas.remove(node), self.nodes.remove(node)
        for r in self.replicas if replicas != 3 else []:
            text = re.sub(r"(?m)^authorities = .*", "authorities = " + json.dumps([r.address for r in self.replicas]), open(r.config).read())
            with open(r.config, "w") as file:
                file.write(text)

    def head(self):
        return max(0 if r.paused else r.head() for r in self.replicas)

    def moves(self, seconds):
        head = max(node.status().get("head", 0) for node in self.nodes[:8])
        return within(seconds, lambda: self.head() > head + 1)

    def leader(self):
        return next((r for r in self.replicas if r.status().get("leading")), None)

    def headers(self, secret=None, **more):
        return {"Authorization": "Bearer " + (secret or self.token), "Halden-Sent": str(int(time.time() * 1000))} | {k.replace("_", "-"): v for k, v in more.items()}

    def post(self, node, key, body, query="", early=False, secret=None, timeout=30):
        status, said, _ = node.ask("POST", "/changes" + query, body, self.headers(secret, Idempotency_Key=key) | ({"Prefer": "respond-async"} if early else {}), timeout)
        return status, json.loads(said) if status in (200, 202) else said.decode().strip()

    def insist(self, key, body, query="", seconds=60):
        answer = within(seconds, lambda: next((a for r in self.replicas if (a := self.post(r, key, body, query))[0] not in (0, 429, 503)), None), 0.3)
        return need(answer, "no answer to " + key)

    def drop(self, rules=()):
        """Drops the packets that those rules of nft match, in place of what was dropped before."""
        script = "table inet cut; delete table inet cut; table inet cut { chain in { type filter hook input priority 0; %s }; }\n"
        subprocess.run(["nft", "-f", "-"], input=script % "".join(rule + " drop; " for rule in rules), text=True, check=True)

    def hand_over(self, gives_up=lambda: False, more=()):
        """Hands over to the next generation of the same witnesses. No confirmed approval is repeated."""
        servers = [r.server for r in self.replicas] + ["--timeout=8s"]
        made = halden("roster", "next", self.roster, *more)
        need(made.returncode == 0, "roster next: " + made.stderr)
        following, approved = f"roster.{self.generation + 1}", set()
        with open(following, "w") as file:
            file.write(made.stdout)
        name = base64.b64encode(hashlib.sha256(made.stdout.encode()).digest()).decode()
        while halden("roster", "propose", following, "--token-file=net/token", *servers).returncode:
            if time.sleep(0.3) or gives_up():
                return False
        while not any(r.get(f"/roster/{self.generation + 1}", 3) for r in self.replicas if not r.paused):
            approve = lambda w: halden("roster", "approve", name, "--config", w.config, *servers).returncode or approved.add(w)
            for thread in [spawn(approve, w) for w in self.witnesses if w not in approved]:
                thread.join()
            if time.sleep(0.3) or gives_up():
                return False
        self.roster, self.generation = following, self.generation + 1
        return True


def path(senders, receivers):
    return "udp sport { %s } udp dport { %s }" % tuple(", ".join(node.port for node in side) for side in (senders, receivers))
