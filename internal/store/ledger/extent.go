package ledger

// Two ledgers may lack the same oldest statements, which nobody has any more. [Ledger.Extent] lets them tell.

// emptyStep numbers are looked up at a time, in about 1 ms.
const emptyStep = 128

// Extent returns two bounds on what is asked about. Up to emptyTo the ledger has none of it, but for
// handovers. Above wholeAfter it has all, and has written that or read it back since it was opened.
// It is for the writing goroutine.
func (l *Ledger) Extent(lack Lack) (emptyTo, wholeAfter uint64) {
	pruned, unread := l.Floor()-1, l.Unread()
	l.mu.RLock()
	defer l.mu.RUnlock()
	hole, _ := l.holes[lack].highest(l.head.Number)
	return max(pruned, l.emptyTo[lack]), max(pruned+unread, hole.last)
}

// measureEmpty takes a step up through a hole that begins at the floor. The list of holes
// may take in what is there, so only the index can say.
func (l *Ledger) measureEmpty(lack Lack) {
	from := max(l.Floor(), l.emptyTo[lack]+1)
	for n := from; n < from+emptyStep && l.isEmpty(lack, n); n++ {
		l.emptyTo[lack] = n
	}
}

var recordOf = [2]kind{Statements: kindStatement, Certificates: kindCertificate}

func (l *Ledger) isEmpty(lack Lack, n uint64) bool {
	if _, handover := l.findEra(func(e era) bool { return e.handover == n }); handover {
		return n < l.head.Number
	}
	if !l.isListed(lack, n) {
		return false
	}
	at, err := l.store.find(slotOf(recordOf[lack], n))
	return err == nil && at == 0
}

// noteHeld takes back what [Ledger.measureEmpty] has found of the records' numbers.
func (l *Ledger) noteHeld(records []record) {
	for _, r := range records {
		for lack, k := range recordOf {
			if r.kind == k {
				l.emptyTo[lack] = min(l.emptyTo[lack], r.number-1)
			}
		}
	}
}
