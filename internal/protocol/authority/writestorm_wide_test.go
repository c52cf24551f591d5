package authority_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// The seeds from wideStorms on also draw outages of the witnesses, floods, orders about the roster
// (writestorm_rosters_test.go) and signed zones (writestorm_signed_test.go). Those from deepStorms on have
// one flood that exceeds a replica's memory for keys or for refusals, and are slow.
const (
	wideStorms = 1_000_000
	deepStorms = 2_000_000
)

var wideWriteStorms = flag.Int("wide-write-storms", 24, "how many seeds TestEveryAnswerHoldsThroughAWideStorm plays")

// Other seeds are played with -first-write-storm and TestEveryAnswerHoldsThroughAStorm.
func TestEveryAnswerHoldsThroughAWideStorm(t *testing.T) {
	t.Parallel()
	playStorms(t, wideStorms, *wideWriteStorms, "a roster takes office", "a withdrawal is confirmed", "an approval is confirmed")
}

type wider struct {
	wide    bool
	deep    bool // the largest flood is still to come
	signed  bool // the changes sign the zone
	flooded map[[16]byte]bool
	rosters *rosterOrders // nil if none are given
}

func (s *storm) widen(seed uint64) func(*network) {
	return func(n *network) {
		if s.wide, s.deep = seed >= wideStorms, seed >= deepStorms && !s.harsh; !s.wide {
			return
		}
		if s.signed, s.flooded = seed%2 == 0 && !s.deep && !s.parted, map[[16]byte]bool{}; seed%4 != 3 {
			s.rosters = newRosterOrders(n)
		}
		if s.deep {
			n.config.LogSize = 1 << 20 // the backlog is large, and is in each journal that is written anew
		}
	}
}

func (s *storm) strikeWide() {
	lasts := s.upTo(anyOf(s, []time.Duration{3 * time.Second, 15 * time.Second, 100 * time.Second}))
	switch s.Rand.IntN(8) {
	case 0, 1, 2:
		s.cutFor(lasts, "the witnesses are away", func(from, to core.Peer, _ wire.Message) bool { return !from.IsReplica() || !to.IsReplica() })
	case 3:
		s.cutFor(lasts, "the witnesses are not heard", func(from, to core.Peer, _ wire.Message) bool { return !from.IsReplica() && to.IsReplica() })
	case 4:
		r := anyOf(s, s.replicas)
		s.cutFor(lasts, string(r.peer)+" is cut off from the witnesses", func(from, to core.Peer, _ wire.Message) bool {
			return from == r.peer && !to.IsReplica() || to == r.peer && !from.IsReplica()
		})
	case 5: // for longer than a refusal binds
		s.keepFrom(anyOf(s, s.replicas), lasts, "a plan", replicates)
	default:
		lasts = s.flood(4096+1000, true)
	}
	if s.deep {
		s.deep, lasts = false, s.flood((1<<16)+20_000, s.oneIn(2))
	}
	// The next fault may come at any point of this one, and requests go on through it.
	rest := s.upTo(lasts + lasts/2 + time.Millisecond)
	s.play(rest+time.Millisecond, 3+int(rest/(4*time.Second)))
}

// flood sends so many changes whose answers nobody awaits, and returns how long that takes.
func (s *storm) flood(count int, wrong bool) time.Duration {
	const eachStep = 40
	s.tell("a flood of %d changes begins; wrong: %v", count, wrong)
	c, lasts := parseChange("", "replace n0.test. 60 TXT flood"), time.Duration(count/eachStep)*25*time.Millisecond
	if wrong {
		c = parseChange("", "add outside. 60 TXT flood")
	}
	s.when(0, func() bool {
		if r := anyOf(s, s.replicas); r.Replica != nil && !r.paused {
			for range eachStep {
				c.ID = snapshot.ChangeID(fmt.Sprint("flood ", len(s.flooded)))
				s.flooded[c.ID], count = true, count-1
				sub := testnet.Must(authority.NewSubmission(core.Work{}, c, false))
				sub.Age, sub.Early = time.Millisecond, true
				r.Take(sub, func(error) {})
			}
			s.Wake(r.peer)
		}
		return count <= 0 || s.over
	})
	return lasts
}

// checkWide looks at one statement, and at the zone after it.
func (s *storm) checkWide(r *replica, number uint64, after *snapshot.Snapshot) {
	statement := testnet.Must(r.Ledger().Parsed(number))
	if s.signed && statement.PayloadSize() > 0 {
		if err := zone.Verify(after, nil); err != nil {
			s.t.Errorf("the zone of statement %d does not verify: %v", number, err)
		}
	}
	if statement.Handover != nil {
		s.checkHandover(number, statement.Handover.Roster)
	}
}
