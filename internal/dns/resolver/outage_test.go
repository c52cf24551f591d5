package resolver

import (
	"fmt"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/cosign"
	"halden.example/halden/snapshot"
)

// askAfterAStart has a resolver serve a zone and then one without "a.", and end in the given way. It returns
// what the next one tells Unbound of that name before it has heard from any server.
func askAfterAStart(t *testing.T, end string) string {
	l := newLog()
	config := configFor(t, l, l.Serve(t))
	config.Mirror = t.TempDir()
	first := run(t, config)
	first.reaches(1)
	first.stores()
	var backup string
	if end == "restored" {
		first.stop()
		backup = oldDiskCopy(t, config.Data)
		first = run(t, config)
	}
	first.reaches(l.Publish("add b. TXT x", "advance .").Number)
	if end == "killed after a large change" {
		var edits []string
		for i := range maxTrail / 200 {
			edits = append(edits, fmt.Sprintf("add n%d. TXT %0200d", i, i))
		}
		first.reaches(l.Publish(append(edits, "advance .")...).Number)
	}
	last := l.Publish("remove a.", "advance .").Number
	l.Close(0, 3)
	first.reaches(last)
	switch end {
	case "killed", "killed after a large change":
		config.Data = first.crash()
	case "restored":
		config.Data = backup
	case "without a mirror":
		config.Mirror = ""
	case "given a policy":
		config.Policy = must(cosign.ParsePolicy([]byte("signers 4\n")))
	}
	first.stop()
	r := must(Open(config))
	defer r.folder.Close()
	defer r.mirror.close()
	defer r.port.Close()
	if newFollower(r); r.serving() != nil {
		t.Error("it offers transfers before it has seen a head")
	}
	reply, err := r.resolve(must(snapshot.ParseName("a.")), dns.TypeTXT, false)
	if err != nil {
		return "SERVFAIL"
	}
	if said := string(r.trouble(nil)); strings.Contains(said, "NOT SERVING") {
		t.Error("it answers, and /readyz says ", said)
	}
	return dns.RcodeToString[reply.Rcode]
}

// F2520
func TestAfterAStartUnboundIsAnsweredOnlyFromTheZoneLastServed(t *testing.T) {
	for end, want := range map[string]string{
		"stopped": "NXDOMAIN", "killed": "NXDOMAIN", "killed after a large change": "NXDOMAIN", "restored": "SERVFAIL", "given a policy": "SERVFAIL",
		"without a mirror": "SERVFAIL",
	} {
		if got := askAfterAStart(t, end); got != want {
			t.Errorf("%s: got %s, want %s", end, got, want)
		}
	}
}

// F2520: the resolver has served two zones since it stored one, and is killed at each step by which a third takes their place.
func TestACrashBetweenTwoZonesLeavesUnboundOne(t *testing.T) {
	for _, last := range []string{"offered", "announced", "on the trail", "stored"} {
		l := newLog()
		config := configFor(t, l, l.Serve(t))
		config.Mirror = t.TempDir()
		start := func() (*follower, func()) {
			r := must(Open(config))
			return newFollower(r), func() { r.port.Close(); r.mirror.close(); r.folder.Close() }
		}
		f, kill := start()
		must(0, f.jump(t.Context(), true))
		statements := f.client.Follow(f.at.Checkpoint)
		l.Publish("remove a.", "advance .")
		must(0, f.advance(t.Context(), statements))
		l.Publish("add b. TXT x", "advance .")
		f.good = f.admit(must(step(t.Context(), statements, f.at)), f.good)
		if last != "offered" {
			must(0, f.mirror.announce(f.good))
		}
		if last == "on the trail" {
			f.layTrail()
		} else if last == "stored" {
			f.save()
		}
		kill()

		f, kill = start()
		if reply, err := f.resolve(must(snapshot.ParseName("a.")), dns.TypeTXT, false); err != nil || reply.Rcode != dns.RcodeNameError {
			t.Fatalf("%s: %v, %v", last, reply, err)
		}
		if _, named := f.mirror.read(f.kept.Load()); !named {
			t.Errorf("%s: the mirror would vouch for an earlier zone", last)
		}
		must(0, f.regain(t.Context()))
		must(0, f.jump(t.Context(), true))
		if v := f.serving(); v == nil || v.Number != 3 {
			t.Errorf("%s: it goes on to serve %v", last, v)
		}
		kill()
	}
}

// F673: the machine boots while the policy is unmet. Meanwhile one name has gone, one has changed and one has come.
func TestAfterABootUnderAnUnmetPolicyUnchangedNamesAreAnswered(t *testing.T) {
	for _, disk := range []string{"its own", "an old one"} {
		l := newLog()
		l.Publish("add b. TXT x", "add c. NS ns.c.", "add ns.c. A 192.0.2.1", "add d. TXT x", "advance .")
		l.Close(0, 4)
		config := configFor(t, l, l.Serve(t))
		config.Policy = must(cosign.ParsePolicy([]byte("quorum w3\n")))
		r := run(t, config)
		r.reaches(2)
		r.stop()
		backup := oldDiskCopy(t, config.Data)
		if l.Publish("remove a.", "advance ."); disk == "an old one" {
			l.Close(0, 4)
			r = run(t, config)
			r.reaches(3)
			r.stop()
			config.Data = backup
		}
		l.Publish("replace ns.c. A 192.0.2.2", "add new. TXT x", "advance .")
		l.Close(0, 3)
		r = run(t, config)
		r.awaitReadyz(string(doubted))
		ask := func(name string) string {
			reply, err := r.resolve(must(snapshot.ParseName(name)), dns.TypeTXT, true)
			if err != nil {
				return "SERVFAIL"
			}
			return dns.RcodeToString[reply.Rcode]
		}
		for name, want := range map[string]string{"b.": "NOERROR", "free.": "NXDOMAIN", "a.": "SERVFAIL", "www.c.": "SERVFAIL", "new.": "SERVFAIL"} {
			if got := ask(name); got != want {
				t.Errorf("with %s, %s: got %s, want %s", disk, name, got, want)
			}
		}
		r.want(0, notServing)
		last := l.Publish().Number
		l.Close(0, 4)
		if r.reaches(last); ask("new.") != "NOERROR" || ask("a.") != "NXDOMAIN" {
			t.Errorf("with %s, it does not go on", disk)
		}
	}
}
