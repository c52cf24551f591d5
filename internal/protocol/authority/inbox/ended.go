package inbox

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/wire"
)

// The leader must not take the change of a request that has ended, since its sender may have sent a correction.
// Nothing answers that word, so it is repeated after firstRetell, and after twice as long each time, until the leader would end the request itself.
const firstRetell = 25 * time.Millisecond

// endings has the numbers of the requests that have ended untaken.
type endings struct {
	fresh    []uint64 // the leader has yet to be told of them
	unjudged []uint64 // those of them that have ended without its verdict
	told     []retelling
}

type retelling struct {
	numbers []uint64
	at      time.Time     // when it is next told
	pause   time.Duration // before that
}

func (b *Inbox) noteEnded(q *Request, err error) {
	e := &b.ended
	e.fresh = append(e.fresh, q.number)
	if err == errAbandoned || err == ErrWaiting {
		e.unjudged = append(e.unjudged, q.number)
	}
	b.config.Due(b.now())
}

// reportEnded tells another replica that leads.
func (b *Inbox) reportEnded(v View) {
	e, now := &b.ended, b.now()
	if v.Leads {
		*e = endings{}
		return
	}
	numbers := e.fresh
	for i := range e.told {
		r := &e.told[i]
		if !now.Before(r.at) {
			numbers = append(numbers, r.numbers...)
			r.pause *= 2
			r.at = now.Add(r.pause)
		}
	}
	e.told = slices.DeleteFunc(e.told, func(r retelling) bool { return r.pause > Timeout })
	if e.unjudged != nil {
		e.told = append(e.told, retelling{e.unjudged, now.Add(firstRetell), firstRetell})
	}
	e.fresh = nil
	e.unjudged = nil
	for _, r := range e.told {
		b.config.Due(r.at)
	}
	for some := range slices.Chunk(numbers, wire.MaxEnded) {
		b.config.Send(&wire.Ended{Requests: some})
	}
}
