package primary

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A replica with a new disk may lack the statements that have followed the last order, and a version may be among them.
func TestAReplicaThatCannotReadBackToTheOrderUndoesNothing(t *testing.T) {
	for _, story := range [][]string{{"hand x", "offer 8 a x"}, {"offer 8 a", "order 7", "offer 8 a"}} {
		for kept := range 2 {
			for advances := range 2 {
				s, version := &site{authority: newAuthority("7 a")}, story[len(story)-1]
				f := s.replica()
				s.play(t, f, story[:len(story)-1]...)
				must(0, f.counter.note(t.Context()))
				s.play(t, f, version)
				s.issue(byHand("y")[:1+advances])
				want := s.head()
				s.pruned = uint64(len(s.history) - kept)
				if look(s.replica()); s.head() != want {
					t.Errorf("%q, %d advances, %d statements kept: the change by hand is undone", story, advances, kept)
				}
			}
		}
	}
}

// Unlike in [TestRandomHistories], nobody need have noted anything. So a version may be held up.
func TestNoVersionIsPublishedTwiceWhateverAReplicaLacks(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		s, highest := &site{authority: newAuthority("7 a")}, uint32(7)
		s.offered = s.head()
		offer := func(r *rapid.T) {
			statements, serial := len(s.history), serialOf(s.offered, root)
			if look(s.replica()); len(s.history) == statements {
				return
			} else if !zone.Newer(serial, highest) {
				r.Fatalf("version %d was published after %d", serial, highest)
			}
			highest = serial
		}
		r.Repeat(map[string]func(*rapid.T){
			"offer again": offer,
			"offer": func(r *rapid.T) {
				s.offered = zoneOf(fmt.Sprint(highest+1, rapid.SampledFrom([]string{" a x", " b"}).Draw(r, "names")))
				offer(r)
			},
			"by hand":        func(*rapid.T) { s.issue(byHand("x")) },
			"keeping serial": func(*rapid.T) { s.issue(byHand("y")[:1]) },
			"note":           func(*rapid.T) { s.idle(noteEvery); must(0, s.replica().counter.note(t.Context())) },
			"lose":           func(*rapid.T) { s.pruned = uint64(len(s.history)) },
		})
	})
}

func TestAChangeByHandCausesNoAlarmAndNoWholeTransfer(t *testing.T) {
	for advances, want := range []string{"7 a x", "8 a x"} {
		live(t, "7 a", func(t *testing.T, p *livePrimary) {
			f := p.start(true)
			p.locked(func() { p.issue(byHand("x")[:1+advances]) })
			if p.after(compareEvery-1, want); p.wholes != 1 || *f.Status() != (Status{Serial: 7}) {
				t.Errorf("%q: %d whole transfers, and %+v", want, p.wholes, f.Status())
			}
		})
	}
}

func (p *livePrimary) locked(do func()) {
	p.authority.mu.Lock()
	defer p.authority.mu.Unlock()
	do()
}

func TestAPrimaryThatIsBelowARisingSerialShows(t *testing.T) {
	s := &site{authority: newAuthority("7 a")}
	f := s.replica()
	for i := range 5 {
		s.play(t, f, fmt.Sprint("send ", 100+i, " b"))
		s.offered = zoneOf(fmt.Sprint(8+i, " c"))
		if f.refresh(t.Context()); i > 0 && f.Status().Problem == "" {
			t.Fatalf("after %d versions that were not published: %+v", i+1, f.Status())
		}
	}
}

func TestAFalseIXFRIsMendedThoughItsPublisherIsGone(t *testing.T) {
	live(t, "7 a revoked", func(t *testing.T, p *livePrimary) {
		gone := p.follower(Config{}, p)
		must(0, look(gone))
		p.start(false)
		pass(standbyWait)
		p.load("7 a")
		p.load("8 b")
		must(0, look(gone))
		p.after(0, "8 b revoked")
		p.after(compareEvery, "9 b")
	})
}

func TestAFalseIXFRIsMendedAfterARestartOfEveryReplica(t *testing.T) {
	for name, c := range map[string]struct {
		before func(*livePrimary, *Follower)
		want   string
	}{
		"by the note":                   {func(*livePrimary, *Follower) {}, "9 b"},
		"but not over a change by hand": {func(p *livePrimary, _ *Follower) { p.hand("x") }, "9 b revoked x"},
		"nor once it was found true": {func(p *livePrimary, f *Follower) {
			f.wholes <- heard[*snapshot.Snapshot]{0, zoneOf("8 b revoked")}
			must(0, look(f))
			p.load("8 old")
		}, "8 b revoked"},
	} {
		t.Run(name, func(t *testing.T) {
			live(t, "7 a revoked", func(t *testing.T, p *livePrimary) {
				f := p.follower(Config{}, p)
				must(0, look(f))
				p.load("7 a")
				p.load("8 b")
				must(0, look(f))
				p.after(0, "8 b revoked")
				c.before(p, f)
				f = p.follower(Config{Folder: f.Folder}, p)
				look(f)
				if p.after(0, c.want); f.Status().Problem == "" {
					t.Error("there is no alarm")
				}
			})
		})
	}
}

func TestAVersionThatWaitsIsNotPublishedByALaterOrder(t *testing.T) {
	live(t, "7 a", func(_ *testing.T, p *livePrimary) {
		p.load("6 old")
		p.start(false)
		p.load("5 older")
		p.locked(func() { p.setHighest(5) })
		p.after(time.Hour, "7 a")
	})
}

// With the policy on, the gate would refuse either.
func TestOnlyAnUnsignedVersionIsGivenAnotherSerial(t *testing.T) {
	s := &site{authority: newAuthority("7 a signed")}
	s.policy.Off = true
	s.play(t, s.replica(), "hand x", "refuse 8 b signed", "offer 8 b", "want 9 b")
}
