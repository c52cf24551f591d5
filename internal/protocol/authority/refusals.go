package authority

import (
	"fmt"
	"time"

	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/internal/protocol/authority/gate"
)

// A client that is told of a refusal may have other copies of its request on the way, to any replica.
// None of them may pass, so:
//
//   - A refusal is told only once a later statement is published. A log that loses it then lacks that
//     statement too, and to adopt one drops the backlog and ends every older request: see adopt.go.
//   - It is told for a shorter time than it binds. Replicas forget at different moments, and one
//     must not tell it while another lets a copy through.

const (
	toldFor  = 40 * time.Second
	bindsFor = time.Minute // a copy that was sent by then, however late it comes
)

var errRefusing = fmt.Errorf("%w: the gate has refused the change, which is not final before the next statement", ErrUnavailable)

type refusal struct {
	*fsm.Refuse
	after uint64 // the last statement when it was applied here
}

// binds reports whether e holds for a request that was sent when that statement was the last released.
func (r *Replica) binds(e *refusal, asOf uint64) bool {
	return e != nil && asOf <= e.after+uint64(max(bindsFor/r.config.Interval, 6))
}

// refusalOf returns what to say of a change that has not been taken. A sender that does not say
// when it sent its request is held to every refusal that is remembered.
func (r *Replica) refusalOf(c *fsm.Change, dated bool) error {
	e := r.memory.refused[c.Attempt()]
	switch {
	case e == nil || dated && !r.binds(e, c.AsOf):
		return errWaiting
	case dated && r.state.Age(e.Refuse) > max(toldFor, 4*r.config.Interval):
		return fmt.Errorf("%w: the change was refused a moment ago, and is judged anew in under a minute: %s", ErrUnavailable, e.Reason)
	case min(r.matched, r.head.Number) <= e.after || !r.Serving():
		return errRefusing
	}
	if r.counters.Refused++; e.Reason == gate.ErrStaleBase.Error() {
		return ErrStaleBase
	}
	return fmt.Errorf("%w: %s", ErrInvalid, e.Reason)
}
