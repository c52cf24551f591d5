package authority_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// The seeds from partedStorms on are harsh too. Most of their faults part the replicas, and clients that reach only one side then
// contradict each other (writestorm_sides_test.go). The rest fill disks, or meddle with the files of witnesses (writestorm_files_test.go).
const partedStorms = 4_000_000

var partedWriteStorms = flag.Int("parted-write-storms", 36, "how many seeds TestEveryAnswerHoldsThroughAPartedStorm plays")

func TestEveryAnswerHoldsThroughAPartedStorm(t *testing.T) {
	t.Parallel()
	playStorms(t, partedStorms, *partedWriteStorms,
		"a change waits on one side, and a later one is confirmed on the other", "a repeated token is confirmed", "a key is used twice",
		"a confirmed change is asked for", "an add without a TTL is published", "all restart after full disks",
		"a witness's files are put back", "a witness moves")
}

func (s *storm) strikeParted() {
	switch s.Rand.IntN(10) {
	case 0, 1:
		s.fillDisks()
	case 2:
		s.meddleWithWitness(s.Rand.IntN(len(s.keys.Roster.Witnesses)))
	case 3:
		s.leaveUnevenBacklogs()
	default:
		s.part()
	}
}

// part cuts some replicas off from the others and from the witnesses, but not from each other.
func (s *storm) part() {
	s.settle()
	all := slices.Clone(s.replicas)
	if len(all) == 1 {
		return
	}
	s.Rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	if i := slices.Index(all, s.newestLeader()); i >= 0 && !s.oneIn(4) {
		all[0], all[i] = all[i], all[0]
	}
	size := anyOf(s, []int{1, len(all)/2 + 1, len(all) - 1})
	size = min(size, len(all)-1)
	inside, outside := all[:size], all[size:]
	isInside := func(p core.Peer) bool {
		return slices.ContainsFunc(inside, func(r *replica) bool { return r.peer == p })
	}
	s.prepareSides()
	s.cutFor(time.Hour, fmt.Sprintf("%v are parted from all others", peersOf(inside)), func(from, to core.Peer, _ wire.Message) bool { return isInside(from) != isInside(to) })
	parting := s.cuts[len(s.cuts)-1]
	s.contradict(inside, outside)
	if s.oneIn(3) { // the others must then learn from the witnesses what was done without them
		for _, r := range outside {
			s.restart(r, 3*time.Second+s.upTo(5*time.Second))
		}
	}
	s.tell("the parting ends")
	parting.until = s.Now()
	s.play(3*time.Second, 0)
	s.probe(anyOf(s, s.replicas))
	s.play(time.Second, 0)
}

func peersOf(replicas []*replica) (peers []core.Peer) {
	for _, r := range replicas {
		peers = append(peers, r.peer)
	}
	return peers
}

// settle gives earlier faults a few seconds to pass, since they would leave a story no room.
func (s *storm) settle() {
	s.until(6*time.Second, func() bool {
		leader := s.newestLeader()
		return leader != nil && leader.Current() && !slices.ContainsFunc(s.cuts, func(c *cut) bool { return s.Now().Before(c.until) })
	})
}

func (s *storm) until(limit time.Duration, done func() bool) {
	for end := s.Now().Add(limit); s.Now().Before(end) && !done(); {
		s.play(50*time.Millisecond, 0)
	}
}

// fillDisks has disks refuse new files, or every write, while requests come. Then all replicas restart, with room.
func (s *storm) fillDisks() {
	s.settle()
	kind := anyOf(s, []string{"create", "create", "write"})
	for _, r := range s.running() {
		if !s.oneIn(5) {
			s.tell("the disk of %s refuses to %s", r.peer, kind)
			r.refuse(kind, "")
			s.full = append(s.full, r.disk)
		}
	}
	if s.oneIn(2) {
		s.finish(s.orderAt(s.replicas, s.toggleToken))
	}
	if s.oneIn(2) {
		s.cutFor(5*time.Second, "the witnesses are away", func(from, to core.Peer, _ wire.Message) bool { return !from.IsReplica() || !to.IsReplica() })
	}
	for range 2 {
		s.finish(s.once(s.replicas, anyOf(s, []func() *submission{s.small, s.large})()))
	}
	s.reach("all restart after full disks")
	for _, r := range s.replicas {
		s.restart(r, s.upTo(time.Second))
	}
	for _, d := range s.full {
		d.OnWrite(nil)
	}
	s.full = nil
	s.play(3*time.Second, 0)
}

// leaveUnevenBacklogs has changes wait in an outage, which one replica sees only some of. A token is revoked among them, and leaders die.
func (s *storm) leaveUnevenBacklogs() {
	s.settle()
	s.prepareSides()
	s.cutFor(time.Hour, "no batch reaches a witness", func(_, to core.Peer, m wire.Message) bool { return !to.IsReplica() && carriesBatch(m) })
	outage := s.cuts[len(s.cuts)-1]
	s.finish(s.once(s.replicas, s.large()))
	clears := s.newSubmission("remove x.test.", 1)
	clears.token = s.lastToken()
	s.finish(s.once(s.replicas, s.newSubmission("remove x.test.\nadd x.test. 60 CNAME ns.test.", 1)))
	s.finish(s.once(s.replicas, clears))
	s.finish(s.once(s.replicas, s.newSubmission("add x.test. 60 TXT hello", 1)))
	s.finish(s.orderAt(s.replicas, s.revoke))
	s.keepFrom(anyOf(s, s.replicas), 2*time.Second, "a plan", replicates)
	s.finish(s.once(s.replicas, s.newSubmission("remove x.test.", 1)))
	for range 1 + s.Rand.IntN(2) {
		if r := s.newestLeader(); r != nil {
			s.restart(r, 2*time.Second+s.upTo(5*time.Second))
		}
		outage.until = s.Now()
		s.play(500*time.Millisecond+s.upTo(2*time.Second), 0)
	}
}
