package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"time"

	"halden.example/halden/lab/liar"
	"halden.example/halden/lab/scenario"
)

// A storm is a small network and a random schedule of faults, followed by a
// calm. It goes to the edge of the design's assumptions, and no further:
//
//   - No more witnesses lose their disks than the threshold can spare, since they
//     sit out until the others have published.
//   - When the authority equivocates, its accomplices, the schemers and the witnesses
//     whose disks are rolled back are together too few to sign two certificates.
//   - A replica loses its disk, or gets an old one, only while the others are well.
//     When most lose them at once the witnesses are well, and clients send their
//     changes again, as the operator who rebuilds the authority tells them to.
//
// Everything else may hit any number of nodes at once.
type storm struct {
	*rand.Rand
	scenario *scenario.Scenario
	length   time.Duration
	weather  weather

	overlay  bool   // a node can suffer other faults on top of a skew, a slow link or a bad disk
	variant  string // of an equivocation
	rebuilds bool   // the authority, from its witnesses
	handover bool
	tuning   tuning

	aimed      bool        // see stories.go
	censorship *censorship // or nil

	recovered time.Duration // when, if it was before the calm was over
}

// weather is the worst that [core.Net] allows, on every lane, while a storm lasts.
type weather struct {
	lose, repeat, hold float64 // chances, for each message
	holdUpTo           time.Duration
}

func (x weather) copies(w *world) int {
	switch {
	case w.chance(x.lose):
		return 0
	case w.chance(x.repeat):
		return 2
	}
	return 1
}

func (x weather) detour(w *world) time.Duration {
	if w.chance(x.hold) {
		return w.jitter(x.holdUpTo)
	}
	return 0
}

func pick[T any](st *storm, from ...T) T { return from[st.IntN(len(from))] }

func (st *storm) odds(in int) bool { return st.IntN(in) == 0 }

// upTo returns a number from 1 to limit, and the limit itself more often than others.
func (st *storm) upTo(limit int) int { return min(1+st.IntN(limit+1), limit) }

// BusySeeds is the first seed whose zone is busy enough for a segment before every tick.
// Those take several times as long.
const BusySeeds = 1_000_000

// The storms from SchemeSeeds to BusySeeds, and the busy ones from BusySchemeSeeds on,
// also have a gang. They are ranges of their own so that older seeds keep their faults.
const (
	SchemeSeeds     = 500_000
	BusySchemeSeeds = 1_000_000_000_000
)

func newStorm(seed uint64) *storm { return newStormOf(seed, 0) }

// newStormOf has so many witnesses, or if that is 0, as many as the seed draws.
func newStormOf(seed uint64, size int) *storm {
	st := &storm{Rand: rand.New(rand.NewPCG(seed, 0x73746f726d))}
	witnesses := pick(st, 4, 4, 5, 5, 7, 7, 7, 10, 10, 13)
	if st.odds(100) {
		witnesses = 40 // enough for several groups, and for a sample that is not everyone
	}
	witnesses = cmp.Or(size, witnesses)
	st.length, st.overlay = time.Duration(10+st.IntN(16))*time.Second, st.odds(2)
	s := &scenario.Scenario{
		Name: fmt.Sprint("seed-", seed), Seed: int64(seed),
		Witnesses: witnesses, Threshold: (7*witnesses + 9) / 10, Authorities: pick(st, 1, 3, 3, 3, 3, 3, 3, 5),
		Duration: scenario.Seconds((st.length + calm + proof).Seconds()),
		Interval: pick[scenario.Millis](st, 250, 500, 1000, 1000, 1000, 1000),
		Network: scenario.Network{
			RTT: pick(st, "none", "cities", "cities"), AuthoritySites: []string{"Amsterdam", "London", "Frankfurt"},
			LossPercent: pick(st, 0.0, 1), Jitter: 10, WitnessMbit: 100, AuthorityMbit: 1000,
		},
		Changes: scenario.Changes{PerSecond: 0.5, Zipf: 1.1},
		Readers: scenario.Readers{Followers: 1, LookupsPerSecond: 1, Zipf: 1.1},
	}
	if st.scenario = s; seed >= BusySeeds {
		s.Changes.PerSecond = pick(st, 25.0, 50)
	}
	if st.odds(20) {
		s.Changes.Bursts = []scenario.Burst{{At: st.moment(), Delegations: pick(st, 20, 120)}}
	}
	if st.odds(2) {
		st.weather = weather{pick(st, 0, 0.02, 0.1, 0.3), pick(st, 0, 0.1), pick(st, 0.02, 0.3), pick(st, 50*time.Millisecond, time.Second, 7*time.Second)}
	}

	st.tuning = tuning{saveEvery: pick(st, 0, 5, 20), far: pick(st, 0, 3, 10), logSize: pick(st, 16<<10, 64<<10)}

	if st.rebuilds = st.odds(40); st.rebuilds {
		st.weather = weather{}
		st.add(st.fault(scenario.Wipe, st.moment(), scenario.Authorities, s.Authorities-st.IntN(1+(s.Authorities-1)/2)))
		return st
	}

	spare := s.Witnesses - s.Threshold
	forgetful := s.Witnesses
	if st.odds(4) {
		forgetful = st.cheat()
	} else if st.handover = (witnesses < 10 || size > 0) && st.odds(8); st.handover {
		s.Witnesses++ // the one that joins
	}
	if seed >= SchemeSeeds && seed < BusySeeds || seed >= BusySchemeSeeds {
		st.scheme(&forgetful)
	}
	for range st.IntN(7) {
		st.strikeWitnesses(&spare, &forgetful)
	}
	if s.Authorities > 1 && st.odds(4) {
		st.loseReplicaDisk()
	} else {
		for range st.IntN(4) {
			st.strikeReplicas()
		}
	}
	if st.odds(10) {
		at, how := st.moment(), pick(st, "", powerLoss)
		blackout := st.fault(scenario.Kill, at, scenario.Random, s.Witnesses)
		blackout.How = how
		st.add(blackout)
		if !s.Does(scenario.Wipe, scenario.Rollback) {
			blackout.Who = scenario.Who{Pick: scenario.Authorities, Count: &s.Authorities}
			st.add(blackout)
		}
	}
	return st
}

// moment returns a time in the storm. Half are just after a tick, when a
// statement is in flight.
func (st *storm) moment() scenario.Seconds {
	at := time.Duration(st.Int64N(int64(st.length - time.Second)))
	if st.odds(2) {
		at = at.Truncate(st.scenario.Interval.D()) + time.Duration(st.Int64N(int64(pick(st, 30, 300)*int(time.Millisecond))))
	}
	return scenario.Seconds(at.Truncate(time.Microsecond).Seconds())
}

// fault returns one that lasts for a moment, a while, or the rest of the storm.
func (st *storm) fault(do scenario.Action, at scenario.Seconds, who scenario.Pick, count int) scenario.Fault {
	rest := scenario.Seconds(st.length.Seconds()) - at
	lasts := min(rest, pick[scenario.Seconds](st, 0.05, 0.5, 2, 6, 12, 30)*scenario.Seconds(500+st.IntN(500))/1000)
	return scenario.Fault{At: at, For: &lasts, Do: do, Who: scenario.Who{Pick: who, Count: &count}, Reboot: do == scenario.Rollback}
}

func (st *storm) add(f scenario.Fault) { st.scenario.Faults = append(st.scenario.Faults, f) }

// mishap returns a fault that destroys nothing, and so can hit any nodes.
func (st *storm) mishap(who scenario.Pick, count int) scenario.Fault {
	f := st.fault(pick(st, scenario.Kill, scenario.Kill, scenario.Kill, scenario.Pause, scenario.Cut, scenario.Degrade, scenario.Skew, scenario.DiskFull), st.moment(), who, count)
	switch f.Do {
	case scenario.Kill:
		if f.How = pick(st, "", powerLoss, midWrite); !who.Replicas() && st.odds(10) {
			f.How = ledgerLost
		}
	case scenario.Cut:
		f.OneWay = st.odds(2)
	case scenario.Degrade:
		f.Delay, f.LossPercent = pick[scenario.Millis](st, 0, 200, 1500), pick(st, 0.0, 10, 40)
	case scenario.Skew:
		f.Offset = pick[scenario.Seconds](st, -120, -7, -4, -1.5, 1.5, 4, 7, 120)
	case scenario.DiskFull:
		f.How = pick(st, "", flaky)
	}
	return f
}

func (st *storm) strikeWitnesses(spare, forgetful *int) {
	s, who := st.scenario, pick(st, scenario.Random, scenario.Random, scenario.Relays, scenario.Nearest)
	switch roll := st.IntN(8); {
	case roll == 0 && *spare > 0:
		f := st.fault(scenario.Wipe, st.moment(), who, st.upTo(*spare))
		*spare -= *f.Who.Count
		st.add(f)
	case roll == 1 && *forgetful > 0:
		f := st.fault(scenario.Rollback, st.moment(), who, st.upTo(*forgetful))
		f.Age = pick[scenario.Seconds](st, 0.3, 2, 8, 20)
		*forgetful -= *f.Who.Count
		if *f.Who.Count <= *spare && st.odds(2) {
			// It may find the damage and sit out, or take it for a torn write.
			f.How, f.Age = corrupt, 0
			*spare -= *f.Who.Count
		}
		st.add(f)
	case roll <= 3:
		f := st.fault(scenario.Lie, st.moment(), who, st.upTo(s.Witnesses-s.Threshold))
		f.How = pick(st, liar.BadSignature, liar.Garbage, liar.Swallow, liar.FalseSigners, liar.Stall, liar.Flood, liar.Cancel, liar.Forge)
		st.add(f)
	default:
		st.add(st.mishap(who, st.upTo(pick(st, 1, s.Witnesses-s.Threshold, s.Witnesses))))
	}
}

// scheme adds a gang. It may sign whatever it sees, so it counts with the forgetful.
func (st *storm) scheme(forgetful *int) {
	s := st.scenario
	if *forgetful == 0 {
		return
	}
	f := st.fault(scenario.Lie, st.moment()/2, pick(st, scenario.Random, scenario.Relays, scenario.Nearest), st.upTo(min(*forgetful, s.Witnesses-s.Threshold)))
	*f.For, *forgetful = max(*f.For, 5), *forgetful-*f.Who.Count
	if f.How = pick(st, liar.Misreport, liar.Pester, liar.Scheme, liar.Scheme, liar.Scheme, liar.Scheme); f.How == liar.Scheme {
		f.Strategy = s.Seed
	}
	st.add(f)
}

func (st *storm) strikeReplicas() {
	st.add(st.mishap(scenario.Authorities, st.upTo(pick(st, 1, st.scenario.Authorities))))
}

// leaveOneReplica reports whether the storm has replicas to spare. The faults that come later hit the last.
func (st *storm) leaveOneReplica() bool {
	s := st.scenario
	if s.Authorities == 1 || st.rebuilds {
		return false
	}
	s.ReplicasNeeded = 1
	st.add(scenario.Fault{At: st.moment(), Do: scenario.Kill, How: pick(st, "", powerLoss), Who: scenario.Who{Pick: scenario.Authorities, Count: new(s.Authorities - 1)}})
	return true
}

func (st *storm) loseReplicaDisk() {
	f := st.fault(pick(st, scenario.Wipe, scenario.Rollback), st.moment(), scenario.Leader, 1)
	if f.Do == scenario.Rollback {
		if f.Age = pick[scenario.Seconds](st, 0, 0.3, 2, 8, 20); f.Age == 0 {
			f.How = corrupt
		}
	}
	if st.odds(3) {
		// To hit a follower, keep the leader out of the choice with a fault that does nothing.
		st.add(scenario.Fault{At: f.At, For: new(scenario.Seconds(0.001)), Do: scenario.Cut, Who: f.Who})
		f.Who.Pick = scenario.Authorities
	}
	st.add(f)
}

// cheat has the authority lie, and returns how many witnesses may then be rolled back.
func (st *storm) cheat() (forgetful int) {
	s := st.scenario
	lie := st.fault(scenario.Lie, st.moment()/2, scenario.Authorities, s.Authorities)
	lie.How = pick(st, liar.Backdate, liar.Fork, liar.HiddenChange, liar.Restamp, liar.Equivocate, liar.Equivocate, liar.Equivocate)
	*lie.For = max(*lie.For, 3)
	if lie.How == liar.Restamp {
		st.rewind(lie)
		return s.Witnesses
	}
	tolerated := 2*s.Threshold - s.Witnesses - 1
	accomplices := st.IntN(tolerated + 1)
	if accomplices > 0 {
		gang := st.fault(scenario.Lie, 0, scenario.Random, accomplices)
		gang.How, *gang.For = liar.SignAnything, scenario.Seconds(st.length.Seconds())
		st.add(gang)
	}
	if lie.How != liar.Equivocate {
		st.add(lie)
		return s.Witnesses
	}
	st.variant = pick(st, "", "", "", reveal, reveal, liar.Overrun)
	*lie.For = scenario.Seconds(st.length.Seconds()) - lie.At
	st.add(lie)

	// The attack is on the witnesses' memories, so these come while it lasts.
	soon := func() scenario.Seconds { return lie.At + scenario.Seconds(st.IntN(4000))/1000 }
	crash := st.fault(scenario.Kill, soon(), scenario.Random, st.upTo(s.Witnesses))
	crash.How, *crash.For = pick(st, powerLoss, midWrite), min(*crash.For, 1)
	st.add(crash)
	if forgetful = tolerated - accomplices; forgetful > 0 && st.odds(2) {
		old := st.fault(scenario.Rollback, soon(), scenario.Random, forgetful)
		old.Age, *old.For, forgetful = 5, min(*old.For, 1), 0
		st.add(old)
	}
	return forgetful
}

// rewind has the authority stamp old statements anew, just when the honest
// witnesses have lost what they knew to be published. Those nearest to it, who
// were made to store the certificates, are its accomplices and keep quiet.
func (st *storm) rewind(lie scenario.Fault) {
	s := st.scenario
	s.Interval = pick(st, 250, s.Interval) // the longer the log, the more there is to forget
	lie.At, *lie.For = scenario.Seconds(st.length.Seconds())-4, 4
	gang := st.fault(scenario.Lie, lie.At, scenario.Nearest, st.upTo(s.Threshold-1))
	gang.How, *gang.For = liar.SignAnything, 4
	crash := st.fault(scenario.Kill, lie.At+scenario.Seconds(st.IntN(2000))/1000, scenario.Random, s.Witnesses)
	crash.How, *crash.For = pick(st, powerLoss, ledgerLost), min(*crash.For, 1)
	s.Faults = append(s.Faults, lie, gang, crash)
}

const reveal = "reveal"

// twist turns a plain equivocation into the storm's variant of it.
func (st *storm) twist(o *liar.Orders) {
	if o.How == liar.Equivocate {
		if o.Reveal = st.variant == reveal; st.variant == liar.Overrun {
			o.How = liar.Overrun
		}
	}
}

func (st *storm) overlays(f *scenario.Fault) bool {
	return st.overlay && (f.Do == scenario.Skew || f.Do == scenario.Degrade || f.Do == scenario.DiskFull)
}
