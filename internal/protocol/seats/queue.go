package seats

import (
	"slices"

	"halden.example/halden/internal/protocol/wire"
)

const (
	// A witness gets a request entered for every entryEvery statements, and can save up entryBurst.
	// So 500 liars add 700 bytes to a statement. One that needs more sits out by the clock.
	entryEvery, entryBurst = 64, 8

	// A request is entered again only if it is repeated so many statements later. By then its witness has missed the first.
	repeatAfter = 4
)

// A Queue holds the requests that wait for a leader's statements, under one roster. The zero Queue is empty.
type Queue struct {
	waiting []Request      // oldest first; one for each witness at most
	entered map[int]*entry // by witness
}

// An entry is what a witness has had of the queue.
type entry struct {
	last   wire.Incarnation // that was taken
	at     uint64           // the head at that time
	paidTo uint64           // its entries so far are paid for once the head has reached this
}

// Add takes a request that has come while the log was at head, unless it is a repeat or its witness asks too often.
func (q *Queue) Add(r Request, head uint64) {
	i := slices.IndexFunc(q.waiting, func(w Request) bool { return w.Witness == r.Witness })
	if i >= 0 {
		if r.Notice.Number > q.waiting[i].Notice.Number {
			q.waiting[i] = r
		}
		return
	}
	e := q.entered[r.Witness]
	isRepeat := e != nil && e.last == r.Notice.Incarnation && head < e.at+repeatAfter
	isTooOften := e != nil && e.paidTo > head+entryEvery*(entryBurst-1)
	if !isRepeat && !isTooOften {
		q.waiting = append(q.waiting, r)
	}
}

// Len returns how many requests wait.
func (q *Queue) Len() int { return len(q.waiting) }

// Take removes the oldest requests, as many as one statement can carry.
func (q *Queue) Take(head uint64) []Request {
	count := min(len(q.waiting), MaxRequests)
	taken := slices.Clone(q.waiting[:count])
	q.waiting = slices.Delete(q.waiting, 0, count)
	if q.entered == nil {
		q.entered = map[int]*entry{}
	}
	for _, r := range taken {
		paidTo := head
		if e := q.entered[r.Witness]; e != nil {
			paidTo = max(head, e.paidTo)
		}
		q.entered[r.Witness] = &entry{last: r.Notice.Incarnation, at: head, paidTo: paidTo + entryEvery}
	}
	return taken
}
