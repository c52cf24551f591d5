package authority_test

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// The seeds from harshStorms on are wide too, and draw what only the witnesses can get the authority through: a last
// replica, the loss of every replica's disk, and replicas that lead side by side. Witnesses lose their disks as well.
const harshStorms = 3_000_000

var harshWriteStorms = flag.Int("harsh-write-storms", 24, "how many seeds TestEveryAnswerHoldsThroughAHarshStorm plays")

func TestEveryAnswerHoldsThroughAHarshStorm(t *testing.T) {
	t.Parallel()
	playStorms(t, harshStorms, *harshWriteStorms,
		"a change is confirmed by the last replica", "an order is confirmed by the last replica", "a refusal is told by the last replica",
		"a change is confirmed across a split", "an order is confirmed across a split", "two replicas lead",
		"an order is found after the loss of every disk", "a witness is readmitted")
}

// situations counts what the storms of a test have brought about. Without that, they could pass by testing nothing.
type situations struct {
	sync.Mutex
	times map[string]int
}

func (s *storm) reach(situation string) {
	s.reached.Lock()
	defer s.reached.Unlock()
	s.reached.times[situation]++
}

// noteAnswer is for each final answer that a replica gives.
func (s *storm) noteAnswer(isChange bool, err error) {
	var what string
	switch {
	case err == nil && isChange:
		what = "a change is confirmed"
	case err == nil:
		what = "an order is confirmed"
	case errors.Is(err, authority.ErrStaleBase):
		what = "a difference is stale"
	case errors.Is(err, authority.ErrInvalid) && isChange:
		what = "a refusal is told"
	default:
		return
	}
	s.reach(what)
	if len(s.running()) == 1 && s.operator.replicas >= 3 {
		s.reach(what + " by the last replica")
	}
	if s.Now().Before(s.splitUntil) {
		s.reach(what + " across a split")
	}
}

type harsher struct {
	harsh      bool
	parted     bool
	full       []*disk.Memory // of replicas: these refuse writes
	splitUntil time.Time
	emptied    map[*promise]bool // the orders that were confirmed when every disk was lost
	forgetful  int               // witnesses that have lost their disks, and are not back yet
	folders    map[int]*disk.Memory
}

func (s *storm) strikeHarsh() {
	lasts := 3*time.Second + s.upTo(anyOf(s, []time.Duration{3 * time.Second, 20 * time.Second}))
	switch s.Rand.IntN(7) {
	case 0, 1:
		last := anyOf(s, s.replicas)
		for _, r := range s.replicas {
			if r != last {
				s.restart(r, lasts)
			}
		}
	case 2, 3:
		s.split(lasts)
	case 4:
		s.loseEveryDisk()
	default:
		for range 1 + s.Rand.IntN(3) {
			s.harmWitness(s.Rand.IntN(len(s.keys.Roster.Witnesses)))
		}
	}
	rest := s.upTo(lasts + lasts/2)
	s.play(rest+time.Millisecond, 3+int(rest/time.Second))
}

// split cuts links between replicas, perhaps one way only. All still reach the witnesses, or each side a threshold of its own.
func (s *storm) split(lasts time.Duration) {
	side, unheard := map[core.Peer]int{}, map[[2]core.Peer]bool{}
	oneWay, roster := s.oneIn(3), s.keys.Roster
	for _, r := range s.replicas {
		side[r.peer] = s.Rand.IntN(3)
		for i := range len(roster.Witnesses) - roster.Threshold {
			unheard[[2]core.Peer{r.peer, core.Witness(roster, 2*side[r.peer]+i)}] = lasts%2 == 0
		}
	}
	s.splitUntil = s.Now().Add(lasts)
	s.cutFor(lasts, fmt.Sprintf("the replicas are split into %v, one way: %v,", side, oneWay), func(from, to core.Peer, _ wire.Message) bool {
		if !from.IsReplica() || !to.IsReplica() {
			return unheard[[2]core.Peer{from, to}] || unheard[[2]core.Peer{to, from}]
		}
		return side[from] < side[to] || side[from] > side[to] && !oneWay
	})
}

func (s *storm) loseEveryDisk() {
	if s.harm != anyDisk {
		return
	}
	for _, r := range s.replicas {
		s.restart(r, s.upTo(3*time.Second))
		s.tell("%s gets an empty disk", r.peer)
		r.disk = new(disk.Memory)
		s.noteHarm(r)
	}
	for _, p := range s.operator.holds {
		s.emptied[p] = true
	}
}

// harmWitness cuts its power, or takes its disk. A threshold must go on remembering, or the log waits for their operators.
func (s *storm) harmWitness(i int) {
	roster := s.keys.Roster
	peer := core.Witness(roster, i)
	s.Kill(peer)
	s.folderOf(i).Crash(s.Rand)
	loses := s.forgetful < len(roster.Witnesses)-roster.Threshold && !s.oneIn(3)
	if s.tell("%s restarts; it loses its disk: %v", peer, loses); loses {
		s.folders[i] = new(disk.Memory)
		s.awaitReadmission(peer)
	}
	s.runWitness(s.keys, i, s.folders[i])
}

func (s *storm) folderOf(witness int) *disk.Memory {
	if s.folders[witness] == nil {
		s.folders[witness] = s.witnessDisks[witness]
	}
	return s.folders[witness]
}

func (s *storm) awaitReadmission(peer core.Peer) {
	s.forgetful++
	s.when(0, func() bool {
		status := s.witnesses[peer].Status()
		if status.Forgetful || status.Obstacle != "" {
			return false
		}
		s.reach("a witness is readmitted")
		s.forgetful--
		return true
	})
}

func (s *storm) noteLeaders() {
	if len(slices.DeleteFunc(s.running(), func(r *replica) bool { return !r.Status().Leading })) > 1 {
		s.reach("two replicas lead")
	}
}
