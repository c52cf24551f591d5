"""Holds events.jsonl against the log, as halden follow has printed it to log.jsonl. It can be run alone in a run's folder."""
import base64, collections, glob, hashlib, json, re, sys, time
from clients import primary_zone, whole_zone


class Verdict:
    def __init__(self):
        self.events, self.broken, self.counts = collections.defaultdict(list), collections.defaultdict(list), collections.Counter()
        for event in map(json.loads, open("events.jsonl")):
            self.events[event["kind"]].append(event)
        self.known = collections.defaultdict(list)
        for event in self.events["known"]:
            self.known[event["what"]].append(event)
        self.published, self.zones = {}, {}  # the statement of each mark, and the first of each zone

    def require(self, holds, promise, *details):
        if not holds:
            self.broken[promise].append(details)

    def stands(self, what, request):
        """Says whether a token or a replica was listed all through a request, or None if that is open."""
        before = [e for e in self.known[what] if e["at"] < request["at"]]
        return before[-1]["stands"] if before and before[-1]["at"] < request["began"] else None

    def replay(self):
        names, exclusive, last = {}, set(), 0
        expected = primary_zone if self.events["version"] else whole_zone
        for number, statement in enumerate(map(json.loads, open("log.jsonl")), 1):
            self.counts["statements"] += 1
            self.require(statement["number"] == number, "no gap", number)
            touched = False
            for edit in statement.get("edits", []):
                verb, name, *rest = edit.split()
                if verb != "remove" and (mark := re.search(r"mark-\d+-", edit)):
                    self.require(mark[0] not in self.published, "published once", mark[0], self.published.get(mark[0]), number)
                    self.require(name[0] != "c" or name not in exclusive, "no CNAME beside other data", name, number)
                    self.published[mark[0]] = number
                    exclusive.add(name)
                elif not rest:
                    exclusive.discard(name)
                if name[0] == "z":
                    touched = True
                    names.pop(name, None) if verb == "remove" else names.update({name: names.get(name, "") * (verb == "add") + rest[-1].strip('"')})
            if touched:
                serial = max((int(text.split("v")[-1]) for text in names.values()), default=0)
                self.require(names == expected(serial), "zones never mix", number, serial)
                self.require(serial >= last, "zones never go back", number, last, serial)
                self.zones.setdefault(last := serial, number)
        self.counts["zones"] = len(self.zones)

    def changes(self):
        marks, answers = collections.defaultdict(set), collections.defaultdict(list)
        statuses = [0, 200, 409, 422, 429, 503] + [202] * bool(self.events["release"])  # the last release gives 202 if asked to
        for event in self.events["answers"]:
            for key, mark, status, said in event["answers"]:
                details = clock(event["began"]), clock(event["at"]), event["node"], mark, status, said, self.published.get(mark)
                self.counts[status] += 1
                marks[key].add(mark)
                answers[mark].append(status)
                self.require(status != 200 or json.loads(said).get("number", 0) == self.published.get(mark), "a receipt names the statement", *details)
                self.require(status not in (409, 422) or mark not in self.published, "what was refused is never published", *details)
                self.require(status in statuses or status == 401 and event["secret"], "no other status", *details)
                self.require(status != 422 or "CNAME" in said, "a good change is not refused", *details)
                if event["secret"] and (stands := self.stands(event["secret"], event)) is not None:
                    self.counts["uses of tokens"] += 1
                    self.require(status != 401 if stands else status != 200 and mark not in self.published, "a token's orders stand", stands, *details)
        for key, rivals in marks.items():
            self.require(len(rivals & self.published.keys()) <= 1, "one change a key", key)
            self.require(len(rivals) > 1 or 409 not in answers[min(rivals)], "409 takes a rival", key)
        for mark, got in answers.items():
            self.counts["confirmed changes"] += 200 in got
            self.require(mark not in self.published or set(got) - {401, 429}, "nothing is done after 401 or 429", mark)

    def orders(self):
        self.counts["confirmed orders"] = sum(e["stands"] is not None for e in self.events["known"]) + 2 * len(self.events["held"])
        for event in self.events["list"]:
            self.counts["lists"] += 1
            for what in self.known:
                if (":" in what) == (event["path"] == "/replicas") and (stands := self.stands(what, event)) is not None:
                    text = what if ":" in what else base64.b64encode(hashlib.sha256(what.encode()).digest()).decode()
                    self.require((text in event["said"]) == stands, "a list has every order", clock(event["began"]), event["node"], what, stands)
        for event in self.events["zone"]:
            self.require(event["status"] or event["serial"] in self.zones, "a confirmed zone is published", event)
            self.require("othing was changed" not in event["said"] or event["serial"] not in self.zones, "a refused zone is not", event)
        for event in self.events["held"]:
            self.require(all(n > event["through"] for serial, n in self.zones.items() if serial >= event["serial"]), "the highest serial stands", event)
        for event in self.events["version"][-1:]:
            self.require(event["serial"] in self.zones, "the primary's last version is published", event)

    def tell(self):
        self.replay(), self.changes(), self.orders()
        for kind in "exit", "halt", "evidence":
            for event in self.events[kind]:
                self.require(False, "no " + kind, clock(event["at"]), event)
        for log in glob.glob("net/*/log"):
            self.require(not re.search(rb"(?m)^(panic|fatal error)", open(log, "rb").read()), "no crash", log)
        review = re.search(r"(?m)^(\d+) violations.*", open("review.txt", errors="replace").read())
        self.require(review and review[1] == "0", "the recorder's check", review and review[0])
        resumed = [event["after"] for event in self.events["resumed"]]
        print(dict(self.counts, handovers=len(self.events["handover"]), bouts=len(resumed), slowest_return=round(max(resumed, default=0), 1)))
        for promise, cases in self.broken.items():
            print(f"BROKEN: {promise}, {len(cases)} times", *cases[:3], sep="\n    ")
        return 1 if self.broken else 0


def clock(at):
    return time.strftime("%T", time.gmtime(at)) + f"{at % 1:.3f}"[1:]


if __name__ == "__main__":
    sys.exit(Verdict().tell())
