package authority

import (
	"time"

	"halden.example/halden/cosign"
)

// The gate judges signatures and the last hour's removals by the date. Drafts are lodged without any clock, so
// a verdict from a wrong date would stand. The gate therefore waits while anything speaks against the date.

const (
	// dateTolerance is far below what the gate's rules can feel, and far above what witnesses accept of a stamp.
	dateTolerance = time.Minute
	// A certificate outweighs a poll, which liars can sway, for vouchesFor after it has come.
	vouchesFor = 3 * time.Second
)

// A dating is of both clocks: at the start, or when a certificate last bore out a date that had been set.
type dating struct{ steady, wall time.Time }

// knowsDate reports whether the date has not been set since a certificate agreed with it, and the witnesses do not find it wrong.
// No certificate can come before the first zone has been judged.
func (r *Replica) knowsDate() bool {
	wall := r.env.Clock.Wall()
	if wasSet := (wall.Sub(r.dated.wall) - r.now.Sub(r.dated.steady)).Abs() > dateTolerance; wasSet && r.head.Number > 0 && !r.headIsOf(wall) {
		return false
	} else if wasSet {
		r.dated = dating{r.now, wall}
	}
	return r.poll.offset.Abs() <= dateTolerance || r.now.Sub(r.movedAt) < vouchesFor && r.headIsOf(wall)
}

// headIsOf reports whether the newest certificate was stamped at about that time.
func (r *Replica) headIsOf(wall time.Time) bool {
	roster, err := r.ledger.RosterAt(r.ledger.Head().Number)
	if err != nil {
		return false
	}
	c, err := cosign.ParseCertificate(roster, r.ledger.Certificate())
	return err == nil && wall.Sub(time.UnixMilli(c.Time)).Abs() <= dateTolerance
}

// wakeGate is [gate.Gate.Wake], unless the date is in doubt.
func (r *Replica) wakeGate() (again bool) {
	g := r.leading.desk.gate
	if g.Unjudged() > 0 && !r.knowsDate() {
		r.complain("changes wait, since no certificate agrees with its date: check its clock")
		return false
	}
	return g.Wake()
}
