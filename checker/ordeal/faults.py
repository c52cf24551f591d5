"""Bouts of faults. Each sets a scene, strikes the replicas up to four times, and mends everything."""
import glob, os, re, time
from network import note, path


class Faults:
    def __init__(self, net, dice, confirmed, chores):
        self.net, self.dice, self.confirmed, self.aimed = net, dice, confirmed, "aimed" in chores
        self.slips = [self.anothers_disk, self.lost_files, self.damaged_file, self.mixed_disks, self.other_interval]
        self.slips = (self.slips + [self.needless_rebuild] * ("members" not in chores)) * ("careless" in chores)
        self.scenes = [self.many_away] * 3 + [self.outage, self.lossy, self.apart, self.apart] + [self.forgetting] * (20 if "quiet" in chores else 2)

    def some(self, nodes, least, most):
        return self.dice.sample(nodes, self.dice.randint(least, most))

    def do(self, what, nodes, action):
        note("fault", what=what, nodes=[node.name for node in nodes])
        for node in nodes:
            action(node)

    def cut(self, what, nodes, *rules):
        self.rules += rules
        self.do(what, nodes, id)
        self.net.drop(self.rules)

    def bout(self):
        net, dice, self.rules = self.net, self.dice, []
        if dice.random() < 0.5:
            self.do("save", net.replicas + self.some(net.witnesses, 1, 2), lambda n: n.save())
        if self.aimed:
            self.await_handover()
            time.sleep(dice.uniform(0, 0.7))
        else:
            dice.choice(self.scenes)()
            time.sleep(dice.uniform(0, 3))
        for _ in range(dice.randint(1, 4)):
            self.strike()
            if dice.random() < 0.2:
                self.do("start", net.witnesses, lambda n: n.start())
                self.many_away()
            time.sleep(dice.choice([0.05, 0.4, 0.5, 0.8, 1.5, 3, 6]))
        mending = [net.drop, lambda: self.mend(net.replicas), lambda: self.mend(net.witnesses)]
        for step in dice.sample(mending, 3):
            step()
            time.sleep(dice.choice([0, 0, 1, 2]))

    def await_handover(self):
        """Returns as soon as a replica names another roster, or after a minute."""
        def generation():
            return max(r.status().get("generation", 0) for r in self.net.replicas)
        known, end = generation(), time.time() + 60
        while generation() <= known and time.time() < end:
            time.sleep(0.01)
        note("fault", what="aim at a handover" if time.time() < end else "no handover", nodes=[])

    def mend(self, nodes):
        self.do("mend", nodes, lambda n: (n.skew(0), n.fill_disk(False), n.start()))

    def away(self, nodes):
        self.dice.choice([
            lambda: self.do("kill", nodes, lambda n: n.kill()),
            lambda: self.do("stop", nodes[:10], lambda n: n.stop()),
            lambda: self.do("pause", nodes, lambda n: n.pause()),
            lambda: self.do("fill the disk", nodes, lambda n: n.fill_disk(True)),
            lambda: self.cut("mute", nodes, path(nodes, self.net.nodes)),
            lambda: self.cut("deafen", nodes, path(self.net.nodes, nodes)),
        ])()

    def many_away(self):
        self.away(self.some(self.net.witnesses[1:], self.net.spare * 2 // 3, self.net.spare))

    def outage(self):
        self.away(self.some(self.net.witnesses, self.net.spare + 1, len(self.net.witnesses)))

    def forgetting(self):
        """Those who remember stay a threshold (L2)."""
        def sits_out(w):
            return w.forgot and (time.time() < w.forgot + 5 or not (status := w.status()) or "sitting_out" in str(status))
        room = max(self.net.spare - sum(bool(sits_out(w)) for w in self.net.witnesses), 0)
        self.do("forget", sorted(self.net.witnesses[1:], key=lambda w: w.forgot)[:room], self.forget)

    def forget(self, witness):
        witness.kill()
        if self.slips and witness.copies:
            self.dice.choice([self.lost_files, self.damaged_file, self.mixed_disks])(witness)
        else:
            witness.restore(self.dice.choice(witness.copies + [None]))
        witness.forgot = time.time()
        witness.start()

    def lossy(self):
        percent = self.dice.choice([10, 25, 45])
        self.cut(f"lose {percent}%", [], f"meta l4proto udp numgen random mod 100 < {percent}")

    def apart(self):
        net = self.net
        self.cut("apart", net.replicas, path(net.replicas, net.replicas), *(path([r], self.some(net.witnesses, 1, net.spare)) for r in net.replicas))

    def strike(self):
        net, dice = self.net, self.dice
        leader = net.leader() or net.replicas[0]
        others = [r for r in net.replicas if r != leader]
        nodes = dice.choice([[leader], [leader], [leader], others, [leader, dice.choice(others)], net.replicas])
        if not self.aimed and dice.random() < 0.6:  # just as an order or a large change is confirmed
            self.confirmed.clear()
            self.confirmed.wait(3)
        how = dice.choice(["away"] * 3 + ["old disk"] * 3 + ["empty disk", "empty disk", "any disk", "restart", "clock", "one way", "small packets"])
        if self.slips and dice.random() < 0.5:
            slip = dice.choice(self.slips)
            self.do(slip.__name__, nodes, lambda n: n.kill())
            self.do("start", nodes, lambda n: (slip(n), n.start()))
        elif how == "away":
            self.away(nodes)
        elif how == "clock":
            seconds = dice.choice([-1, 1]) * dice.choice([3, 7, 70, 700, 8 * 86400])
            self.do(f"clock {seconds:+}", nodes, lambda n: n.skew(seconds))
        elif how == "one way":
            self.cut(how, nodes[:1], path(*dice.sample([nodes[:1], dice.choice([net.replicas, net.witnesses])], 2)))
        elif how == "small packets":
            self.cut(how, nodes, path(nodes, net.nodes) + " udp length > 700")
        else:
            self.do(how, nodes, lambda n: n.pause())
            for node in nodes:
                disks = {"old disk": node.copies, "empty disk": [None], "any disk": node.copies + [None]}.get(how)
                node.restore(dice.choice(disks)) if disks else node.kill()
            self.do("start", self.some(nodes, 1, len(nodes)), lambda n: n.start())

    def files(self, node, count):
        found = sorted(name for name in glob.glob(node.data + "/**", recursive=True) if os.path.isfile(name))
        kinds = sorted({os.path.basename(name)[:5] for name in found})
        kinds = self.dice.sample(kinds, min(count, len(kinds)))
        note("fault", what=f"files {kinds}", nodes=[node.name])
        return [name for name in found if os.path.basename(name)[:5] in kinds and self.dice.random() < 0.7]

    def anothers_disk(self, node):
        node.restore(self.dice.choice(self.dice.choice(self.net.replicas).copies))

    def lost_files(self, node):
        for name in self.files(node, 3):
            os.remove(name)

    def damaged_file(self, node):
        for name in self.files(node, 2):
            if name.endswith("/identity"):  # the node would ask its operator to delete it
                continue
            with open(name, "r+b") as file:
                file.seek(self.dice.randint(0, min(os.path.getsize(name), self.dice.choice([4096, 1 << 30]))))
                file.truncate() if self.dice.random() < 0.5 else file.write(b"\x55")

    def mixed_disks(self, node):
        """Puts a backup over the folder, without emptying that first."""
        os.system(f"cp -a {self.dice.choice(node.copies)}/. {node.data}")

    def needless_rebuild(self, node):
        node.restore(self.dice.choice(node.copies + [None]))
        node.start("--rebuild")

    def other_interval(self, node):
        text = re.sub(r'interval = ".*"', f'interval = "{self.dice.choice([200, 500, 1000, 2000])}ms"', open(node.config).read())
        with open(node.config, "w") as file:
            file.write(text)
