package primary

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/snapshot"
)

func newStandby(version string) *livePrimary {
	standby := &livePrimary{journal: map[uint32]*snapshot.Snapshot{}}
	standby.load(version)
	return standby
}

// F2057: the standby is a secondary, and keeps its old zone when the serials begin anew.
func TestBeginningAnewBringsBackNoOldZoneOfTheStandbys(t *testing.T) {
	for _, story := range []string{"stays up", "restarts", "follows the standby", "follows it from a dead primary"} {
		t.Run(story, func(t *testing.T) {
			live(t, "499 old", func(t *testing.T, p *livePrimary) {
				standby := newStandby("500 old")
				if strings.HasSuffix(story, "dead primary") {
					p.load("")
				} else if story != "follows the standby" {
					p.load("500 old")
				}
				f := p.start(true, standby)
				p.after(time.Minute, "500 old")
				p.load("1 new")
				must(0, p.publish("1 new", false))
				p.locked(func() { p.setHighest(1) })
				if f.wake(); story == "restarts" {
					f = p.start(true, standby)
				}
				if p.after(time.Hour, "1 new"); !strings.Contains(f.Status().Problem, "serial 500") {
					t.Errorf("the standby is passed over in silence: %+v", f.Status())
				}
				p.load("2 next")
				p.after(pollEvery, "2 next")
				standby.load("2 next")
				pass(pollEvery)
				p.load("")
				standby.load("3 mended")
				p.after(2*aheadFor, "3 mended")
			})
		})
	}
}

// F2058, F2061: a replica with a new disk looks at the primary before the log's history has come.
func TestHistoryThatIsStillFetchedIsCountedOnceItHasCome(t *testing.T) {
	for _, story := range [][]string{{"offer 8 b", "hand x", "hand y", "offer 9 c", "want 11 c"}, {"order 0", "offer 1 b", "hand y", "offer 2 c", "want 10 c"}} {
		s := &site{authority: newAuthority("7 a")}
		s.play(t, s.replica(), story[:2]...)
		s.idle(noteEvery)
		f := s.replica()
		f.counter.Changes = func(uint64) ([]snapshot.Change, snapshot.Hash, error) { return nil, snapshot.Hash{}, ErrNotYet }
		look(f)
		must(0, f.counter.note(t.Context()))
		f.counter.Changes = s.read
		s.play(t, f, story[2:]...)
	}
}

// F2062: an edit is undone by sending the primary's version again, which puts the advanced serial back.
func TestASerialThatWasAdvancedAndPutBackIsNotTaken(t *testing.T) {
	s := &site{authority: newAuthority("4 a")}
	s.play(t, s.replica(), "offer 5 a", "hand wrong", "send 5 a", "hand right", "offer 6 b", "want 7 b")

	s = &site{authority: newAuthority("4 a")}
	s.play(t, s.replica(), "offer 5 a", "hand wrong", "send 5 a", "hand right")
	f := s.replica()
	if s.offer(f, "5 a"); s.offer(f, "6 b") == nil && s.head().Lookup("\x01b\x00") == nil {
		t.Error("after a restart, version 6 is passed over in silence")
	}
}

func TestAfterARestartASerialThatWasPutBackIsStillNotTaken(t *testing.T) {
	playStories(t, map[string]string{
		"once":                "offer 8 a, hand wrong, send 8 a, hand right, offer 9 b, want 10 b",
		"twice":               "offer 8 a, hand x, send 8 a, hand y, hand z, send 8 a, offer 9 b, want 9 b",
		"below a true serial": "offer 9 bad, hand x, send 7 a, refuse 8 b, refuse 9 bad, offer 10 c, want 10 c",
	})
	// The version is older than a replica reads, and no follower has run since the edit.
	s := &site{authority: newAuthority("9 bad")}
	s.idle(lookBack)
	s.play(t, nil, "hand x", "send 7 a")
	s.play(t, s.replica(), "refuse 9 bad", "offer 10 c", "want 10 c")
}

// F2059: after a fail-over the primary is restored from a backup, and makes versions below the highest serial.
func TestVersionsOfTheOtherPrimaryAreNotPassedOverInSilence(t *testing.T) {
	live(t, "100 first", func(t *testing.T, p *livePrimary) {
		f := p.start(true, newStandby("200 second"))
		p.load("")
		p.after(15*time.Second, "200 second")
		for serial := 101; serial < 110; serial++ {
			p.load(fmt.Sprint(serial, " first"))
			pass(10 * time.Second)
		}
		if !strings.Contains(f.Status().Problem, "serial 109 is below 200") {
			t.Errorf("%+v", f.Status())
		}
		p.load("201 first")
		if p.after(2*time.Minute, "201 first"); f.Status().Problem != "" {
			t.Errorf("once it is raised: %+v", f.Status())
		}
	})
}

// F2060: two signers are in step, and the replicas follow the second. One restarts, and begins with the first.
func TestAReplicaThatRestartsAfterAFailOverFindsThePublishedSigner(t *testing.T) {
	live(t, "1 first", func(t *testing.T, p *livePrimary) {
		standby := newStandby("2 second")
		p.start(true, standby)
		p.after(time.Minute, "2 second")
		p.load("2 first")
		f := p.start(false, standby)
		if p.after(15*time.Second, "2 second"); *f.Status() != (Status{Serial: 2}) {
			t.Errorf("%+v", f.Status())
		}
	})
}

// F2063: the primary takes connections, and says nothing. The standby gets ahead during that look.
func TestOneTimeOutOfThePrimaryIsEnoughToMove(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	a := newAuthority("1 a")
	f := a.follower(Config{Address: listener.Addr().String()}, nil)
	f.copy = a.head()
	var asked atomic.Int32
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			defer conn.Close()
			asked.Add(1)
			f.otherSerial.Store(&probed{heard: heard[uint32]{1, 2}})
		}
	}()
	if moved := f.move(nil, f.refresh(t.Context())); !moved || asked.Load() != 1 {
		t.Errorf("after %d time-outs, moved is %v", asked.Load(), moved)
	}
}

// F2220: edits by hand have put the published serial ahead, so the order is renewed between a false IXFR and the comparison.
func TestAFalseIXFRIsMendedThoughThePublishedSerialRunsAhead(t *testing.T) {
	live(t, "7 a revoked", func(_ *testing.T, p *livePrimary) {
		f := p.start(true)
		p.hand("x")
		p.hand("y")
		p.load("7 a")
		p.load("8 b")
		f.wake()
		p.after(time.Second, "10 b revoked")
		p.after(2*time.Minute, "11 b")
	})
}

// F2225: the primary is dead, and the operator lowers the highest serial for a standby that counts in its own way.
func lowerForTheStandby(p *livePrimary, to uint32) *livePrimary {
	standby := newStandby("7 second")
	p.start(true, standby)
	p.load("")
	p.locked(func() { p.setHighestFrom(to, named[1]) })
	pass(time.Minute)
	return standby
}

func TestALoweredSerialLetsTheStandbysNextVersionOut(t *testing.T) {
	live(t, "100 first", func(_ *testing.T, p *livePrimary) {
		lowerForTheStandby(p, 5).load("8 next")
		p.after(pollEvery, "102 next")
	})
}

func TestALoweredSerialReleasesTheStandbysPresentVersion(t *testing.T) {
	live(t, "100 first", func(_ *testing.T, p *livePrimary) {
		lowerForTheStandby(p, 6)
		p.after(0, "101 second")
	})
}

// F2499
func TestAPrimaryThatMovedOnBeforeTheOrderIsPublished(t *testing.T) {
	live(t, "499 old", func(_ *testing.T, p *livePrimary) {
		p.start(true, newStandby("500 old"))
		p.after(time.Minute, "500 old")
		must(0, p.publish("1 new", false))
		p.load("2 new next")
		p.locked(func() { p.setHighest(1) })
		p.after(time.Hour, "2 new next")
	})
}

func TestARestartDoesNotForgetWhichServerAnOrderHasNamed(t *testing.T) {
	live(t, "100 first", func(_ *testing.T, p *livePrimary) {
		p.load("")
		p.setHighestFrom(6, named[1])
		p.start(true, newStandby("7 second"))
		p.after(time.Minute, "101 second")
	})
}

// F2360: the primary is stuck, and it is the standby that begins anew.
func TestBeginningAnewBringsBackNoOldZoneOfThePrimarys(t *testing.T) {
	live(t, "5 hijacked", func(_ *testing.T, p *livePrimary) {
		standby := newStandby("600 mended")
		p.start(true, standby)
		p.after(time.Minute, "600 mended")
		standby.load("7 next")
		p.locked(func() { p.setHighest(0) })
		p.after(time.Hour, "601 next")
	})
}

func TestAnOldOrderHoldsBackNoVersionOfTheStandbys(t *testing.T) {
	live(t, "5 first", func(_ *testing.T, p *livePrimary) {
		p.setHighest(5)
		must(0, p.publish("6 first", true))
		p.load("")
		p.start(true, newStandby("7 second"))
		p.after(time.Minute, "7 second")
	})
}

// F2406: the replicas follow the standby, and something comes between the zone by hand and the order.
func TestBeginningAnewLeavesTheStandbyWhateverComesBetween(t *testing.T) {
	for want, between := range map[string]func(*livePrimary){
		"2 new next": func(p *livePrimary) { p.load("2 new next") },
		"1 new":      func(p *livePrimary) { p.load("") },
		"2 new x":    func(p *livePrimary) { p.hand("x") },
	} {
		live(t, "499 old", func(_ *testing.T, p *livePrimary) {
			p.start(true, newStandby("500 old"))
			p.after(time.Minute, "500 old")
			p.load("1 new")
			must(0, p.publish("1 new", false))
			between(p)
			p.locked(func() { p.setHighest(1) })
			p.after(time.Hour, want)
		})
	}
}

// F2366: the serials have begun anew at both servers. Later the primary dies, and the standby gets ahead while no replica runs.
func TestAStandbyThatHasBegunAnewIsBelievedAfterARestart(t *testing.T) {
	live(t, "500 old", func(t *testing.T, p *livePrimary) {
		standby := newStandby("1 new")
		p.load("1 new")
		must(0, p.publish("1 new", false))
		p.setHighest(1)
		f := p.follower(Config{}, p)
		f.servers = append(f.servers, standby)
		ctx, stop := context.WithCancel(t.Context())
		for _, job := range f.jobs() {
			go job(ctx)
		}
		pass(time.Minute)
		stop()
		p.load("")
		standby.load("2 next")
		p.start(true, standby)
		p.after(2*aheadFor, "2 next")
	})
}

// The primary is down to be restored, and the standby still has the version that the operator has undone.
func TestAnOrderReleasesNoVersionThatItWithdraws(t *testing.T) {
	for want, undo := range map[string]func(*livePrimary){
		"8 good":      func(p *livePrimary) { must(0, p.publish("8 good", false)) },
		"10 bad mend": func(p *livePrimary) { p.hand("mend") },
	} {
		live(t, "9 bad", func(_ *testing.T, p *livePrimary) {
			p.start(true, newStandby("9 bad"))
			p.load("")
			undo(p)
			for range 2 {
				p.locked(func() { p.setHighest(8) })
				p.after(10*time.Minute, want)
			}
		})
	}
}

// A halting server is silent for a pause, several times, in each transfer.
type halting struct {
	*livePrimary
	pause time.Duration
	times int
}

func (h halting) transfer(ctx context.Context, base *snapshot.Snapshot, until *uint32) (*snapshot.Snapshot, bool, error) {
	for range h.times {
		heard := attemptIn(ctx).await()
		sleep(ctx, h.pause)
		if heard(); ctx.Err() != nil {
			return nil, false, ctx.Err()
		}
	}
	return h.livePrimary.transfer(ctx, base, until)
}

// F2063: the standby gets ahead after a second.
func TestOnlyAHungPrimaryIsLeftInTheMiddleOfATransfer(t *testing.T) {
	for name, c := range map[string]struct {
		pause, standbysPause time.Duration
		times                int
		within               time.Duration
		want                 string
	}{
		"it hangs":         {silenceLimit, 0, 1, aheadFor + probeEvery, "2 second"},
		"it keeps sending": {time.Second, 0, 60, time.Minute, "2 first"},
		"both are slow":    {9 * time.Second, 9 * time.Second, 1, 15 * time.Second, "2 second"},
	} {
		t.Run(name, func(t *testing.T) {
			live(t, "1 first", func(t *testing.T, p *livePrimary) {
				standby := newStandby("1 first")
				f := p.follower(Config{}, halting{p, c.pause, c.times})
				f.servers = append(f.servers, halting{standby, c.standbysPause, 1})
				for _, job := range f.jobs() {
					go job(t.Context())
				}
				pass(time.Second)
				p.load("2 first")
				standby.load("2 second")
				p.after(c.within, c.want)
			})
		})
	}
}

// F2494: the primary is stuck, and the serials begin anew at the standby.
func TestBeginningAnewAtTheStandbyBringsBackNoZoneOfAStuckPrimary(t *testing.T) {
	for _, story := range []string{"the standby is down", "the replica restarts", "the standby is down, and the replica restarts"} {
		t.Run(story, func(t *testing.T) {
			live(t, "5 stuck", func(t *testing.T, p *livePrimary) {
				standby := newStandby("105 old")
				p.start(true, standby)
				p.after(time.Minute, "105 old")
				if standby.load("1 new"); strings.Contains(story, "down") {
					standby.load("")
				}
				must(0, p.publish("1 new", false))
				p.locked(func() { p.setHighest(1) })
				if strings.Contains(story, "restarts") {
					p.start(true, standby)
				}
				p.after(10*time.Minute, "1 new")
				standby.load("2 new next")
				p.after(time.Minute, "2 new next")
			})
		})
	}
}
