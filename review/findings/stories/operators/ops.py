"""The operators' harness, and ssh-agents and certificates of the script's own."""
import os, socket, struct, sys, threading
sys.path.insert(0, os.environ["DATA"] + "/../findings/operators")
from net import *

CONTROL = bool(os.environ.get("CONTROL"))


def sh(command, **env):
    r = subprocess.run(command, shell=True, capture_output=True, text=True, env=dict(os.environ, **env))
    return r.stdout if r.returncode == 0 else give_up(f"{command}: {r.stderr.strip()[-200:]}")


class Agent:
    """OpenSSH's agent, behind a relay that takes one request at a time, and adds self.delay to each."""

    def __init__(self, name):
        self.real, self.socket, self.delay, self.one = os.path.abspath(name + ".real"), os.path.abspath(name + ".sock"), 0, threading.Lock()
        process = subprocess.Popen(["ssh-agent", "-D", "-a", self.real], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        atexit.register(process.kill)
        must(10, "the agent", lambda: os.path.exists(self.real))
        self.listener = socket.socket(socket.AF_UNIX)
        self.listener.bind(self.socket)
        self.listener.listen(50)
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            threading.Thread(target=self.relay, args=(self.listener.accept()[0],), daemon=True).start()

    def relay(self, client):
        def message(s):
            head = s.recv(4, socket.MSG_WAITALL)
            return head + s.recv(struct.unpack(">I", head)[0], socket.MSG_WAITALL)
        try:
            with client, socket.socket(socket.AF_UNIX) as agent:
                agent.connect(self.real)
                while True:
                    request = message(client)
                    with self.one:
                        began = time.time()
                        agent.sendall(request)
                        answer = message(agent)
                        time.sleep(max(0, began + self.delay - time.time()))
                    client.sendall(answer)
        except (OSError, struct.error):
            pass

    def add(self, key):
        if not os.path.exists(key):
            sh(f"ssh-keygen -q -t ed25519 -N '' -f {key}")
        sh(f"ssh-add {key}", SSH_AUTH_SOCK=self.real)
        return self

    def empty(self):
        sh("ssh-add -D", SSH_AUTH_SOCK=self.real)


def with_agents(n):
    """Makes a network that has not begun anew, with the key in an agent for each replica."""
    for r in n.replicas:
        r.agent = Agent(r.name).add("hsm")
        write("authority.line", sure("keygen", "authority", ORIGIN, "--dir", r.name + "-key", "--authorities", n.authorities(), "--ssh-agent", r.agent.socket, patience=0))
        shutil.copy(r.name + "-key/authority.key", r.dir)
    write("roster", sure("roster", "build", "authority.line", *[w.dir + "/witness.line" for w in n.witnesses]))
    for node in n.replicas + n.witnesses:
        shutil.copy("roster", node.dir)
    return n


def certificate(stem, names):
    sh(f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj /CN=test -addext subjectAltName={names} -keyout {stem}.key -out {stem}.crt && chmod 600 {stem}.key")
