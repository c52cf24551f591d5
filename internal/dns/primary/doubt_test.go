package primary

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/snapshot"
)

// named has the servers of [authority.followerAsGiven], as an order names them.
var named = [2]orders.Server{orders.ServerAt("first"), orders.ServerAt("second")}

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

// heed does what the alarm for a server that is not believed advises.
func (p *pair) heed(server int) {
	p.t.Helper()
	problem := p.f.Status().Problem
	advice := regexp.MustCompile(`"halden serial (\d+) --from ` + roles[server] + `"`).FindStringSubmatch(problem)
	if advice == nil {
		p.t.Fatalf("the %s is held back, and the status says %q", roles[server], problem)
	}
	p.locked(func() {
		p.setHighestFrom(uint32(must(strconv.Atoi(advice[1]))), named[server])
	})
}

func (p *pair) has(name string) bool {
	head, _, _ := p.api().Published(p.t.Context())
	return head.Lookup(must(snapshot.ParseName(name))) != nil
}

// An anew is a history in which one server begins anew, and the other keeps an old zone.
type anew struct {
	fresh        int    // the server that begins anew
	had          [2]int // the servers' old serials
	first        int    // the new one, which is below the highest of those
	edits        int    // by hand, beforehand
	byHand       bool   // the new zone is sent by hand, and the order has its serial; or else the one before
	before, then string // what happens on either side of the order
	named        bool   // the order names the server
}

func (a anew) play(t *testing.T) {
	live(t, fmt.Sprint(a.had[0], " old"), func(t *testing.T, primary *livePrimary) {
		defer func() {
			if t.Failed() {
				t.Logf("%+v", a)
			}
		}()
		p := startPair(primary, fmt.Sprint(a.had[1], " old"))
		for i := range a.edits {
			p.hand(fmt.Sprint("x", i))
		}
		fresh, stale, serial, old, order, from := p.servers[a.fresh], p.servers[1-a.fresh], a.first, a.had[1-a.fresh], a.first-1, orders.NoServer
		if a.named {
			from = named[a.fresh]
		}
		if fresh.load(fmt.Sprint(serial, " new")); a.byHand {
			must(0, p.publish(fmt.Sprint(serial, " new"), false))
			order++
		}
		ordered := 0 // the number of statements before the first order; until then a higher serial is simply news
		do := func(steps string) {
			for step := range strings.FieldsSeq(steps) {
				switch step {
				case "order":
					p.locked(func() { ordered = cmp.Or(ordered, len(p.history)); p.setHighestFrom(uint32(order), from) })
				case "restart":
					p.restart()
				case "down":
					fresh.load("")
				case "version":
					serial++
					fresh.load(fmt.Sprint(serial, " new v", serial))
				case "sign":
					old++
					stale.load(fmt.Sprint(old, " old"))
				case "back": // it has lost its journal
					old--
					stale.load(fmt.Sprint(old, " old"))
				case "lose": // and its file has a low serial
					old = a.first + 2
					stale.load(fmt.Sprint(old, " old"))
				case "wait":
					pass(40 * time.Second)
				}
			}
			p.locked(func() {
				for _, s := range p.history[ordered:] {
					if s.Lookup("\x03old\x00") != nil {
						t.Fatal("the old zone is published again")
					}
				}
			})
		}
		if do(a.before + " order " + a.then + " wait wait"); !p.has("new") && a.before+a.then == "" && (a.named || a.first < a.had[a.fresh]) {
			t.Error("the new zone is not published")
		}
		if p.f.Status().Problem == "" {
			t.Error("a server is held back in silence")
		}
		if do("version wait wait"); !p.has(fmt.Sprint("v", serial)) && !a.named {
			p.heed(a.fresh)
			do("wait wait")
		}
		if do("sign sign sign wait restart wait"); !p.has(fmt.Sprint("v", serial)) {
			t.Fatal("the server that the order has named is held back")
		}
		// The other server gets the new zone, and takes over while no replica runs.
		stale.load(fmt.Sprint(serial, " new v", serial))
		if do("wait wait"); p.f.Status().Problem != "" {
			t.Errorf("with both in step: %+v", p.f.Status())
		}
		p.stop()
		stale.load(fmt.Sprint(serial+1, " last"))
		if do("down restart wait"); !p.has("last") {
			t.Error("the other server does not take over")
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
	if prereq.Long(t); testing.Short() {
		t.Skip("it takes over five minutes under the race detector, which runs with -short")
	}
	r := rand.New(rand.NewPCG(1, 0))
	steps := func(most int, kinds ...string) (text string) {
		kinds = append(kinds, "wait", "wait", "restart", "down", "version", "sign")
		for range r.IntN(most + 1) {
			text += kinds[r.IntN(len(kinds))] + " "
		}
		return text
	}
	for range 2000 {
		a := anew{fresh: r.IntN(2), had: [2]int{9 + r.IntN(4), 9 + r.IntN(4)}, edits: r.IntN(3), byHand: r.IntN(2) == 0, named: r.IntN(3) == 0}
		a.first, a.before, a.then = max(a.had[0], a.had[1])-1-r.IntN(4), steps(3), steps(6, "order")
		if a.named {
			a.before, a.then = steps(3, "back"), steps(6, "order", "back", "lose")
		} else if a.byHand && !strings.Contains(a.before, "wait") && !strings.Contains(a.before, "restart") {
			// The zone by hand is still the published one. Without that or a name, to go back is how a server begins anew.
			a.then = steps(6, "order", "back", "lose")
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

// F2498
func TestAnOldZoneAmongTheNewSerialsIsNotBelieved(t *testing.T) {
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

// The primary is down to be rebuilt, and the standby's serial goes back, with its old zone.
func TestASignerThatHasLostItsJournalHasNotBegunAnew(t *testing.T) {
	for name, story := range map[string]anew{
		"it stays far above the order":   {had: [2]int{500, 500}, first: 1, byHand: true, before: "down", then: "wait back"},
		"it goes back most of the way":   {had: [2]int{500, 500}, first: 1, byHand: true, before: "down", then: "wait lose"},
		"and the replica has restarted":  {had: [2]int{500, 500}, first: 1, byHand: true, before: "down", then: "restart wait lose"},
		"both go back":                   {had: [2]int{500, 500}, first: 1, before: "lose"},
		"it returns to the bad serial":   {had: [2]int{9, 9}, first: 8, byHand: true, before: "down", then: "sign wait back"},
		"it has the serial of the order": {had: [2]int{9, 9}, first: 8, byHand: true, before: "down", then: "back wait sign"},
	} {
		t.Run(name, story.play)
	}
}

// The standby's serial went back long ago, and it has kept up since. The primary is down during the order.
func TestAnOrderDoesNotMeanAServerThatWasOnceRestored(t *testing.T) {
	live(t, "200 a", func(_ *testing.T, primary *livePrimary) {
		p := startPair(primary, "200 a")
		for _, version := range []string{"101 a", "201 a", "202 bad"} {
			p.servers[1].load(version)
			pass(time.Minute)
		}
		p.load("")
		must(0, p.publish("201 a", false))
		p.locked(func() { p.setHighest(201) })
		p.after(time.Hour, "201 a")
	})
}

// F2366: the standby is dead throughout.
func TestAServerThatIsBelievedStaysSoAfterARestart(t *testing.T) {
	live(t, "9 bad", func(_ *testing.T, primary *livePrimary) {
		p := startPair(primary, "")
		p.load("8 good")
		must(0, p.publish("8 good", false))
		p.locked(func() { p.setHighest(8) })
		pass(pollEvery + time.Second)
		p.stop()
		p.load("11 next")
		p.restart()
		p.after(time.Second, "11 next")
	})
}

// The operator makes the standby the primary in the replicas' configuration, and the stuck primary the standby.
func TestBeliefStaysWithAServerThatChangesItsRole(t *testing.T) {
	live(t, "100 stuck", func(_ *testing.T, primary *livePrimary) {
		p := startPair(primary, "7 second")
		p.stop()
		must(0, p.publish("101 second", false))
		p.locked(func() { p.setHighestFrom(7, named[1]) })
		f := p.followerAsGiven(Config{Address: p.f.Standby, Standby: p.f.Address}, p.servers[1])
		f.servers = append(f.servers, p.servers[0])
		p.servers[1].load("8 next")
		for _, job := range f.jobs() {
			go job(p.t.Context())
		}
		p.after(time.Hour, "102 next")
	})
}

// Only the serial has begun anew, so the standby has the published records. The replica cannot read back to the order, and counts 500 as taken.
func TestAReplicaThatCannotReadBackBelievesNoOldServer(t *testing.T) {
	live(t, "500 a", func(t *testing.T, primary *livePrimary) {
		p := startPair(primary, "500 a")
		p.load("1 a")
		p.locked(func() { p.setHighest(0) })
		p.after(2*time.Minute, "500 a")
		p.stop()
		p.locked(func() { p.idle(2 * noteEvery); p.pruned = uint64(len(p.history)) })
		p.restart()
		if pass(time.Hour); !p.f.doubts(1) {
			t.Error("the standby is believed")
		}
	})
}

// A slow server takes two seconds to send the zone that it had when it was asked.
type slow struct{ *livePrimary }

func (s slow) transfer(ctx context.Context, base *snapshot.Snapshot, until *uint32) (*snapshot.Snapshot, bool, error) {
	defer sleep(ctx, 2*time.Second)
	return s.livePrimary.transfer(ctx, base, until)
}

// The standby is a second signer with a ZONEMD record of its own, and never has the primary's serial or a version that is published.
func TestABusyStandbyIsBelievedOnceItHasTheNewZone(t *testing.T) {
	live(t, "500 old", func(t *testing.T, p *livePrimary) {
		standby := newStandby("500 old")
		f := p.start(true, slow{standby})
		p.load("1 new")
		p.locked(func() { p.setHighestFrom(0, named[0]) })
		names := "new"
		for i := 1; i < 90; i++ {
			names += fmt.Sprint(" a", i)
			standby.load(fmt.Sprint(2*i, " ", names, " signed"))
			pass(time.Second)
			names += fmt.Sprint(" b", i)
			p.load(fmt.Sprint(2*i+1, " ", names))
			f.wake()
		}
		if f.doubts(1) {
			t.Errorf("%+v", f.Status())
		}
	})
}

// The primary's old zone is on its way when the primary begins anew.
func TestAZoneFromBeforeItsServerWasBelievedIsNotPublished(t *testing.T) {
	live(t, "500 old", func(t *testing.T, primary *livePrimary) {
		p := startPair(primary, "")
		must(0, p.publish("1 new", false))
		p.locked(func() { p.setHighest(1) })
		pass(time.Minute)
		p.servers[0].takes = 10 * time.Second
		p.f.wake()
		pass(time.Second)
		p.load("2 new next")
		p.after(time.Minute, "2 new next")
		p.want(t, "500 old", "1 new", "2 new next")
	})
}

// F2644: the old primary's version 101 is on its way when the order is given.
func TestAVersionOnItsWayDoesNotUndoAnOrder(t *testing.T) {
	for _, repeats := range []bool{true, false} {
		live(t, "100 bad", func(t *testing.T, primary *livePrimary) {
			p := startPair(primary, "7 good")
			p.before = func() {
				p.locked(func() { p.setHighestFrom(6, named[1]) })
				if !repeats { // its replica dies
					p.stop()
					p.f.Orders = refusing{p.authority}
				}
			}
			p.load("101 bad")
			if pass(pollEvery); !repeats {
				p.restart()
				pass(time.Minute)
				p.load("102 worse")
				p.after(time.Hour, "101 bad")
				p.heed(1)
			}
			p.after(time.Minute, "102 good")
			p.load("103 bad")
			p.after(time.Hour, "102 good")
		})
	}
}

type refusing struct{ *authority }

func (refusing) NoteSerial(context.Context, writeapi.SerialOrder, writeapi.SerialOrder) error {
	return context.Canceled
}

// F2645: the primary is mended only after the order.
func TestTwoOldServersDoNotVouchForEachOther(t *testing.T) {
	for _, from := range []orders.Server{named[0], orders.NoServer} {
		live(t, "9 bad", func(_ *testing.T, primary *livePrimary) {
			p := startPair(primary, "9 bad")
			must(0, p.publish("10 good", false))
			p.locked(func() { p.setHighestFrom(11, from); p.setHighestFrom(10, from) })
			pass(time.Minute)
			p.load("10 good")
			pass(time.Minute)
			p.servers[1].load("11 bad")
			p.after(time.Hour, "10 good")
		})
	}
}

// F2646
func TestOnlyWhatSignersMakeDifferentlyIsLeftOutOfAComparison(t *testing.T) {
	apex := func(soa, param string) []snapshot.Record {
		return must(collect([]dns.RR{must(dns.NewRR(". 60 SOA a. b. " + soa)), must(dns.NewRR(". 0 " + param))})).Lookup(root)
	}
	good := apex("8 1800 900 604800 60", "NSEC3PARAM 1 0 0 aa")
	if !sameData(good, apex("9 1800 900 604800 60", "NSEC3PARAM 1 0 0 bbbb")) {
		t.Error("a serial or a salt counts")
	}
	if sameData(good, apex("8 1800 900 604800 86400", "NSEC3PARAM 1 0 0 aa")) || sameData(good, apex("8 1800 900 604800 60", "NSEC . SOA")) {
		t.Error("the SOA record's timers, or the kind of chain, do not count")
	}
}

// F2647: the new serials have reached the replaced one, and the replica has restarted.
func TestAStandbyUnderAnotherSerialIsComparedAfterARestart(t *testing.T) {
	live(t, "9 bad", func(_ *testing.T, primary *livePrimary) {
		p := startPair(primary, "9 bad")
		p.load("8 good")
		must(0, p.publish("8 good", false))
		p.locked(func() { p.setHighestFrom(8, named[0]) })
		p.load("9 next")
		p.after(2*time.Minute, "9 next")
		p.locked(func() { p.idle(lookBack) })
		pass(time.Minute)
		p.restart()
		p.servers[1].load("5 next")
		pass(time.Minute)
		p.load("")
		p.servers[1].load("10 last")
		p.after(time.Minute, "10 last")
	})
}

// F2647
func TestTwoServersMayBeginAnewAtDifferentSerials(t *testing.T) {
	live(t, "500 old", func(_ *testing.T, primary *livePrimary) {
		p := startPair(primary, "500 old")
		p.load("1 new")
		p.servers[1].load("2 new")
		p.locked(func() { p.setHighest(0) })
		p.after(time.Minute, "501 new")
	})
}

// A replica's zone may be older than the order that it reads.
func TestAReplicaThatLagsComparesNoServerWithItsOldZone(t *testing.T) {
	live(t, "9 bad", func(t *testing.T, primary *livePrimary) {
		p := startPair(primary, "5 bad")
		p.load("7 good")
		p.locked(func() { p.setHighestFrom(6, named[0]) })
		p.after(2*time.Minute, "10 good")
		lagging := p.followerAsGiven(Config{}, p.servers[0])
		lagging.servers = append(lagging.servers, p.servers[1])
		lagging.Authority.Published = func(context.Context) (*snapshot.Snapshot, uint64, error) { return zoneOf("9 bad"), 1, nil }
		for _, job := range lagging.jobs() {
			go job(t.Context())
		}
		if pass(time.Minute); !lagging.doubts(1) {
			t.Error("the standby is believed")
		}
	})
}

// F2650: only the serial begins anew. The primary is down, and the standby falls back to its ancient file.
func TestAFallAloneUndoesNoZoneByHand(t *testing.T) {
	live(t, "500 a", func(_ *testing.T, primary *livePrimary) {
		p := startPair(primary, "500 a")
		p.load("")
		must(0, p.publish("1 a", false))
		p.locked(func() { p.setHighest(1) })
		p.servers[1].load("100 ancient")
		p.after(time.Hour, "1 a")
	})
}

// F2653: the second order has the serial of the bad version, as the status advises.
func TestAnOrderThatNamesAServerDoesNotVouchForThePublishedZone(t *testing.T) {
	live(t, "100 old", func(_ *testing.T, primary *livePrimary) {
		p := startPair(primary, "")
		p.load("1 new")
		must(0, p.publish("1 new", false))
		p.locked(func() { p.setHighestFrom(1, named[0]) })
		p.load("2 bad")
		p.after(time.Minute, "2 bad")
		p.servers[1].load("5 good")
		pass(time.Minute)
		p.heed(1)
		p.after(time.Minute, "5 good")
		p.load("6 bad")
		p.after(time.Hour, "5 good")
	})
}
