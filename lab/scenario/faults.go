package scenario

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Forever is the end of a fault that is never undone.
const Forever = time.Duration(math.MaxInt64 / 2)

// A Strike is one occurrence of a fault.
type Strike struct {
	Fault   Fault         `json:"fault"`
	From    time.Duration `json:"from_ns"`
	Until   time.Duration `json:"until_ns"` // or Forever
	Victims []int         `json:"victims"`  // set by [Director.Begin]
}

// An Event begins or undoes a strike.
type Event struct {
	At     time.Duration
	Undo   bool
	Strike *Strike // the same for both of its events
}

// Timeline lists the events of a run, in order. At one instant, older strikes are
// undone before new ones begin, so that their victims can be picked again.
func (s *Scenario) Timeline() []Event {
	var strikes []*Strike
	for _, f := range s.Faults {
		last := s.Duration.D()
		if f.Until != nil {
			last = min(last, f.Until.D())
		}
		// The first strike needs no room before until_s; its repetitions do.
		for at := f.At.D(); at <= s.Duration.D(); {
			strike := &Strike{Fault: f, From: at, Until: Forever}
			if f.For != nil {
				strike.Until = at + f.For.D()
			}
			strikes = append(strikes, strike)
			if f.Every == nil {
				break
			}
			if at += f.Every.D(); at >= last {
				break
			}
		}
	}
	slices.SortStableFunc(strikes, func(a, b *Strike) int { return cmp.Compare(a.From, b.From) })
	var events []Event
	for _, strike := range strikes {
		events = append(events, Event{At: strike.From, Strike: strike})
		if strike.Until < s.End() {
			events = append(events, Event{At: strike.Until, Undo: true, Strike: strike})
		}
	}
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	return events
}

// A Stage tells a [Director] the two things that only a running network knows.
type Stage interface {
	// Leader returns the node of the leading replica or, during an election, of
	// any replica.
	Leader() int
	// Relays lists the witnesses that carry the most signers' answers, the
	// busiest first, and then those next in line. It may repeat itself.
	Relays() []int
}

// A Director picks victims. It picks only nodes that no fault hits, so a node
// never has two faults at once.
type Director struct {
	// Strikes are those begun so far.
	Strikes []*Strike

	scenario *Scenario
	world    *World
	rand     *rand.Rand
	hit      []*Strike // by node
	upgraded []bool    // by node: it has been given the new build
}

// NewDirector returns a director for one run.
func NewDirector(s *Scenario, w *World) *Director {
	return &Director{scenario: s, world: w, rand: s.rand(victimStream), hit: make([]*Strike, s.Nodes()), upgraded: make([]bool, s.Nodes())}
}

// Begin sets the strike's victims: fewer than it asks for, if too few are free.
// A change of build takes only nodes that run the other, and replicas in random order.
func (d *Director) Begin(strike *Strike, stage Stage) {
	who, build := strike.Fault.Who, strike.Fault.Build
	nodes := d.candidates(who, stage)
	if build != "" && who.Pick == Authorities {
		nodes = nodes[1:] // the leader is there twice
		d.rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	}
	for _, node := range nodes {
		if who.Count != nil && len(strike.Victims) == *who.Count {
			break
		}
		if d.hit[node] == nil && (build == "" || d.upgraded[node] != (build == New)) {
			d.hit[node], d.upgraded[node] = strike, d.upgraded[node] != (build != "")
			strike.Victims = append(strike.Victims, node)
		}
	}
	d.Strikes = append(d.Strikes, strike)
}

// Undo frees the strike's victims.
func (d *Director) Undo(strike *Strike) {
	for _, node := range strike.Victims {
		d.hit[node] = nil
	}
}

// Hit returns the strike that hits a node, or nil.
func (d *Director) Hit(node int) *Strike { return d.hit[node] }

// Gang returns the nodes that now tell the same lie as f's victims, and the first
// strike that hits any of them.
func (d *Director) Gang(f *Fault) (nodes []int, first *Strike) {
	for _, strike := range d.Strikes {
		if len(strike.Victims) > 0 && d.hit[strike.Victims[0]] == strike && strike.Fault.Colludes(f) {
			nodes, first = append(nodes, strike.Victims...), cmp.Or(first, strike)
		}
	}
	return nodes, first
}

func (d *Director) candidates(who Who, stage Stage) []int {
	// Every strike draws the same amount, so that what the network was doing at
	// one does not change the draws of the next.
	nodes := d.rand.Perm(d.scenario.Witnesses)
	switch who.Pick {
	case Relays:
		return slices.Concat(stage.Relays(), nodes)
	case Nearest:
		d.world.sortByDistance(nodes, stage.Leader())
	case Continent:
		return slices.DeleteFunc(nodes, func(node int) bool { return d.world.Site(node).Continent != who.Name })
	case Leader:
		return []int{stage.Leader()}
	case Authorities:
		nodes = []int{stage.Leader()}
		for i := range d.scenario.Authorities {
			nodes = append(nodes, d.scenario.Witnesses+i)
		}
	}
	return nodes
}

// MayRebuild reports whether the lab stands in for an operator who allows a rebuild. It does if the
// faults could leave fewer than a majority of the replicas their disks, and the scenario needs a majority.
func (s *Scenario) MayRebuild() bool {
	wiped := 0
	for _, e := range s.Timeline() {
		if f := e.Strike.Fault; !e.Undo && f.Do == Wipe && f.Who.Pick == Leader {
			wiped++
		} else if !e.Undo && f.Do == Wipe && f.Who.Pick == Authorities {
			wiped += *f.Who.Count
		}
	}
	return s.ReplicasNeeded == 0 && 2*wiped >= s.Authorities
}
