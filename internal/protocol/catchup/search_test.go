package catchup

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/ledgertest"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

const crowd = 100

// prunedCrowd has a node that has jumped to the head of a log with a large batch. Its 16 near witnesses answer
// within 2 ms, and the others within 300. Only those for which keeps is true give it anything old.
func prunedCrowd(t *testing.T, seeker core.Peer, keeps func(core.Peer) bool) (*world, *node) {
	g := ledgertest.New(testnet.New(crowd, 51))
	g.Grow(20)
	g.Batch(3000)
	g.Grow(179)
	w := worldOf(t, g, 200, 200)
	near := map[core.Peer]bool{}
	var peers []core.Peer
	for i := 1; i < crowd; i++ {
		if i >= witnesses {
			w.start(witness(i), g.Tips[0].Roster, 200)
		}
		if i <= 16 {
			near[witness(i)], peers = true, append(peers, witness(i))
		}
	}
	n := w.start(seeker, g.Tips[0].Roster, 0)
	n.config.Near = func() []core.Peer { return peers }
	if seeker.IsReplica() {
		n.config.Locate, n.config.Known, n.config.Visit, n.config.Replicas = nil, nil, nil, nil
	}
	w.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if from == seeker {
			w.asked[to]++
		}
		if m = testnet.Must(wire.Decode(wire.Encode(m))); to == seeker && !keeps(from) {
			switch old := m.(type) {
			case *wire.Entries:
				m = &wire.Unavailable{Call: old.Call}
			case *wire.Certificates:
				old.List = nil
			case *wire.Chunk:
				m = nil
			}
		}
		if w.tamper != nil {
			m = w.tamper(from, to, m)
		}
		if near[from] || near[to] {
			return m, time.Millisecond
		}
		return m, 150 * time.Millisecond
	}
	n.Reach(200, "")
	w.Wake(seeker)
	if !w.RunUntil(10*time.Second, func() bool { return n.number() == 200 }) {
		t.Fatal("it has not jumped")
	}
	return w, n
}

func (w *world) fillsAll(n *node, within time.Duration) {
	w.t.Helper()
	start := w.Now()
	if !w.RunUntil(within, func() bool { return n.ledger.Holes(ledger.Statements)+n.ledger.Holes(ledger.Certificates) == 0 }) {
		w.t.Fatalf("after %v: %+v", within, n.Status())
	}
	w.t.Logf("after %v and %d questions", w.Now().Sub(start), w.questions())
	if incomplete := testnet.Must(w.log.Check(n.ledger)); incomplete > 0 {
		w.t.Fatalf("%d numbers are incomplete", incomplete)
	}
}

func TestHistoryIsFetchedFromTheOneFarWitnessThatKeepsIt(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for seeker, within := range map[core.Peer]time.Duration{replica: 90 * time.Second, self: 4 * time.Minute} {
		t.Run(string(seeker), func(t *testing.T) {
			w, n := prunedCrowd(t, seeker, func(p core.Peer) bool { return p == "w77" })
			w.fillsAll(n, within)
		})
	}
}

func TestHistoryIsFetchedFromTheOneFarReplicaThatKeepsIt(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	const near, far = core.Peer("@near"), core.Peer("@far")
	for _, seeker := range []core.Peer{replica, self} {
		t.Run(string(seeker), func(t *testing.T) {
			w, n := prunedCrowd(t, seeker, func(p core.Peer) bool { return p == far })
			w.start(near, w.log.Tips[0].Roster, 200)
			w.start(far, w.log.Tips[0].Roster, 200)
			n.config.Replicas = []core.Peer{near, far}
			path := w.Path
			w.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
				m, delay := path(from, to, m)
				if from == near || to == near {
					delay = time.Millisecond
				}
				return m, delay
			}
			w.fillsAll(n, 90*time.Second)
		})
	}
}

// A quarter have the history. Each gives one true answer, which makes it an archive, and then none.
func TestLiarsCannotHideTheWitnessThatKeepsHistory(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	answered := map[core.Peer]bool{}
	for i := 50; i < 75; i++ {
		answered[witness(i)] = false
	}
	w, n := prunedCrowd(t, replica, func(p core.Peer) bool { _, liar := answered[p]; return liar || p == "w77" })
	w.tamper = func(from, _ core.Peer, m wire.Message) wire.Message {
		before, liar := answered[from]
		if !liar {
			return m
		}
		if answered[from] = true; before {
			return nil
		}
		if c, ok := m.(*wire.Certificates); ok {
			c.List = c.List[:1]
		}
		return m
	}
	w.fillsAll(n, 15*time.Minute)
}

func TestASearchInVainGrowsRareAndDoesNotEnd(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	back := false
	w, n := prunedCrowd(t, replica, func(p core.Peer) bool { return back && p == "w77" })
	w.Run(time.Hour)
	if asked := w.asked["w77"]; asked > 20 {
		t.Errorf("a far witness was asked %d times in an hour", asked)
	}
	back = true
	w.fillsAll(n, longestSearchRest+5*time.Minute)
}

// Nobody else has the payload of statement 21, and a fill would wait five minutes for it.
func TestAnArchiveThatWithholdsAPayloadKeepsNoOtherHoleWaiting(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	w, n := prunedCrowd(t, replica, func(p core.Peer) bool { return p == "w77" })
	w.tamper = func(_, _ core.Peer, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Chunk); ok {
			return nil
		}
		return m
	}
	var longest time.Duration
	w.RunUntil(6*time.Minute, func() bool {
		if f := n.sweeps[ledger.Statements].fill; f != nil && f.entries != nil {
			longest = max(longest, w.Now().Sub(f.since))
		}
		return false
	})
	if longest < time.Second || longest > 20*time.Second {
		t.Errorf("the sweep waited for %v", longest)
	}
}
