package authority

import "time"

// The gate judges signatures and the last hour's removals by the date. Drafts are lodged without any clock, so
// a verdict from a wrong date would stand. The gate therefore waits while anything speaks against the date.

const (
	// dateTolerance is far below what the gate's rules can feel, and far above what witnesses accept of a stamp.
	dateTolerance = time.Minute
	// A certificate outweighs a poll, which liars can sway, for vouchesFor after it has come.
	vouchesFor = 3 * time.Second
)

// A dateSources is what a replica can hold its date against.
type dateSources struct {
	steady, wall time.Time // at the start, or when a certificate last bore out a date that had been set
	number       uint64    // of the head, when it last looked
	stamped      time.Time // the time in that one's certificate; or zero
}

// noteDate reports whether the date has not been set since a certificate agreed with it. It is one of the chores.
// No certificate can come before the first zone has been judged.
func (r *Replica) noteDate() (steady bool) {
	d, wall := &r.dated, r.env.Clock.Wall()
	if d.number != r.head.Number {
		if age, known := r.ageOf(r.head.Number); known {
			d.number, d.stamped = r.head.Number, wall.Add(-age)
		}
	}
	if (wall.Sub(d.wall) - r.now.Sub(d.steady)).Abs() > dateTolerance {
		if r.head.Number > 0 && !r.headIsOfNow() {
			return false
		}
		d.steady, d.wall = r.now, wall
	}
	return true
}

// knowsDate reports whether that is so, and the witnesses do not find it wrong.
func (r *Replica) knowsDate() bool {
	return r.noteDate() && (r.election.Poll.Offset().Abs() <= dateTolerance || r.now.Sub(r.movedAt) < vouchesFor && r.headIsOfNow())
}

func (r *Replica) headIsOfNow() bool {
	return r.env.Clock.Wall().Sub(r.dated.stamped).Abs() <= dateTolerance
}

// dateOfHead returns the date, unless the head's certificate shows that to be behind.
func (r *Replica) dateOfHead() time.Time {
	wall := r.env.Clock.Wall()
	if r.dated.stamped.Sub(wall) > dateTolerance {
		return r.dated.stamped
	}
	return wall
}

// wakeGate is [gate.Gate.Wake], unless the date is in doubt.
func (r *Replica) wakeGate() (again bool) {
	g := r.leading.admission.gate
	if g.Unjudged() > 0 && !r.knowsDate() {
		r.complain("changes wait, since no certificate agrees with its date: check its clock")
		return false
	}
	return g.Wake()
}
