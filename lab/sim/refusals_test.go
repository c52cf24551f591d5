package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	ordered "halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/report"
	"halden.example/halden/lab/scenario"
	"halden.example/halden/snapshot"
)

// waits is how long requests of one kind have taken, and how many have had no answer by the end.
type waits struct {
	took []time.Duration
	open int
}

func (x *waits) worst() time.Duration { return slices.Max(append(x.took, 0)) }

func (x *waits) String() string {
	if slices.Sort(x.took); len(x.took) == 0 {
		return fmt.Sprintf("none answered, %d open", x.open)
	}
	return fmt.Sprintf("median %.1f s, worst %.1f s, %d answered, %d open", x.took[len(x.took)/2].Seconds(), x.worst().Seconds(), len(x.took), x.open)
}

// insist makes a request of one replica after another, until the answer is final.
func (x *waits) insist(w *world, final error, request func(*node, func(error))) {
	began := w.now
	var ask func()
	ask = func() {
		n := w.byName[w.replicas[w.rand.IntN(len(w.replicas))]]
		n.call(func() {
			request(n, func(err error) {
				if errors.Is(err, final) {
					x.took, x.open = append(x.took, n.time()-began), x.open-1
				} else {
					w.at(n.time()+resubmitAfter, ask)
				}
			})
		})
	}
	x.open++
	ask()
}

// sendBadChange sends a difference from a zone that there has never been.
func sendBadChange(n *node, key string, done func(error)) {
	change := snapshot.Change{ID: snapshot.ChangeID(key), Edits: []snapshot.Edit{{Op: snapshot.Remove, Name: "\x03bad\x00"}}}
	s := testnet.Must(authority.NewSubmission(core.Work{Meter: n}, change, false))
	s.MadeFrom(snapshot.Hash{1})
	s.Age = time.Millisecond
	n.server.(*authority.Replica).Take(s, done)
}

// playRefusals has so many bad changes a second sent once each, all through s. Until 12 s before the end, one more
// is sent every 3.1 s and repeated until it is refused, and a token is added every 7.3 s.
func playRefusals(s *scenario.Scenario, perSecond int) (_ *report.Report, refusals, orders *waits) {
	w, sent := knownWorld(s), 0
	refusals, orders = new(waits), new(waits)
	every := func(period, until time.Duration, do func(key string)) {
		w.every(0, period, func() bool {
			if sent++; w.zero > 0 && w.now > w.zero && w.now < w.zero+until {
				do(fmt.Sprint("key", sent))
			}
			return true
		})
	}
	if perSecond > 0 {
		every(time.Second/time.Duration(perSecond), s.Duration.D(), func(key string) {
			n := w.byName[w.replicas[w.rand.IntN(len(w.replicas))]]
			n.call(func() { sendBadChange(n, key, func(error) {}) })
		})
	}
	every(3100*time.Millisecond, s.Duration.D()-12*time.Second, func(key string) {
		refusals.insist(w, authority.ErrInvalid, func(n *node, done func(error)) { sendBadChange(n, key, done) })
	})
	every(7300*time.Millisecond, s.Duration.D()-12*time.Second, func(key string) {
		token := ordered.Token{Name: key}
		copy(token.Hash[:], key)
		orders.insist(w, nil, func(n *node, done func(error)) { n.server.(*authority.Replica).AddToken(token, done) })
	})
	w.play()
	h, ticks, found, err := w.check()
	return report.Measure(s, ticks, h, testnet.Must(found, err)), refusals, orders
}

func refusalScenario(witnesses, seconds int) *scenario.Scenario {
	return testnet.Must(scenario.Parse(fmt.Appendf(nil, `{"seed": 1, "witnesses": %d, "duration_s": %d, "changes": {"per_s": 5},
		"network": {"rtt": "cities", "continents": {"EU": 30, "NA": 25, "AS": 25, "SA": 8, "OC": 6, "AF": 6},
			"authority_sites": ["Amsterdam", "London", "Frankfurt"], "loss_percent": 1, "jitter_ms": 10, "witness_mbit_s": 100, "authority_mbit_s": 100}}`,
		witnesses, seconds)))
}

// F881 at either rate, and F882 at the higher. There a refusal is seldom told, since 4,096 others come before it is in escrow.
func TestBugBadChangesKeepOrdersAndGoodChangesWaiting(t *testing.T) {
	if t.Parallel(); !large(t) {
		t.Skip("it needs thousands of witnesses: run with -large")
	}
	for _, perSecond := range []int{200, 1500} {
		t.Run(fmt.Sprint(perSecond), func(t *testing.T) {
			t.Parallel()
			r, refusals, orders := playRefusals(refusalScenario(2000, 24), perSecond)
			t.Logf("ticks %+v; changes %+v; refusals: %v; orders: %v", r.Publish, r.Change, refusals, orders)
			if r.Failed() || r.Change.Max > 3000 {
				t.Errorf("ticks or good changes have waited: %v", r.Violations)
			}
			if orders.open > 0 || orders.worst() > authority.EscrowTimeout {
				t.Error("orders have waited")
			}
			if perSecond < 1000 && refusals.open > 0 {
				t.Error("refusals are not told")
			}
		})
	}
}
