package authority_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/fakebls"
	"halden.example/halden/snapshot"
)

func TestACopyThatComesAfterItsKeyIsForgottenIsNotPublished(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, func(n *network) { n.config.LogSize = 0 })
	n.sendCopiesPastTheirKey(n.leader())
}

// The zone is busy, so keys are forgotten as soon as they may be. The copies are sent just before that.
func (n *network) sendCopiesPastTheirKey(r *replica) {
	t, first, rival := n.t, parseChange("k", "replace a.test. 60 TXT first"), parseChange("k", "replace a.test. 60 TXT rival")
	n.insist(first)
	began := n.Now()
	n.crowdOutKeys(r)
	n.Run(began.Add(580 * time.Second).Sub(n.Now()))
	send := func(c snapshot.Change, age time.Duration) error {
		s := testnet.Must(authority.NewSubmission(core.Work{}, c, false))
		s.Age = age
		return n.call(r, func(done func(error)) { r.Take(s, done) })
	}
	if err := send(rival, 0); !errors.Is(err, authority.ErrConflict) {
		t.Fatalf("another change with the key gets: %v", err)
	}
	n.Run(2 * time.Minute)
	if _, known := r.Receipt(first.ID); known {
		t.Fatal("the key is remembered")
	}
	if send(first, 2*time.Minute) == nil {
		t.Error("a repeat is published a second time")
	}
	if send(rival, 0) == nil {
		t.Error("a copy of the refused change is published")
	}
}

// crowdOutKeys publishes so many changes that no earlier key is kept for longer than it must be.
func (n *network) crowdOutKeys(r *replica) {
	sent, published := 0, 0
	for n.unaudited = true; published < 1<<16 && sent < 1<<17; n.Run(100 * time.Millisecond) {
		for range 500 {
			sent++
			r.Submit(parseChange(fmt.Sprint(sent), fmt.Sprintf("replace n%d.test. 60 A 192.0.2.1", sent%500)), func(err error) {
				if err == nil {
					published++
				}
			})
		}
		n.Wake(r.peer)
	}
}

// F5305. At the new interval, the statements that the index keeps would reach back to the first copy.
func TestALongerIntervalLetsNoOldRepeatBePublishedAgain(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, func(n *network) {
		n.config.LogSize = 0
		n.config.Interval = 200 * time.Millisecond
		n.keys = fakebls.NewNetwork(3, 3)
	})
	r, first, began := n.leader(), n.change("a"), n.Now()
	n.insist(first)
	n.crowdOutKeys(r)
	n.Run(began.Add(620 * time.Second).Sub(n.Now()))
	n.kill(r)
	n.config.Interval = 2 * time.Second
	n.start(r)
	n.insist(n.change("a"))
	if _, known := r.Receipt(first.ID); known {
		t.Fatal("the key is remembered")
	}
	repeat := func(c snapshot.Change, age time.Duration) error {
		s := testnet.Must(authority.NewSubmission(core.Work{}, c, false))
		s.FirstAge = age
		return n.call(r, func(done func(error)) { r.Take(s, done) })
	}
	if err := repeat(first, n.Now().Sub(began)); err != authority.ErrKeyTooOld {
		t.Errorf("the old repeat gets: %v", err)
	}
	if err := repeat(n.change("b"), 8*time.Minute); err != nil {
		t.Errorf("a change that was first sent eight minutes ago gets: %v", err)
	}
}
