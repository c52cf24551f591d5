package receipts

import (
	"time"
)

// ageing is the state of [Index.Forgettable].
type ageing struct {
	aged              uint64    // this statement is known to be old enough
	reckonedAt        uint64    // the head when the search for a later one last began
	sought            uint64    // the statement whose certificate that search waits for, or 0
	soughtAt, askedAt time.Time // since when, and when it was last sent for
}

// Kept returns how many statements fill [KeptFor] at the present interval, and at least 600.
func (x *Index) Kept() uint64 {
	return max(KeptStatements, uint64(KeptFor/x.config.Interval))
}

// SurelyKept is the part of [Index.Kept] on which a repeat may count, as [SurelyKeptFor] is of the time.
func (x *Index) SurelyKept() uint64 { return x.Kept() * 5 / 6 }

// Forgettable returns the last statement whose keys may be forgotten. The interval may have been shorter before a restart, so no
// count of statements shows that one is [KeptFor] old. That takes its certificate, which is sent for if the ledger lacks it.
func (x *Index) Forgettable() uint64 {
	a := &x.ageing
	head := x.view().Head.Number
	kept := x.Kept()
	latest := head - min(head, kept)
	if a.reckonedAt != head && (a.sought == 0 || x.now().Sub(a.soughtAt) > PrunedAfter) {
		a.reckonedAt = head
		a.sought = latest
		a.soughtAt = x.now()
	}
	for a.sought > a.aged {
		age, known := x.config.AgeOf(a.sought)
		switch {
		case known && isRecent(age):
			a.sought, a.soughtAt = a.sought-min(a.sought, kept), x.now()
		case known:
			a.aged = a.sought
		default:
			a.aged = max(a.aged, x.agedBelowTheFloor(a))
			if x.now().Sub(a.askedAt) >= x.config.RetryEvery {
				a.askedAt = x.now()
				x.config.Catchup.Want(a.sought)
			}
			return min(a.aged, latest)
		}
	}
	a.sought = 0
	return min(a.aged, latest)
}

// Expired returns the statement before which no copy that can still come was sent.
func (x *Index) Expired() uint64 {
	oldest := x.Forgettable()
	return oldest - min(oldest, x.config.BindsFor)
}

// isRecent has some slack, which keeps a statement that was a little late from doubling the memory.
func isRecent(age time.Duration) bool { return age >= 0 && age < KeptFor-5*time.Second }

// agedBelowTheFloor returns a statement that is old enough by other proof than the ledger's, whose limits may keep none; or 0.
func (x *Index) agedBelowTheFloor(a *ageing) uint64 {
	seen, _ := x.config.HeadAt(x.now().Add(-KeptFor))
	if a.aged > x.keys.From {
		return seen
	}
	if c := x.config.Catchup.ReadBackCertificate(); c != nil && !isRecent(x.config.Clock.Wall().Sub(time.UnixMilli(c.Time))) {
		return max(seen, c.Number)
	}
	return seen
}
