package stream

import "time"

// leeway is how much longer than usual a batch may make a statement wait. The window alone allows each
// hop a queue of [horizon], which adds up to a late tick if what runs out is the processors.
const leeway = 500 * time.Millisecond

// A yield makes batches give way to statements: no block is begun while the oldest statement has waited
// [leeway] longer than usual. What is usual is learned from the statements that met no batch. So liars
// and slow paths hold a batch up for one statement, and then it goes on.
type yield struct {
	since   time.Time     // from when the oldest statement has waited; zero if none does
	usual   time.Duration // the wait of the last that met no batch, or of a quicker one after it
	dealtAt time.Time     // when a symbol of a batch last left
}

// Waiting tells the sender from when the oldest unpublished statement has waited, or zero if there is none.
func (s *Sender) Waiting(since time.Time) {
	y := &s.yield
	if !y.since.IsZero() && !since.Equal(y.since) {
		if took := s.env.Clock.Now().Sub(y.since); took < y.usual || y.since.Sub(y.dealtAt) > horizon {
			y.usual = took
		}
	}
	y.since = since
}

func (y *yield) holds(now time.Time) bool {
	return !y.since.IsZero() && now.Sub(y.since) > y.usual+leeway
}
