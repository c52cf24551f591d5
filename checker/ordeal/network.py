"""The processes, their disks and their paths."""
import http.client, json, os, re, resource, shutil, signal, subprocess, threading, time

HALDEN, LAB, REVIEW = (os.environ.get(name) for name in ("HALDEN", "LAB", "REVIEW"))
THIS_RELEASE, LAST_RELEASE = (HALDEN, LAB), (os.environ.get("OLD_HALDEN"), os.environ.get("OLD_LAB"))
writing = threading.Lock()


def note(kind, **fields):
    with writing, open("events.jsonl", "a") as events:
        print(json.dumps(dict(kind=kind, at=time.time(), **fields)), file=events)


def spawn(work, *arguments):
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def within(seconds, condition):
    end = time.time() + seconds
    while not condition():
        if time.time() > end:
            return False
        time.sleep(0.2)
    return True


def halden(*arguments):
    began = time.time()
    done = subprocess.run([HALDEN, *arguments], capture_output=True, text=True, stdin=subprocess.DEVNULL)
    note("command", began=began, arguments=arguments, status=done.returncode, said=done.stdout[-300:] + done.stderr[-500:])
    return done


class Node:
    def __init__(self, entry, release):
        self.release = release  # the programs of its next start
        self.role, self.url, self.data, self.config = entry["role"], entry["url"], entry["data"], entry["argv"][-1]
        self.name = ("w" if self.role == "witness" else "r") + str(entry["index"])
        self.home, self.server = os.path.dirname(self.data), "--server=" + self.url
        self.address = re.search(r'listen = "(.*)"', open(self.config).read())[1]
        self.port = self.address.split(":")[1]
        self.process, self.paused, self.offset, self.copies, self.forgot = None, False, 0, [], 0
        self.lock, self.lab_build = threading.RLock(), False
        self.cramped = None  # the last process whose disk was filled

    def start(self, *flags):
        with self.lock:
            if self.process and self.process.poll() is None:
                return self.resume()
            self.kill()
            self.lab_build = self.role == "authority" and not flags  # it can keep a wrong clock
            plain, lab = self.release
            program = [lab, "node", "authority"] if self.lab_build else [plain, self.role, *flags, "--config"]
            self.process = subprocess.Popen(program + [self.config], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, bufsize=0)
            spawn(shutil.copyfileobj, self.process.stdout, open(self.home + "/log", "ab", 0))
            self.skew(self.offset)

    def kill(self):
        with self.lock:
            if self.process:
                if self.process.poll() is not None and not self.could_not_start():
                    note("exit", node=self.name, status=self.process.returncode)
                self.process.kill()
                self.process.wait()
            self.process, self.paused = None, False

    def could_not_start(self):
        """A witness exits if its disk refuses a write that its start needs."""
        with open(self.home + "/log", "rb") as log:
            return self.process is self.cramped and b"the disk refuses a write that the start needs" in log.readlines()[-1]

    def stop(self):
        with self.lock:
            if self.process and self.process.poll() is None:
                self.process.terminate()
                self.resume()
                if not within(30, lambda: self.process.poll() is not None):
                    note("halt", of="stopping " + self.name)
                elif self.process.returncode in (0, -signal.SIGTERM):
                    self.process = None
            self.kill()

    def pause(self, paused=True):
        with self.lock:
            if self.process:
                self.process.send_signal(signal.SIGSTOP if paused else signal.SIGCONT)
                self.paused = paused

    def resume(self):
        self.pause(False)

    def skew(self, seconds):
        with self.lock:
            self.offset = seconds * self.lab_build
            if self.lab_build and self.process and self.process.poll() is None:
                self.process.stdin.write(b'{"skew_ns": %d}\n' % (seconds * 10**9))

    def fill_disk(self, full):
        with self.lock:
            if self.process and self.process.poll() is None:
                resource.prlimit(self.process.pid, resource.RLIMIT_FSIZE, (0 if full else -1, -1))
                self.cramped = self.process if full else self.cramped

    def save(self):
        with self.lock:
            was, copy = self.paused, f"{self.home}/copy{time.time():.1f}"
            self.pause()
            time.sleep(0.05)
            if os.path.exists(self.data) and subprocess.run(["cp", "-a", self.data, copy]).returncode == 0:
                self.copies.append(copy)
            self.pause(was)
            if len(self.copies) > 4:
                shutil.rmtree(self.copies.pop(1))

    def restore(self, copy):
        """Leaves the node dead, with that old disk or an empty one."""
        with self.lock:
            self.kill()
            subprocess.run(f"rm -rf {self.data} {self.home}/mirror/*", shell=True)
            if copy:
                subprocess.run(["cp", "-a", copy, self.data])

    def ask(self, method, path, body=None, headers={}, timeout=8):
        """Returns the status, or 0 if none came, and as much of the body as did."""
        connection, status, answer = http.client.HTTPConnection(self.url[7:], timeout=timeout), 0, b""
        try:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            while piece := response.read1():
                status, answer = response.status, answer + piece
            status = response.status
        except (OSError, http.client.HTTPException):
            pass
        connection.close()
        return status, answer.decode(errors="replace")

    def status(self):
        try:
            return {} if self.paused else json.loads(self.ask("GET", "/status", timeout=1)[1])
        except ValueError:
            return {}

    def head(self):
        status, text = self.ask("GET", "/checkpoint", timeout=2)
        return int(text.split("\n")[1]) if status == 200 else 0


class Network:
    def __init__(self, witnesses, interval, release):
        flags = ["--dir", os.path.abspath("net"), "--witnesses", str(witnesses), "--interval", interval, "--zone", os.path.abspath("first.zone")]
        dev = subprocess.Popen([release[0], "dev", *flags], stdout=open("dev.log", "w"), stderr=subprocess.STDOUT)
        assert within(120, lambda: os.path.exists("net/nodes.json") and os.path.getsize("net/nodes.json"))
        self.nodes = [Node(entry, release) for entry in json.load(open("net/nodes.json"))]
        self.replicas, self.witnesses = self.nodes[:3], self.nodes[3:]
        assert within(120, lambda: self.replicas[0].head() > 3)
        dev.terminate()
        dev.wait()
        self.token = open("net/token").read().strip()
        self.spare = witnesses * 3 // 10

    def leader(self):
        return next((r for r in self.replicas if r.status().get("leading")), None)

    def drop(self, rules=()):
        """Drops the packets that those rules of nft match, in place of what was dropped before."""
        chain = "".join(rule + " drop; " for rule in rules)
        script = "table inet cut; delete table inet cut; table inet cut { chain in { type filter hook input priority 0; %s }; }" % chain
        subprocess.run(["nft", "-f", "-"], input=script + "\n", text=True, check=True)


def path(senders, receivers):
    return "udp sport { %s } udp dport { %s }" % tuple(", ".join(node.port for node in side) for side in (senders, receivers))
