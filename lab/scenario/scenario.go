// Package scenario turns a scenario file into everything that can be known
// without running a node: where the nodes stand ([World]), when faults strike
// ([Scenario.Timeline]) and whom ([Director]), what clients ask for ([Traffic]),
// and which ticks the promise of three seconds covers ([Ticks]).
//
// It has no clock and starts nothing, so real processes, the simulator and runs
// on many machines all play a file the same way. Times are durations since the
// scenario's time 0. A node is a number: the witnesses first, in the roster's
// order, and then the replicas.
package scenario

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"halden.example/halden/lab/signer"
)

// A Scenario is a network, its traffic and its faults. See lab/README.md.
type Scenario struct {
	Name        string  `json:"name"`
	About       string  `json:"about,omitempty"`
	Seed        int64   `json:"seed"`
	Witnesses   int     `json:"witnesses"`
	Threshold   int     `json:"threshold"`
	Authorities int     `json:"authorities"`
	Duration    Seconds `json:"duration_s"`
	Interval    Millis  `json:"interval_ms"`
	Zone        string  `json:"zone,omitempty"` // the same as Changes.Zone
	Network     Network `json:"network"`
	Changes     Changes `json:"changes"`
	Readers     Readers `json:"readers"`
	Faults      []Fault `json:"faults,omitempty"`

	// ReplicasNeeded is 1 if one able replica must keep the log going, with no operator. If it is 0, a majority must.
	ReplicasNeeded int `json:"replicas_needed,omitempty"`

	dir string // of the file
}

// Network is what happens to every packet. A cap of 0 is no cap.
type Network struct {
	RTT            string             `json:"rtt"`
	Continents     map[string]float64 `json:"continents,omitempty"`
	AuthoritySites []string           `json:"authority_sites,omitempty"`
	LossPercent    float64            `json:"loss_percent"`
	Jitter         Millis             `json:"jitter_ms"`
	WitnessMbit    float64            `json:"witness_mbit_s"`
	AuthorityMbit  float64            `json:"authority_mbit_s"`
	NATPercent     float64            `json:"nat_percent,omitempty"` // of the witnesses
}

// Changes is the load on the authority's write API.
type Changes struct {
	PerSecond   float64      `json:"per_s"`
	Zipf        float64      `json:"zipf"`
	Zone        string       `json:"zone,omitempty"`        // the first zone's file
	Delegations int          `json:"delegations,omitempty"` // or the number of names of a registry's zone, to be made up
	Signed      signer.Chain `json:"signed,omitempty"`      // how that zone is signed, if it is
	Bursts      []Burst      `json:"bursts,omitempty"`
	Rates       []Rate       `json:"rates,omitempty"` // that follow PerSecond, in order
}

// A Rate of changes holds from its time until the next.
type Rate struct {
	At        Seconds `json:"at_s"`
	PerSecond float64 `json:"per_s"`
}

// Signed reports whether the zone has true signatures. Only then is the gate's policy on: in other zones they are noise.
func (s *Scenario) Signed() bool { return s.Changes.Signed != "" }

// A Burst is one atomic batch. It changes a number of delegations or, with
// Resign, replaces every signature in the zone, as the daily re-signing does.
type Burst struct {
	At          Seconds `json:"at_s"`
	Delegations int     `json:"delegations,omitempty"`
	Resign      bool    `json:"resign,omitempty"`
}

// Readers is the load of verifying clients.
type Readers struct {
	Followers        int     `json:"followers"`
	LookupsPerSecond float64 `json:"lookups_per_s"`
	Zipf             float64 `json:"zipf"`
}

// A Fault is something that goes wrong, once or repeatedly.
type Fault struct {
	At    Seconds  `json:"at_s"`
	For   *Seconds `json:"for_s,omitempty"`
	Every *Seconds `json:"every_s,omitempty"`
	Until *Seconds `json:"until_s,omitempty"`
	Do    Action   `json:"do"`
	Who   Who      `json:"who"`

	Build       Build   `json:"build,omitempty"`        // Kill: what the victims run when they come back
	OneWay      bool    `json:"one_way,omitempty"`      // Cut
	Age         Seconds `json:"age_s,omitempty"`        // Rollback
	Reboot      bool    `json:"reboot,omitempty"`       // Rollback: the machine starts anew too, so a witness loses the mirror of its record
	Delay       Millis  `json:"delay_ms,omitempty"`     // Degrade, SlowDisk
	LossPercent float64 `json:"loss_percent,omitempty"` // Degrade
	Offset      Seconds `json:"offset_s,omitempty"`     // Skew
	How         string  `json:"how,omitempty"`          // Lie
	Strategy    int64   `json:"strategy,omitempty"`     // Scheme
	Tactics     string  `json:"tactics,omitempty"`      // Scheme: a strategy in words, in place of its number
}

// Colludes reports whether the victims of two faults are one gang.
func (f *Fault) Colludes(with *Fault) bool {
	return f.Do == Lie && f.How == with.How && f.Strategy == with.Strategy && f.Tactics == with.Tactics
}

// PathDelay is what the fault adds to its victims' packets, each way.
func (f *Fault) PathDelay() time.Duration {
	if f.Do != Degrade {
		return 0
	}
	return f.Delay.D()
}

// Title names the fault in a word.
func (f *Fault) Title() string {
	return cmp.Or(f.How, map[Build]string{New: "upgrade", Old: "downgrade"}[f.Build], string(f.Do))
}

// A Build is one of the two programs in a run with upgrades. Every node begins with the old.
type Build string

// The builds.
const (
	Old Build = "old"
	New Build = "new"
)

// Upgrades reports whether any node is to run the new build.
func (s *Scenario) Upgrades() bool {
	return slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.Build == New })
}

// RestoresWithinABoot reports whether a witness is to be rolled back while its machine stays up. Only
// then does the mirror of its signing record tell it anything, so only then does the lab keep mirrors.
func (s *Scenario) RestoresWithinABoot() bool {
	return slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.Do == Rollback && !f.Reboot && !f.Who.Pick.Replicas() })
}

// An Action is what a fault does to its victims.
type Action string

// The actions.
const (
	Kill     Action = "kill"
	Pause    Action = "pause"
	Cut      Action = "cut"
	Wipe     Action = "wipe"
	Rollback Action = "rollback"
	Degrade  Action = "degrade"
	Skew     Action = "skew"
	DiskFull Action = "disk_full"
	SlowDisk Action = "slow_disk"
	Lie      Action = "lie"
)

// Kills reports whether the victims' processes end.
func (a Action) Kills() bool { return a == Kill || a == Wipe || a == Rollback }

// Silences reports whether the victims stop answering the rest.
func (a Action) Silences() bool { return a.Kills() || a == Pause || a == Cut }

// NeedsLabBuild reports whether only the lab's build of a node can be a victim.
func (a Action) NeedsLabBuild() bool { return a == Lie || a == Skew || a == SlowDisk }

// Equivocate is the one lie after which the log is not expected to go on.
const Equivocate = "equivocate"

// Scheme is the lie that plays a strategy.
const Scheme = "scheme"

// Who selects a fault's victims.
type Who struct {
	Pick  Pick   `json:"pick"`
	Count *int   `json:"count,omitempty"`
	Name  string `json:"name,omitempty"`
}

// A Pick is a way to choose victims.
type Pick string

// The picks.
const (
	Random      Pick = "random"
	Relays      Pick = "relays"
	Nearest     Pick = "nearest"
	Continent   Pick = "continent"
	Leader      Pick = "leader"
	Authorities Pick = "authorities"
)

// Replicas reports whether the victims are replicas rather than witnesses.
func (p Pick) Replicas() bool { return p == Leader || p == Authorities }

// Seconds is a time as a file gives it.
type Seconds float64

// D returns s as a duration, to the microsecond, so that 0.1 + 0.2 is 0.3.
func (s Seconds) D() time.Duration { return Millis(s * 1000).D() }

// Millis is a time as a file gives it.
type Millis float64

// D returns m as a duration, to the microsecond.
func (m Millis) D() time.Duration {
	return time.Duration(math.Round(float64(m)*1000)) * time.Microsecond
}

// Nodes is the number of witnesses and replicas.
func (s *Scenario) Nodes() int { return s.Witnesses + s.Authorities }

// IsReplica reports whether node is a replica.
func (s *Scenario) IsReplica(node int) bool { return node >= s.Witnesses }

// Due is the number of ticks. They fall at 1, 2, … Due intervals.
func (s *Scenario) Due() int { return int(s.Duration.D() / s.Interval.D()) }

// End is when a run stops: the last tick gets its full time, under the faults.
func (s *Scenario) End() time.Duration { return s.Duration.D() + Deadline }

// Does reports whether any fault does one of the actions.
func (s *Scenario) Does(actions ...Action) bool {
	for _, f := range s.Faults {
		for _, a := range actions {
			if f.Do == a {
				return true
			}
		}
	}
	return false
}

// Resize changes the number of witnesses, and the threshold and the faults'
// counts of witnesses in proportion. The threshold rounds up and counts round
// down, so that what was within the promise stays within it.
func (s *Scenario) Resize(witnesses int) {
	s.Threshold = (s.Threshold*witnesses + s.Witnesses - 1) / s.Witnesses
	for i := range s.Faults {
		if who := &s.Faults[i].Who; who.Count != nil && *who.Count > 0 && !who.Pick.Replicas() {
			who.Count = new(max(1, *who.Count*witnesses/s.Witnesses))
		}
	}
	s.Witnesses = witnesses
}

// Each use of the seed has a stream of its own, so that adding a fault to a file
// moves no witness and changes no traffic.
const (
	placementStream = iota
	victimStream
	zoneStream
	changeStream
	lookupStream
	natStream
)

func (s *Scenario) rand(stream uint64) *rand.Rand {
	return rand.New(rand.NewPCG(uint64(s.Seed), stream))
}
