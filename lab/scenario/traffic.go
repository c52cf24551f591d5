package scenario

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// A Submission is one change for the authority.
type Submission struct {
	At     time.Duration
	Key    string // its idempotency key
	Edits  []snapshot.Edit
	Burst  bool
	Marker bool

	resign bool  // it is a signed zone's re-signing
	after  []int // the earlier submissions on which it builds: see [Outbox]
}

// Bytes returns the change as a statement's payload will hold it.
func (s *Submission) Bytes() []byte {
	return snapshot.AppendChange(nil, snapshot.Change{ID: snapshot.ChangeID(s.Key), Edits: s.Edits})
}

// A Lookup asks for one name with its proof.
type Lookup struct {
	At     time.Duration
	Name   snapshot.Name
	Server int // a replica's node half of the time, else a witness's
}

// Marker returns the key of the change that is submitted half an interval before
// tick i, from 0. Each marker adds a name of its own, which nothing else touches.
func Marker(i int) string { return fmt.Sprintf("marker-%d", i) }

// Traffic is the load of a run.
type Traffic struct {
	scenario *Scenario
	zone     *snapshot.Snapshot
	top      snapshot.Name   // the zone's own name
	names    []snapshot.Name // the most popular first; one in 20 is not in the first zone
	absent   []snapshot.Name // those that are not
	pinned   snapshot.Name   // in a signed zone, a delegation that never changes

	submissions []Submission // nil until they are asked for
}

// NewTraffic returns the traffic of s, from its [Scenario.FirstZone].
func NewTraffic(s *Scenario, zone *snapshot.Snapshot) *Traffic {
	t := &Traffic{scenario: s, zone: zone, top: apex}
	for name, records := range zone.All() {
		if hasType(records, dns.TypeSOA) {
			t.top = name
		} else if hasType(records, dns.TypeNS) && len(name) < 240 { // leaves room for its servers' names
			t.names = append(t.names, name)
		}
	}
	if s.Signed() {
		t.pin()
	}
	want := len(t.names) + len(t.names)/20 + 1
	for _, b := range s.Changes.Bursts {
		want = max(want, b.Delegations)
	}
	for i := len(t.names); i < want; i++ {
		t.absent = append(t.absent, child(fmt.Sprintf("new%d", i), t.top))
	}
	t.names = append(t.names, t.absent...)
	s.rand(zoneStream).Shuffle(len(t.names), func(i, j int) { t.names[i], t.names[j] = t.names[j], t.names[i] })
	return t
}

func hasType(records []snapshot.Record, kind uint16) bool {
	return slices.ContainsFunc(records, func(r snapshot.Record) bool { return r.Type == kind })
}

// Submissions lists the markers, the changes and the bursts, in order.
func (t *Traffic) Submissions() []Submission {
	if t.submissions != nil {
		return t.submissions
	}
	s, m := t.scenario, maker{t.scenario.rand(changeStream), t.scenario.Signed()}
	var all []Submission
	for i := range s.Due() {
		edit := replace(child(Marker(i), t.top), dns.TypeNS, []byte(child("invalid", apex)))
		if s.Signed() {
			edit = replace(child(Marker(i), t.pinned), dns.TypeA, []byte{192, 0, 2, 1})
		}
		at := time.Duration(i+1)*s.Interval.D() - s.Interval.D()/2
		all = append(all, Submission{At: at, Key: Marker(i), Edits: []snapshot.Edit{edit}, Marker: true})
	}
	draw, present := zipf(m.Rand, t.names, s.Changes.Zipf), map[snapshot.Name]bool{}
	for at := range s.Changes.arrivals(m.Rand, s.Duration.D()) {
		name := draw()
		if _, known := present[name]; !known {
			present[name] = len(t.zone.Lookup(name)) > 0
		}
		all = append(all, Submission{At: at, Key: fmt.Sprintf("change-%d", len(all)-s.Due()), Edits: m.change(name, present)})
	}
	for i, b := range s.Changes.Bursts {
		if b.At <= s.Duration {
			all = append(all, Submission{At: b.At.D(), Key: fmt.Sprintf("burst-%d", i), Edits: t.burst(m, b), Burst: true, resign: b.Resign && s.Signed()})
		}
	}
	slices.SortStableFunc(all, func(a, b Submission) int { return cmp.Compare(a.At, b.At) })
	if s.Signed() {
		t.sign(all)
		order(all)
	}
	t.submissions = all
	return all
}

// change adds a delegation that is absent; any other gets a new key, new servers
// or a new address, or goes.
func (m maker) change(name snapshot.Name, present map[snapshot.Name]bool) []snapshot.Edit {
	switch roll := m.IntN(20); {
	case !present[name]:
		present[name] = true
		return m.delegation(name)
	case roll < 9:
		return m.newKey(name)
	case roll < 15:
		return m.newServers(name)
	case roll < 19:
		return m.glue(servers(name)[0])
	}
	present[name] = false
	var edits []snapshot.Edit
	for _, gone := range append(servers(name), name) {
		edits = append(edits, snapshot.Edit{Op: snapshot.Remove, Name: gone})
	}
	return edits
}

// burst moves delegations to new operators, with new servers and keys, or signs
// the first zone anew with noise.
func (t *Traffic) burst(m maker, b Burst) (edits []snapshot.Edit) {
	for _, i := range m.Perm(len(t.names))[:b.Delegations] {
		edits = append(append(edits, m.newServers(t.names[i])...), m.newKey(t.names[i])...)
	}
	if b.Resign && !m.signed {
		for name, records := range t.zone.All() {
			for _, r := range records {
				if r.Type == dns.TypeRRSIG {
					edits = append(edits, m.signature(name, r.Covers()))
				}
			}
		}
	}
	return edits
}

// Lookups yields the lookups, in order.
func (t *Traffic) Lookups() iter.Seq[Lookup] {
	return func(yield func(Lookup) bool) {
		s, rnd := t.scenario, t.scenario.rand(lookupStream)
		draw := zipf(rnd, t.names, s.Readers.Zipf)
		for at := range arrivals(rnd, s.Readers.LookupsPerSecond, s.Duration.D()) {
			server := rnd.IntN(s.Witnesses)
			if rnd.IntN(2) == 0 {
				server = s.Witnesses + rnd.IntN(s.Authorities)
			}
			if !yield(Lookup{At: at, Name: draw(), Server: server}) {
				return
			}
		}
	}
}

// arrivals yields the times of the changes, at each rate in turn.
func (c *Changes) arrivals(rnd *rand.Rand, until time.Duration) iter.Seq[time.Duration] {
	rates := append([]Rate{{PerSecond: c.PerSecond}}, c.Rates...)
	return func(yield func(time.Duration) bool) {
		for i, rate := range rates {
			from, to := rate.At.D(), until
			if i+1 < len(rates) {
				to = min(until, rates[i+1].At.D())
			}
			for at := range arrivals(rnd, rate.PerSecond, to-from) {
				if !yield(from + at) {
					return
				}
			}
		}
	}
}

// arrivals yields the times of a Poisson process.
func arrivals(rnd *rand.Rand, perSecond float64, until time.Duration) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		for at := 0.0; perSecond > 0; {
			if at += rnd.ExpFloat64() / perSecond; at >= until.Seconds() || !yield(Seconds(at).D()) {
				return
			}
		}
	}
}

// zipf draws names by their rank. Unlike rand.Zipf, it takes exponents up to 1.
func zipf[T any](rnd *rand.Rand, names []T, exponent float64) func() T {
	sums, total := make([]float64, len(names)), 0.0
	for i := range names {
		total += math.Pow(float64(i+1), -exponent)
		sums[i] = total
	}
	return func() T { return names[sort.SearchFloat64s(sums, rnd.Float64()*total)] }
}
