package authority_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// A bustle changes a new name twenty times a second, and repeats each change until it is published.
type bustle struct {
	*network
	open    int           // changes that are not published yet
	longest time.Duration // that one has taken
	due     []func()
}

func (b *bustle) send(r *replica, c snapshot.Change, began time.Time) {
	r.Submit(c, func(err error) {
		if b.expect(c, err) != nil {
			b.due = append(b.due, func() { b.send(r, c, began) })
			return
		}
		b.open, b.longest = b.open-1, max(b.longest, b.Now().Sub(began))
	})
	b.Wake(r.peer)
}

// until keeps that up. With adding false, it only repeats.
func (b *bustle) until(adding bool, done func() bool) {
	b.t.Helper()
	for began := b.Now(); !done(); b.Run(50 * time.Millisecond) {
		if b.Now().Sub(began) > time.Minute {
			b.t.Fatal("no end after a minute")
		}
		due := b.due
		b.due = nil
		for _, repeat := range due {
			repeat()
		}
		if adding {
			b.open++
			b.send(b.replicas[b.sent%len(b.replicas)], b.change(fmt.Sprint("busy", b.sent)), b.Now())
		}
	}
}

func (b *bustle) goOn(d time.Duration) {
	end := b.Now().Add(d)
	b.until(true, func() bool { return !b.Now().Before(end) })
}

// sendZone sends a large difference from the zone that r has published. The token may be nil.
func (b *bustle) sendZone(r *replica, token *orders.Token) error {
	return b.sendDifference(r, token, b.largeChange("zone"))
}

func (b *bustle) sendDifference(r *replica, token *orders.Token, c snapshot.Change) (err error) {
	answered := false
	s := testnet.Must(authority.NewSubmission(core.Work{}, c, false))
	if s.MadeFrom(r.Ledger().Head().Snapshot.Root()); token != nil {
		s.SentWith(token)
	}
	r.Take(s, func(outcome error) { err, answered = b.expect(c, outcome), true })
	b.Wake(r.peer)
	b.until(true, func() bool { return answered })
	return err
}

func (b *bustle) end() time.Duration {
	b.until(false, func() bool { return b.open == 0 })
	return b.longest
}

// F1481
func TestAWholeZoneGetsIntoABusyOne(t *testing.T) {
	b := &bustle{network: newNetwork(t, 3)}
	for _, r := range []*replica{b.leader(), b.followers()[0]} {
		b.goOn(12 * time.Second)
		for refusals := 0; ; refusals++ {
			if err := b.sendZone(r, nil); err == nil && refusals > 0 {
				break
			} else if err != authority.ErrStaleBase || refusals == 3 {
				t.Fatalf("after %d refusals: %v", refusals, err)
			}
		}
	}
	if longest := b.end(); longest > 5*time.Second {
		t.Errorf("another change took %v", longest)
	}
}

// F5096
func TestAWholeZoneThatIsRefusedEndsItsTurn(t *testing.T) {
	b := &bustle{network: newNetwork(t, 3)}
	r := b.leader()
	b.goOn(1500 * time.Millisecond)
	for refusals := 0; ; refusals++ {
		unfit := parseChange(fmt.Sprint("unfit", refusals), "add alias.test. 60 CNAME a.example.\nadd alias.test. 60 TXT beside")
		err := b.sendDifference(r, nil, unfit)
		if err != authority.ErrStaleBase && refusals >= 2 && errors.Is(err, authority.ErrInvalid) {
			break
		}
		if err != authority.ErrStaleBase || refusals == 3 {
			t.Fatalf("after %d refusals: %v", refusals, err)
		}
		b.goOn(200 * time.Millisecond)
	}
	b.goOn(15 * time.Second)
	if longest := b.end(); longest > 5*time.Second {
		t.Errorf("another change took %v", longest)
	}
}

// F5084. A zone of over 32 MiB is judged before its copies are known, and so can be overtaken although it fits nowhere.
func TestAWholeZoneThatNoReplicaHasSavedHoldsNoOthersUp(t *testing.T) {
	long(t)
	b := &bustle{network: newNetwork(t, 3)}
	r := b.leader()
	for _, each := range b.replicas {
		each.refuse("write", "stored-")
	}
	filler := []snapshot.Record{{Type: 65280, Data: make([]byte, 60_000)}}
	b.goOn(1500 * time.Millisecond)
	for try := range 3 {
		c := snapshot.Change{ID: snapshot.ChangeID(fmt.Sprint("zone", try))}
		for i := range 600 {
			c.Edits = append(c.Edits, snapshot.Edit{Op: snapshot.Replace, Name: snapshot.Name(fmt.Sprintf("\x03%03d\x04test\x00", i)), Records: filler})
		}
		if err := b.sendDifference(r, nil, c); err == nil {
			t.Fatal("it is published")
		}
		b.goOn(3 * time.Second)
	}
	b.goOn(10 * time.Second)
	if longest := b.end(); longest > 3*time.Second {
		t.Errorf("another change took %v", longest)
	}
	for _, each := range b.replicas {
		each.disk.OnWrite(nil)
	}
}

func TestOnlyASenderOfWholeZonesWhoComesBackHoldsOthersUp(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		tries   int
		limited bool
		longest time.Duration
	}{
		"one try":         {1, false, 2 * time.Second},
		"a limited token": {5, true, 2 * time.Second},
		"an unused turn":  {2, false, 14 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			b := &bustle{network: newNetwork(t, 3)}
			r := b.leader()
			var token *orders.Token
			if c.limited {
				hash := sha256.Sum256([]byte("secret"))
				b.must(b.call(r, func(done func(error)) {
					r.AddToken(orders.Token{Name: "tenant", Hash: hash, Scope: []snapshot.Name{b.change("a").Edits[0].Name}}, done)
				}))
				token, _ = r.Bearer(hash)
			}
			b.goOn(1500 * time.Millisecond)
			for range c.tries {
				if err := b.sendZone(r, token); err != authority.ErrStaleBase {
					t.Fatal(err)
				}
				b.goOn(200 * time.Millisecond)
			}
			b.goOn(15 * time.Second)
			if longest := b.end(); longest > c.longest {
				t.Errorf("another change took %v", longest)
			}
		})
	}
}
