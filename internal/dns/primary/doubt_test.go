package primary

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/knownbug"
)

// A pair is two servers, and a replica that can be restarted.
type pair struct {
	*livePrimary
	servers [2]*livePrimary
	f       *Follower
	stop    func()
}

func startPair(p *livePrimary, standby string) *pair {
	both := &pair{livePrimary: p, servers: [2]*livePrimary{p, newStandby(standby)}, stop: func() {}}
	both.restart()
	pass(time.Minute)
	return both
}

func (p *pair) restart() {
	p.stop()
	ctx, stop := context.WithCancel(p.t.Context())
	p.f, p.stop = p.followerAsGiven(Config{}, p.servers[0]), stop
	p.f.servers = append(p.f.servers, p.servers[1])
	for _, job := range p.f.jobs() {
		go job(ctx)
	}
	pass(0)
}

// heed does what the alarm for a version that is held back advises, up to the new version.
func (p *livePrimary) heed(f *Follower, serial uint32) {
	p.t.Helper()
	if problem := f.Status().Problem; !strings.Contains(problem, fmt.Sprintf(`"halden serial %d"`, serial)) {
		p.t.Fatalf("version %d is held back, and the status says %q", serial, problem)
	}
	p.locked(func() { p.setHighest(serial) })
}

// An anew is a history in which one server begins anew, and the other keeps an old zone.
type anew struct {
	fresh        int    // the server that begins anew
	had          [2]int // the servers' old serials
	first        int    // the new one, which is below the highest of those
	edits        int    // by hand, beforehand
	byHand       bool   // the new zone is sent by hand, and the order has its serial; or else the one before
	before, then string // what happens on either side of the order
}

func (a anew) play(t *testing.T) {
	live(t, fmt.Sprint(a.had[0], " old"), func(t *testing.T, primary *livePrimary) {
		p := startPair(primary, fmt.Sprint(a.had[1], " old"))
		for i := range a.edits {
			p.hand(fmt.Sprint("x", i))
		}
		fresh, stale, serial, old, order := p.servers[a.fresh], p.servers[1-a.fresh], a.first, a.had[1-a.fresh], a.first-1
		if fresh.load(fmt.Sprint(serial, " new")); a.byHand {
			must(0, p.publish(fmt.Sprint(serial, " new"), false))
			order++
		}
		confirmed, _, _ := p.api().Published(t.Context())
		isNew := func() bool {
			head, _, _ := p.api().Published(t.Context())
			if head.Lookup("\x03old\x00") != nil && head.Root() != confirmed.Root() {
				t.Fatalf("%+v: the old zone is published again", a)
			}
			return head.Lookup("\x03new\x00") != nil
		}
		for step := range strings.FieldsSeq(a.before + " order " + a.then + " wait wait") {
			switch step {
			case "order":
				p.locked(func() { p.setHighest(uint32(order)) })
			case "restart":
				p.restart()
			case "down":
				fresh.load("")
			case "version":
				serial++
				fresh.load(fmt.Sprint(serial, " new"))
			case "sign":
				if old > serial && a.first+strings.Count(a.before+a.then, "version") < max(a.had[0], a.had[1]) { // or else it is F2498
					old++
					stale.load(fmt.Sprint(old, " old"))
				}
			case "wait":
				for range 40 {
					pass(time.Second)
					isNew()
				}
			}
		}
		if !isNew() && a.before+a.then == "" && old != a.first && old != order { // or else the order fits both servers
			t.Errorf("%+v: the new zone is not published", a)
		}
		if (!isNew() || old > serial) && p.f.Status().Problem == "" {
			t.Errorf("%+v: a version is held back in silence", a)
		}
	})
}

// F2497
func TestNoOldZoneComesBackAfterAnOrder(t *testing.T) {
	for name, story := range map[string]anew{
		"an edit before a rollback":   {fresh: 1, had: [2]int{9, 9}, first: 8, edits: 1, byHand: true},
		"the old standby is followed": {had: [2]int{100, 101}, first: 1, edits: 1},
		"the old standby signs again": {had: [2]int{500, 500}, first: 1, byHand: true, then: "wait sign"},
		"both have the next serial":   {fresh: 1, had: [2]int{9, 9}, first: 8, byHand: true, before: "version"},
		"the old primary is nearer":   {fresh: 1, had: [2]int{9, 20}, first: 8, byHand: true, before: "version version"},
	} {
		t.Run(name, story.play)
	}
}

func TestRandomHistoriesOfTwoServers(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	steps := func(most int) (text string) {
		for range r.IntN(most + 1) {
			text += []string{"wait ", "wait ", "restart ", "down ", "version ", "sign "}[r.IntN(6)]
		}
		return text
	}
	for range 2000 {
		a := anew{r.IntN(2), [2]int{5 + r.IntN(4), 5 + r.IntN(4)}, 0, r.IntN(3), r.IntN(2) == 0, strings.ReplaceAll(steps(2), "sign ", ""), steps(5)} // before the order, a higher serial is simply news
		a.first = max(a.had[0], a.had[1]) - 1 - r.IntN(4)
		if !a.byHand && a.had[1-a.fresh] == a.first { // the order names the old version too: see F2498
			a.before, a.then = "", ""
		}
		a.play(t)
	}
}

func TestAVersionRightAfterTheOrderIsNotHeldBack(t *testing.T) {
	for fresh := range 2 {
		live(t, "500 old", func(_ *testing.T, primary *livePrimary) {
			p := startPair(primary, "500 old")
			p.servers[fresh].load("1 new")
			pass(pollEvery + time.Second/4)
			must(0, p.publish("1 new", false))
			p.locked(func() { p.setHighest(1) })
			p.servers[fresh].load("2 next")
			p.f.wake()
			p.after(2*aheadFor, "2 next")
		})
	}
}

// The standby signs its bad zone again after the rollback, and the new serials then reach the one that was replaced.
func TestADoubtOutlastsARestartAndASecondOrder(t *testing.T) {
	for _, then := range []func(*pair){(*pair).restart, func(p *pair) { p.locked(func() { p.setHighest(9) }) }} {
		live(t, "9 bad", func(_ *testing.T, primary *livePrimary) {
			p := startPair(primary, "9 bad")
			p.load("8 good")
			must(0, p.publish("8 good", false))
			p.locked(func() { p.setHighest(8) })
			pass(time.Minute)
			p.servers[1].load("20 bad")
			p.load("9 good")
			p.after(2*time.Minute, "9 good")
			then(p)
			p.after(2*time.Minute, "9 good")
		})
	}
}

func TestBugAnOldZoneAmongTheNewSerialsIsBelieved(t *testing.T) {
	if knownbug.Open(t, "F2498", `the published zone is not "9 good"`) {
		return
	}
	live(t, "9 bad", func(_ *testing.T, primary *livePrimary) {
		p := startPair(primary, "9 bad")
		p.load("8 good")
		must(0, p.publish("8 good", false))
		p.locked(func() { p.setHighest(8) })
		pass(time.Minute)
		p.load("9 good")
		p.after(2*time.Minute, "9 good")
		p.servers[1].load("10 bad")
		p.after(time.Minute, "9 good")
	})
}
