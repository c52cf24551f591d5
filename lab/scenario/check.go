package scenario

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"halden.example/halden/lab/signer"
	"halden.example/halden/lab/strategy"
)

var (
	actions       = []Action{Kill, Pause, Cut, Wipe, Rollback, Degrade, Skew, DiskFull, SlowDisk, Lie}
	picks         = []Pick{Random, Relays, Nearest, Continent, Leader, Authorities}
	continents    = []string{"AF", "AS", "EU", "NA", "OC", "SA"}
	witnessLies   = []string{"bad_signature", "garbage", "swallow", "false_signers", "stall", "flood", "sign_anything", "misreport", "pester", Scheme}
	authorityLies = []string{Equivocate, "fork", "backdate", "hidden_change"}
)

const (
	maxSeconds = 1e6 // of a run
	maxOffset  = 2e9 // of a clock: 63 years still fit a time.Duration
	maxRepeats = 1e6

	maxDelegations = 20_000_000 // what a log can hold is in limits.go
)

// A checker keeps the first complaint.
type checker struct{ err error }

func (c *checker) require(ok bool, field, format string, args ...any) {
	if !ok && c.err == nil {
		c.err = fmt.Errorf("%s: %s", field, fmt.Sprintf(format, args...))
	}
}

func within[T ~int | ~float64](c *checker, field string, v, low, high T) {
	c.require(low <= v && v <= high, field, "want %v to %v, not %v", low, high, v)
}

func oneOf[T ~string](c *checker, field string, v T, choices []T) {
	c.require(slices.Contains(choices, v), field, "want one of %v, not %q", choices, v)
}

// Check reports the first field whose value makes no sense.
func (s *Scenario) Check() error {
	c := new(checker)
	within(c, "witnesses", s.Witnesses, 1, 50_000)
	within(c, "threshold", s.Threshold, s.Witnesses/2+1, s.Witnesses)
	within(c, "authorities", s.Authorities, 1, 15)
	c.require(s.ReplicasNeeded == 0 || s.ReplicasNeeded == 1, "replicas_needed", "want 1, not %d; for a majority, leave it out", s.ReplicasNeeded)
	within(c, "interval_ms", s.Interval, 1, 3_600_000)
	within(c, "duration_s", s.Duration, Seconds(s.Interval/1000), maxSeconds)
	c.require(s.Zone == "" || s.Changes.Zone == "", "zone", "changes.zone is given too; keep one")

	n := s.Network
	c.require(n.RTT != "" && !strings.ContainsAny(n.RTT, `/\`), "network.rtt", "want none or the name of a matrix, not %q", n.RTT)
	total := 0.0
	for _, name := range slices.Sorted(maps.Keys(n.Continents)) {
		oneOf(c, "network.continents", name, continents)
		within(c, "network.continents."+name, n.Continents[name], 0, 1e9)
		total += n.Continents[name]
	}
	c.require(len(n.Continents) == 0 || total > 0, "network.continents", "every weight is 0")
	within(c, "network.loss_percent", n.LossPercent, 0, 100)
	within(c, "network.jitter_ms", n.Jitter, 0, 60_000)
	within(c, "network.nat_percent", n.NATPercent, 0, 100)
	for i, mbit := range []float64{n.WitnessMbit, n.AuthorityMbit} {
		if mbit != 0 {
			within(c, []string{"network.witness_mbit_s", "network.authority_mbit_s"}[i], mbit, 0.001, 1e9)
		}
	}

	within(c, "changes.per_s", s.Changes.PerSecond, 0, 1e5)
	var previous Seconds
	for i, r := range s.Changes.Rates {
		path := fmt.Sprintf("changes.rates[%d].", i)
		within(c, path+"at_s", r.At, previous, maxSeconds)
		within(c, path+"per_s", r.PerSecond, 0, 1e5)
		previous = r.At
	}
	within(c, "changes.delegations", s.Changes.Delegations, 0, maxDelegations)
	c.require(s.Changes.Delegations == 0 || s.Zone+s.Changes.Zone == "", "changes.delegations", "a zone's file is given too; keep one")
	if s.Signed() {
		oneOf(c, "changes.signed", s.Changes.Signed, []signer.Chain{signer.NSEC, signer.NSEC3})
		c.require(s.Changes.Delegations > 0, "changes.signed", "it signs a registry's zone, so it needs changes.delegations")
	}
	within(c, "changes.zipf", s.Changes.Zipf, 0, 100)
	for i, b := range s.Changes.Bursts {
		path := fmt.Sprintf("changes.bursts[%d].", i)
		within(c, path+"at_s", b.At, 0, maxSeconds)
		if b.Resign {
			c.require(b.Delegations == 0, path+"delegations", "a burst with resign takes the whole zone")
		} else {
			within(c, path+"delegations", b.Delegations, 1, 1e6)
		}
	}
	within(c, "readers.followers", s.Readers.Followers, 0, 10_000)
	within(c, "readers.lookups_per_s", s.Readers.LookupsPerSecond, 0, 1e6)
	within(c, "readers.zipf", s.Readers.Zipf, 0, 100)

	for i, f := range s.Faults {
		path := fmt.Sprintf("faults[%d].", i)
		f.checkTimes(c, path, s.Duration)
		f.Who.check(c, path+"who.", s)
		f.checkOptions(c, path)
	}
	return c.err
}

func (f *Fault) checkTimes(c *checker, path string, duration Seconds) {
	within(c, path+"at_s", f.At, 0, maxSeconds)
	if f.For != nil {
		within(c, path+"for_s", *f.For, 0, maxSeconds)
	}
	if f.Every != nil {
		within(c, path+"every_s", *f.Every, max(0.001, duration/maxRepeats), maxSeconds)
	}
	if f.Until != nil {
		c.require(f.Every != nil, path+"until_s", "it ends a repetition, so it needs every_s; to undo a fault, use for_s")
		within(c, path+"until_s", *f.Until, f.At, maxSeconds)
	}
}

func (w *Who) check(c *checker, path string, s *Scenario) {
	oneOf(c, path+"pick", w.Pick, picks)
	if w.Pick == Continent {
		oneOf(c, path+"name", w.Name, continents)
	} else {
		c.require(w.Name == "", path+"name", "only the pick continent takes a name")
	}
	switch {
	case w.Count == nil:
		c.require(w.Pick == Continent || w.Pick == Leader, path+"count", "missing; the pick %s needs it", w.Pick)
	case w.Pick.Replicas():
		within(c, path+"count", *w.Count, 0, s.Authorities)
	default:
		within(c, path+"count", *w.Count, 0, s.Witnesses)
	}
}

func (f *Fault) checkOptions(c *checker, path string) {
	oneOf(c, path+"do", f.Do, actions)
	for _, option := range []struct {
		name string
		set  bool
		of   Action
	}{
		{"build", f.Build != "", Kill}, {"one_way", f.OneWay, Cut}, {"age_s", f.Age != 0, Rollback}, {"reboot", f.Reboot, Rollback},
		{"delay_ms", f.Delay != 0 && f.Do != SlowDisk, Degrade}, {"loss_percent", f.LossPercent != 0, Degrade},
		{"offset_s", f.Offset != 0, Skew}, {"how", f.How != "", Lie},
	} {
		c.require(!option.set || f.Do == option.of, path+option.name, "an option of %s, not of %s", option.of, f.Do)
	}
	c.require(f.Do != SlowDisk || f.Delay > 0, path+"delay_ms", "missing; say how much longer each sync takes")
	if f.Build != "" {
		oneOf(c, path+"build", f.Build, []Build{Old, New})
	}
	c.require(f.Strategy == 0 || f.How == Scheme, path+"strategy", "an option of the lie %s", Scheme)
	if f.Tactics != "" {
		c.require(f.How == Scheme && f.Strategy == 0, path+"tactics", "an option of the lie %s, in place of strategy", Scheme)
		_, err := strategy.Parse(f.Tactics)
		c.require(err == nil, path+"tactics", "%v", err)
	}
	within(c, path+"age_s", f.Age, 0, maxSeconds)
	within(c, path+"delay_ms", f.Delay, 0, 600_000)
	within(c, path+"loss_percent", f.LossPercent, 0, 100)
	within(c, path+"offset_s", f.Offset, -maxOffset, maxOffset)
	switch {
	case f.Do == Lie && f.Who.Pick.Replicas():
		oneOf(c, path+"how", f.How, authorityLies)
	case f.Do == Lie:
		oneOf(c, path+"how", f.How, witnessLies)
	}
}
