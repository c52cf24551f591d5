package history

import (
	"math"
	"slices"
)

const forever = math.MaxInt64

// overlaps reports whether f was in force at any time from one moment to another.
func (f *Fault) overlaps(from, until int64) bool {
	return f.From <= until && (f.Until == 0 || f.Until >= from)
}

func (f *Fault) byAuthority() bool {
	return f.Do == "lie" && slices.ContainsFunc(f.Victims, Node.IsReplica)
}

// faulty reports whether any fault hit n from one moment to another.
func (c *checker) faulty(n Node, from, until int64) bool {
	return slices.ContainsFunc(c.faultsOf[n], func(f *Fault) bool { return f.overlaps(from, until) })
}

// lied reports whether n was dishonest at any time from one moment to another.
func (c *checker) lied(n Node, from, until int64) bool {
	return slices.ContainsFunc(c.faultsOf[n], func(f *Fault) bool { return f.Do == "lie" && f.overlaps(from, until) })
}

// lag returns the most by which n's clock was ever set back.
func (c *checker) lag(n Node) (ms int64) {
	for _, f := range c.faultsOf[n] {
		ms = max(ms, -f.Offset)
	}
	return ms
}

// lead returns how long before its time a stamp can have been made, by a replica
// whose clock was then set forward.
func (c *checker) lead(stamped int64) (ms int64) {
	for i := range c.Run.Replicas {
		for _, f := range c.faultsOf[Replica(i)] {
			if f.overlaps(stamped-f.Offset, stamped) {
				ms = max(ms, f.Offset)
			}
		}
	}
	return ms
}

// equivocation returns when the authority was first made to equivocate, or forever.
func (c *checker) equivocation() int64 {
	at := int64(forever)
	for _, f := range c.Faults {
		if f.How == "equivocate" {
			at = min(at, f.From)
		}
	}
	return at
}

func (c *checker) equivocated() bool { return c.equivocation() != forever }

// honestLog returns the statements that are known to come before any equivocation.
func (c *checker) honestLog() []Publication {
	log, until := c.findings.Published, c.equivocation()
	if i := slices.IndexFunc(log, func(p Publication) bool { return p.At == 0 || p.At >= until }); i >= 0 && c.equivocated() {
		return log[:i]
	}
	return log
}
