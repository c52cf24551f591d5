package primary

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A livePrimary has a journal, which can be false, and works in virtual time. It sends no NOTIFY.
type livePrimary struct {
	*authority
	t *testing.T

	mu      sync.Mutex
	zone    *snapshot.Snapshot            // nil while it is down
	journal map[uint32]*snapshot.Snapshot // the last zone under each serial
	takes   time.Duration                 // for a whole transfer
	wholes  int
	longest uint32 // the most versions that one IXFR has spanned
}

func live(t *testing.T, first string, test func(*testing.T, *livePrimary)) {
	synctest.Test(t, func(t *testing.T) {
		p := &livePrimary{authority: newAuthority(first), t: t, journal: map[uint32]*snapshot.Snapshot{}}
		p.load(first)
		test(t, p)
	})
}

func (p *livePrimary) load(text string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.zone = nil; text != "" {
		p.zone = zoneOf(text)
		p.journal[serialOf(p.zone, root)] = p.zone
	}
}

func (p *livePrimary) transfer(ctx context.Context, base *snapshot.Snapshot, until *uint32) (*snapshot.Snapshot, bool, error) {
	p.mu.Lock()
	next, takes := p.zone, time.Duration(0)
	if next != nil && until != nil {
		next = p.journal[*until]
	}
	if base == nil {
		p.wholes, takes = p.wholes+1, p.takes
	} else if next != nil {
		p.longest = max(p.longest, serialOf(next, root)-serialOf(base, root))
		next = must(zone.Apply(base, snapshot.Diff(p.journal[serialOf(base, root)], next)))
	}
	if p.mu.Unlock(); !sleep(ctx, takes) || next == nil {
		return nil, false, errors.New("192.0.2.53 is down")
	}
	return next, base == nil, nil
}

func (p *livePrimary) sum(ctx context.Context) (uint32, sum, error) { return sumOfTransfer(ctx, p) }

func sumOfTransfer(ctx context.Context, s server) (uint32, sum, error) {
	whole, _, err := s.transfer(ctx, nil, nil)
	if err != nil {
		return 0, sum{}, err
	}
	return serialOf(whole, root), new(runningSum).of(whole), nil
}

func (p *livePrimary) serial(context.Context) (uint32, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.zone == nil {
		return 0, errors.New("192.0.2.53 is down")
	}
	return serialOf(p.zone, root), nil
}

func (p *livePrimary) start(leading bool, standby ...server) *Follower {
	f := p.follower(Config{}, p)
	f.Leads, f.servers = leads(leading), append(f.servers, standby...)
	for _, job := range f.jobs() {
		go job(p.t.Context())
	}
	pass(0)
	return f
}

func pass(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

func (p *livePrimary) after(d time.Duration, want string) {
	p.t.Helper()
	pass(d)
	if head, _, _ := p.api().Published(p.t.Context()); head.Root() != zoneOf(want).Root() {
		p.t.Fatalf("after %v, the published zone is not %q", d, want)
	}
}

func (p *livePrimary) hand(name string) {
	p.authority.mu.Lock()
	defer p.authority.mu.Unlock()
	p.issue(byHand(name))
}

func TestTheVersionAfterAChangeByHandTakes30SecondsWithoutANotify(t *testing.T) {
	live(t, "3 a", func(_ *testing.T, p *livePrimary) {
		p.start(true)
		p.hand("x")
		p.load("4 b")
		p.after(30*time.Second, "5 b")
	})
}

func TestEveryCauseOfFallingBehindShows(t *testing.T) {
	for version, cause := range map[string]string{
		"":           "no transfer from the primary succeeds",
		"8 b broken": "version 8 is refused",
		"6 b signed": "serial 6 is not above 7",
		"7 b signed": "serial 7 is not above 7",
	} {
		live(t, "7 a signed", func(t *testing.T, p *livePrimary) {
			f := p.start(true)
			if s := f.Status(); *s != (Status{Serial: 7}) {
				t.Errorf("at first: %+v", s)
			}
			p.load(version)
			pass(100 * time.Second)
			if s := f.Status(); !strings.Contains(s.Problem, cause) || strings.Contains(s.Problem, "192.0.2.53") || s.FalseTransfers == 0 && s.BehindMS != 70_000 {
				t.Errorf("want %q since the look at 30 s, and have %+v", cause, s)
			}
			p.load("9 c signed")
			if p.after(pollEvery, "9 c signed"); f.Status().FalseTransfers > 0 {
				pass(compareEvery) // that alarm lasts until a comparison agrees
			}
			if f.Status().Problem != "" || f.Status().BehindMS != 0 {
				t.Errorf("after %q: %+v", cause, f.Status())
			}
		})
	}
}

func TestATransferThatHangsShows(t *testing.T) {
	live(t, "7 a", func(t *testing.T, p *livePrimary) {
		p.takes = time.Hour
		f := p.start(true)
		if pass(61 * time.Second); !strings.Contains(f.Status().Problem, "on its way") {
			t.Errorf("%+v", f.Status())
		}
	})
}

func TestAFalseIXFRIsMendedWithinAMinute(t *testing.T) {
	for name, c := range map[string]struct {
		byHand     bool
		want, next string
	}{
		"at once":                       {false, "9 b", "10 c"},
		"but not over a change by hand": {true, "9 b revoked x", "10 c"},
	} {
		t.Run(name, func(t *testing.T) {
			live(t, "7 a revoked", func(t *testing.T, p *livePrimary) {
				f := p.start(true)
				p.start(false)
				p.load("7 a")
				p.load("8 b")
				if p.after(40*time.Second, "8 b revoked"); c.byHand {
					p.hand("x")
				}
				if p.after(20*time.Second, c.want); f.Status().FalseTransfers != 1 || f.Status().Problem == "" {
					t.Errorf("no alarm: %+v", f.Status())
				}
				p.after(10*time.Minute, c.want)
				p.load("9 c")
				if p.after(pollEvery, c.next); f.Status().FalseTransfers != 1 || f.Status().Problem != "" {
					t.Errorf("the alarm goes on: %+v", f.Status())
				}
			})
		})
	}
}

func TestAComparisonBringsBackNoOldVersion(t *testing.T) {
	live(t, "7 a", func(_ *testing.T, p *livePrimary) {
		p.start(true)
		p.load("8 bad")
		p.after(pollEvery, "8 bad")
		must(Publish(t.Context(), p.api(), zoneOf("8 good"), func(*snapshot.Snapshot) error { return nil }))
		for _, version := range []string{"8 good", "8 bad"} {
			p.load(version)
			p.after(5*time.Minute, "8 good")
		}
	})
}

func TestARefusedIXFRIsFollowedByTheWholeZone(t *testing.T) {
	live(t, "7 a revoked signed", func(_ *testing.T, p *livePrimary) {
		f := p.start(true)
		p.load("7 a signed")
		p.load("8 b signed")
		f.wake()
		p.after(firstRetry, "8 b signed")
	})
}

func TestComparisonsTakeAFiftiethOfTheTimeAndHoldUpNoVersion(t *testing.T) {
	live(t, "1 a", func(t *testing.T, p *livePrimary) {
		p.takes = 4 * time.Second
		f := p.start(true)
		pass(p.takes)
		for serial := 2; serial < 600; serial++ {
			version := fmt.Sprint(serial, " v", serial)
			p.load(version)
			f.wake()
			p.after(0, version)
			pass(time.Second)
		}
		if p.wholes != 4 || f.Status().FalseTransfers != 0 { // at 0, 60, 264 and 468 s
			t.Errorf("%d whole transfers, and %+v", p.wholes, f.Status())
		}
	})
}

func TestAStandbyPublishesOnlyWhatTheLeaderHasNot(t *testing.T) {
	live(t, "1 a", func(_ *testing.T, p *livePrimary) {
		leader, standby := p.start(true), p.start(false)
		offer := func(version string, to ...*Follower) {
			pass(standbyWait)
			p.load(version)
			for _, f := range to {
				f.wake()
				pass(0)
			}
		}
		offer("2 b", standby)
		p.after(standbyWait-1, "1 a")
		p.after(1, "2 b")
		offer("3 c", standby)
		p.after(0, "3 c")
		offer("4 d", leader, standby)
		offer("5 e", standby)
		p.after(standbyWait-1, "4 d")
		p.after(standInFor, "5 e")
		offer("6 f", standby)
		p.after(standbyWait-1, "5 e")
	})
}

func TestACopyKeepsUpWhileItsVersionWaits(t *testing.T) {
	live(t, "1 a", func(t *testing.T, p *livePrimary) {
		f := p.start(false)
		for serial := 2; serial <= 100; serial++ {
			p.load(fmt.Sprint(serial, " v", serial))
			f.wake()
			pass(20 * time.Millisecond)
		}
		if p.after(2*standbyWait, "100 v100"); p.longest != 1 {
			t.Errorf("the journal had to hold %d versions", p.longest)
		}
	})
}

func TestSerialsThatBeginAnewTakeAWholeTransfer(t *testing.T) {
	live(t, "7 old", func(_ *testing.T, p *livePrimary) {
		p.start(true)
		p.load("7 new")
		p.authority.mu.Lock()
		p.setHighest(6)
		p.authority.mu.Unlock()
		p.after(pollEvery+firstRetry, "8 new")
	})
}

func TestAVersionFromBeforeTheOperatorsOrderIsNotPublishedAfterIt(t *testing.T) {
	live(t, "7 a", func(_ *testing.T, p *livePrimary) {
		p.start(true)
		p.start(false)
		p.load("8 bad")
		p.after(pollEvery+standbyWait+time.Second, "8 bad") // the second replica has it too, and waits
		p.load("7 a")
		must(Publish(t.Context(), p.api(), zoneOf("7 a"), func(*snapshot.Snapshot) error { return nil }))
		p.authority.mu.Lock()
		p.setHighest(7)
		p.authority.mu.Unlock()
		p.after(time.Hour, "7 a")
	})
}

func TestTheOtherPrimaryIsFollowedOnlyOnceItHasBeenAheadForAWhile(t *testing.T) {
	live(t, "1 first", func(t *testing.T, p *livePrimary) {
		standby := &livePrimary{journal: map[uint32]*snapshot.Snapshot{}}
		standby.load("1 second")
		f := p.start(true, standby)
		for serial := 2; serial <= 30; serial++ { // the standby is always 4 s sooner
			standby.load(fmt.Sprint(serial, " second"))
			pass(4 * time.Second)
			p.load(fmt.Sprint(serial, " first"))
			f.wake()
			p.after(3*time.Second, fmt.Sprint(serial, " first"))
		}
		p.load("")
		p.after(time.Hour, "30 first")
		standby.load("31 second")
		p.after(2*aheadFor, "31 second")
		if pass(2 * time.Minute); !strings.Contains(f.Status().Problem, "none to fall back on") || f.Status().BehindMS != 0 {
			t.Errorf("with one server: %+v", f.Status())
		}
		p.load("30 first") // it comes back stale
		p.after(time.Hour, "31 second")
		p.load("32 first") // and now the standby is stale, though it answers
		p.after(2*aheadFor, "32 first")
		if p.after(time.Hour, "32 first"); *f.Status() != (Status{Serial: 32}) {
			t.Errorf("at the end: %+v", f.Status())
		}
	})
}

func TestAReplicaThatStartsWithoutItsPrimaryFollowsTheStandby(t *testing.T) {
	live(t, "1 first", func(_ *testing.T, p *livePrimary) {
		standby := &livePrimary{journal: map[uint32]*snapshot.Snapshot{}}
		standby.load("2 second")
		p.load("")
		p.start(true, standby)
		p.after(aheadFor, "2 second")
	})
}
