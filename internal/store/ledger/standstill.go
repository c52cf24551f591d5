package ledger

// Pruning follows writes, and its retries wait for later statements. But the log may have stopped for want of the very
// room that pruning would free, and then no write comes. Nor need the ledger know that its disk is full: what was refused
// may be another file, or larger than the room that is left. So while the head stays where it is, the ledger prunes by itself.

// stillRetry is how many calls of [Ledger.Collect] lie between two tries of what has failed: about a minute.
const stillRetry = 12

// A standstill counts the calls of [Ledger.Collect] that have found the same head.
type standstill struct {
	head    uint64
	calls   int
	thinned uint64 // the floor at which thinning was last planned
}

func (l *Ledger) standsStill() bool {
	return l.standstill.head == l.head.Number && l.standstill.calls > 1
}

// pruneIfStill is for the writing goroutine.
func (l *Ledger) pruneIfStill() {
	s := &l.standstill
	if s.head != l.head.Number {
		s.head, s.calls = l.head.Number, 0
	}
	s.calls++
	if !l.standsStill() {
		return
	}
	if limits, _ := l.measureRoom(); limits == (Limits{}) && !l.isUnswept() {
		return
	}
	if s.calls%stillRetry == 2 {
		l.retryNow()
	}
	l.store.refused = l.store.flush()
	l.tendSegments()
	l.planThinning()
	l.saveIfDue()
}

func (l *Ledger) retryNow() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.segments.retryAt, l.cutting.retryAt, l.plan.wait = 0, 0, 0
}

// planThinning has the next save give back what lies below the floor in the oldest segment. An earlier process may have raised that floor.
func (l *Ledger) planThinning() {
	floor := l.Floor()
	if floor == l.standstill.thinned {
		return
	}
	oldest, err := l.store.preface(l.segments.oldest)
	if err != nil || floor <= oldest.head+1 {
		return
	}
	l.standstill.thinned = floor
	l.mu.Lock()
	defer l.mu.Unlock()
	l.plan.due, l.plan.thin = true, true
}
