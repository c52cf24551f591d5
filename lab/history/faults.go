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

// lead returns the most by which a replica's clock was ever set forward. A liar
// can sign a stamp that long before its time.
func (c *checker) lead() (ms int64) {
	for i := range c.Run.Replicas {
		for _, f := range c.faultsOf[Replica(i)] {
			ms = max(ms, f.Offset)
		}
	}
	return ms
}

func (c *checker) equivocated() bool {
	return slices.ContainsFunc(c.Faults, func(f Fault) bool { return f.How == "equivocate" })
}
