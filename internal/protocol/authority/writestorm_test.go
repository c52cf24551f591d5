package authority_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/prereq"
)

var (
	writeStorms     = flag.Int("write-storms", 90, "how many seeds TestEveryAnswerHoldsThroughAStorm plays")
	firstWriteStorm = flag.Uint64("first-write-storm", 0, "the first of those seeds")
)

// Submitters and an operator (writestorm_clients_test.go) go on while replicas fail. Every answer
// that they get is then held against what happened (writestorm_check_test.go). -v tells the story.
func TestEveryAnswerHoldsThroughAStorm(t *testing.T) {
	t.Parallel()
	playStorms(t, *firstWriteStorm, *writeStorms, "a change is confirmed", "an order is confirmed", "a refusal is told", "a difference is stale",
		"a late copy is forwarded", "a batch is kept from a replica", "a plan is kept from a replica", "a revoked token is used", "a head is given",
		"a queued change is published by its leader")
}

// playStorms demands that the storms bring about each situation, if two dozen or more are played.
func playStorms(t *testing.T, first uint64, count int, want ...string) {
	reached := &situations{times: map[string]int{}}
	t.Cleanup(func() {
		for _, situation := range want {
			if reached.times[situation] == 0 && reached.times["a storm is played"] >= 24 {
				t.Errorf("in no storm %s", situation)
			}
		}
		t.Log(reached.times)
	})
	for i := range uint64(prereq.Seeds(2, count)) {
		if testing.Short() && i == 6 {
			break
		}
		seed := first + i
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := newStorm(t, seed, reached)
			s.reach("a storm is played")
			for range 14 {
				s.sendOnce()
				s.strike()
				s.play(s.upTo(3*time.Second), 3)
			}
			s.calm()
			s.check()
		})
	}
}

// A harm is how far a storm goes with the replicas' disks.
type harm int

const (
	noDisk  harm = iota
	oneDisk      // one at a time is lost or goes back
	anyDisk      // any number at once; the replicas stay the same, unless the storm is harsh
)

type storm struct {
	*network
	harm    harm
	agenda  []*appointment
	backups map[*replica][]*disk.Memory
	harmed  []*replica // have lost their disk or got an old one, and not caught up yet
	cuts    []*cut
	over    bool
	reached *situations

	newestTerm wire.Ballot // the highest under which a replica has been seen to lead

	clients
	wider
	harsher
}

// An appointment is kept at its time, or as soon after that as do reports true.
type appointment struct {
	at time.Time
	do func() bool
}

type cut struct {
	drops func(from, to core.Peer, m wire.Message) bool
	until time.Time
}

func newStorm(t *testing.T, seed uint64, reached *situations) *storm {
	s := &storm{harm: harm(seed % 3), backups: map[*replica][]*disk.Memory{}, reached: reached}
	s.harsher = harsher{harsh: seed >= harshStorms, parted: seed >= partedStorms, emptied: map[*promise]bool{}, folders: map[int]*disk.Memory{}}
	s.network = newSeeded(t, seed, []int{3, 3, 3, 5, 1}[seed%5], s.widen(seed))
	s.operator = operator{replicas: len(s.replicas), holds: map[string]*promise{}}
	s.drop = func(from, to core.Peer, m wire.Message) bool {
		return slices.ContainsFunc(s.cuts, func(c *cut) bool { return s.Now().Before(c.until) && c.drops(from, to, m) })
	}
	s.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if _, ok := m.(*wire.Forward); ok && !s.over && s.oneIn(20) {
			r := s.replicas[slices.IndexFunc(s.replicas, func(r *replica) bool { return r.peer == to })]
			s.after(s.upTo(2*time.Minute), func() {
				if r.Replica != nil {
					s.reach("a late copy is forwarded")
					s.noteCopies(m.(*wire.Forward))
					r.Receive(from, m)
					s.Wake(to)
				}
			})
		}
		return s.path(from, to, m)
	}
	for _, r := range s.replicas {
		s.backUp(r)
	}
	return s
}

func (s *storm) oneIn(n int) bool { return s.Rand.IntN(n) == 0 }

func (s *storm) upTo(d time.Duration) time.Duration { return time.Duration(s.Rand.Int64N(int64(d))) }

func anyOf[T any](s *storm, all []T) T { return all[s.Rand.IntN(len(all))] }

func (s *storm) tell(format string, args ...any) {
	if testing.Verbose() {
		fmt.Printf("storm=%s %s\n", s.Now().Format("04:05.000"), fmt.Sprintf(format, args...))
	}
}

func (s *storm) after(d time.Duration, do func()) {
	s.when(d, func() bool { do(); return true })
}

func (s *storm) when(d time.Duration, do func() bool) {
	s.agenda = append(s.agenda, &appointment{s.Now().Add(d), do})
}

// play lets d pass, in which about so many new requests are made.
func (s *storm) play(d time.Duration, requests int) {
	const step = 25 * time.Millisecond
	for end := s.Now().Add(d); s.Now().Before(end); s.Run(step) {
		if s.upTo(d) < time.Duration(requests)*step {
			s.request()
		}
		if s.Now().Sub(s.Now().Truncate(250*time.Millisecond)) < step {
			s.checkQueue(s.newestLeader())
			s.noteLeaders()
		}
		due := s.agenda
		s.agenda = nil
		due = slices.DeleteFunc(due, func(a *appointment) bool { return !s.Now().Before(a.at) && a.do() })
		s.agenda = append(due, s.agenda...)
	}
}

// newestLeader returns the running leader that nobody has succeeded, or nil.
func (s *storm) newestLeader() (newest *replica) {
	for _, r := range s.running() {
		if r.Leads() && !s.newestTerm.Above(r.Ballot()) {
			newest, s.newestTerm = r, r.Ballot()
		}
	}
	return newest
}

// strike begins one fault. Most are over within the lease or soon after, and overlap with the next.
func (s *storm) strike() {
	if s.parted && !s.oneIn(4) {
		s.strikeParted()
		return
	}
	if s.harsh && s.oneIn(2) {
		s.strikeHarsh()
		return
	}
	if s.wide && s.oneIn(4) {
		s.strikeWide()
		return
	}
	r, lasts := anyOf(s, s.replicas), s.upTo(anyOf(s, []time.Duration{2 * time.Second, 6 * time.Second, 15 * time.Second}))
	for _, other := range s.running() {
		if other.Status().Leading && s.oneIn(3) {
			r = other
		}
	}
	long := s.oneIn(14)
	if long {
		if lasts = 30*time.Second + s.upTo(time.Minute); s.oneIn(25) {
			lasts += 10 * time.Minute // beyond the replicas' memory
		}
	}
	switch s.Rand.IntN(12) {
	case 0, 1:
		s.pause(r, lasts)
	case 2:
		s.cutOff(r, lasts)
	case 3: // it hears all else, and so goes on serving
		s.keepFrom(r, lasts, "a plan", replicates)
	case 4:
		s.cutFor(lasts, "no replica hears another", func(from, to core.Peer, _ wire.Message) bool { return from.IsReplica() && to.IsReplica() })
	case 5:
		s.keepFrom(r, lasts, "a batch", carriesBatch)
	case 6:
		s.tell("the gate of %s takes %v", r.peer, lasts)
		r.gateTime = lasts
		s.after(min(lasts, 5*time.Second), func() { r.gateTime = 0 })
	case 7:
		s.restart(r, lasts)
	case 8:
		s.backUp(r)
	default:
		s.harmDisks(r)
	}
	if long {
		s.play(3*time.Second, 6)
		s.play(lasts, 6)
	}
}

func (s *storm) pause(r *replica, d time.Duration) {
	if life := r.Replica; life != nil && !r.paused {
		s.tell("%s is paused for %v", r.peer, d)
		r.paused = true
		s.after(d, func() {
			if r.Replica == life {
				s.resume(r)
			}
		})
	}
}

func (s *storm) cutOff(r *replica, d time.Duration) {
	s.cutFor(d, string(r.peer)+" is cut off from the replicas", func(from, to core.Peer, _ wire.Message) bool {
		return from.IsReplica() && to.IsReplica() && (from == r.peer || to == r.peer)
	})
}

func (s *storm) keepFrom(r *replica, d time.Duration, what string, is func(wire.Message) bool) {
	s.cutFor(d, what+" is kept from "+string(r.peer), func(_, to core.Peer, m wire.Message) bool {
		if to != r.peer || !is(m) {
			return false
		}
		s.reach(what + " is kept from a replica")
		return true
	})
}

func (s *storm) cutFor(d time.Duration, what string, drops func(from, to core.Peer, m wire.Message) bool) {
	s.tell("%s for %v", what, d)
	s.cuts = append(s.cuts, &cut{drops, s.Now().Add(d)})
}

func (s *storm) restart(r *replica, after time.Duration) {
	if r.Replica != nil {
		s.tell("%s is down for %v", r.peer, after)
		s.kill(r)
		s.after(after, func() { s.start(r) })
	}
}

func (s *storm) backUp(r *replica) {
	s.tell("%s makes backup %d", r.peer, len(s.backups[r]))
	s.backups[r] = append(s.backups[r], r.disk.Clone())
}

// harmDisks gives r an old disk or an empty one, and others too if the storm allows that.
func (s *storm) harmDisks(r *replica) {
	if s.harm == noDisk || s.harm == oneDisk && len(s.harmed) > 0 {
		s.backUp(r)
		return
	}
	for _, other := range s.replicas {
		if other.Replica == nil || other != r && (s.harm != anyDisk || s.oneIn(2)) {
			if other != r && s.oneIn(2) {
				s.cutOff(other, s.upTo(8*time.Second)) // or it would mend the damage at once
			}
			continue
		}
		s.restart(other, s.upTo(time.Second))
		if i := s.Rand.IntN(len(s.backups[other]) + 1); i < len(s.backups[other]) {
			s.tell("%s gets backup %d", other.peer, i)
			other.disk = s.backups[other][i].Clone()
			other.disk.Crash(s.Rand)
		} else if s.harm == anyDisk || s.harsh || s.operator.replicas >= 3 {
			s.tell("%s gets an empty disk", other.peer)
			other.disk = new(disk.Memory)
		}
		s.noteHarm(other)
	}
}

// calm ends the faults, lets every late copy arrive, and demands that changes go on.
func (s *storm) calm() {
	s.tell("the storm is over")
	s.cuts, s.over = nil, true
	s.play(20*time.Second, 0)
	for _, a := range s.agenda {
		a.at = s.Now()
	}
	s.play(3*time.Second, 0)
	for _, c := range []func() *submission{s.small, s.large} {
		last := s.submit(c(), 3*time.Minute)
		for !last.over {
			s.play(time.Second, 0)
		}
		if last.answer != nil {
			s.logStatus()
			s.t.Fatalf("after the storm, %s: %v", last.name, last.answer)
		}
	}
	if s.rosters != nil {
		s.handOver()
	}
	s.probe(s.leader())
	s.play(time.Second, 0)
}
