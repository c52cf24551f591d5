"""What the stories about orders share, on top of t-record's network.py."""
import network, socket
from network import *

nets, ends = [], network.finish
TOKEN = "--token-file=net/token"


def finish(status, line):
    for net in nets:
        for node in net.nodes:
            node.kill()
    ends(status, line)


network.finish = finish


def begin(prepare=lambda net: None, **named):
    net = Network(4, prepare=lambda net: (nets.append(net), own_keys(net), prepare(net)), **named)
    time.sleep(6)
    return net


def own_keys(net):
    for r in net.replicas:
        r.key = shutil.copy("net/authority.key", r.home)
        text = re.sub(r'(?m)^key = ".*"', f'key = "{r.key}"', open(r.config).read())
        with open(r.config, "w") as file:
            file.write(text)


def next_roster(net):
    """Writes next.key, which no replica has yet, and roster.2. Returns its id."""
    r = net.replicas[0]
    with open("authority.line", "w") as file:
        file.write(halden("keygen", "next", "--config", r.config).stdout)
    os.rename(r.key + ".next", "next.key")
    with open("roster.2", "w") as file:
        file.write(need(halden("roster", "next", "net/roster", "authority.line").stdout, "no next roster"))
    return base64.b64encode(hashlib.sha256(open("roster.2", "rb").read()).digest()).decode()


def give_next_key(r):
    r.stop(), shutil.copy("next.key", r.key + ".next"), r.start()


def run(*arguments):
    done = halden(*arguments)
    print(time.strftime("%T"), *arguments, "=>", done.returncode, " ".join((done.stdout + done.stderr).split())[-300:], flush=True)
    return done


def must(*arguments):
    done = run(*arguments)
    need(done.returncode == 0, " ".join(arguments) + " has failed")
    return done.stdout


def part(net, one, other):
    net.drop([path(one, other), path(other, one)])


def depose_two(net):
    """Cuts the leader and a second replica off from all the other nodes, and waits until the third leads alone."""
    old = need(within(20, net.leader), "no leader")
    second, far = (r for r in net.replicas if r != old)
    part(net, [old, second], [far] + net.witnesses)
    head = far.status()["head"]
    need(within(40, lambda: far.status().get("leading") and far.head() > head + 2), "the third does not go on")
    return old, second, far


def hold_up(r, word, seconds=0):
    """A proxy for r that keeps the first request which has word in it, or only delays it for some seconds. Returns its flag, and a function that delivers that and gives the answer."""
    listener, held = socket.create_server(("127.0.0.1", 0)), []
    def copy(source, sink):
        while data := source.recv(65536):
            sink.sendall(data)
    def serve(client):
        server = socket.create_connection(r.http.split(":"))
        spawn(copy, server, client)
        while data := client.recv(65536):
            if word in data and seconds:
                time.sleep(seconds)
            elif word in data:
                return held.append((data, client))
            server.sendall(data)
    def accept():
        while True:
            spawn(serve, listener.accept()[0])
    def deliver():
        server = socket.create_connection(r.http.split(":"), 20)
        server.sendall(need(held, "no copy was held up")[0][0])
        answer = server.recv(65536).decode()
        return answer[9:12] + " " + answer.split("\r\n\r\n")[-1].strip()
    spawn(accept)
    return f"--server=http://127.0.0.1:{listener.getsockname()[1]}", deliver
