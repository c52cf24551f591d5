package authority

import (
	"cmp"
	"fmt"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/snapshot"
)

// A Submission is a change that is ready for [Replica.Take].
type Submission struct {
	entry fsm.Change // what is proposed to the replicated log
	data  []byte     // if the entry names it by digest
}

// NewSubmission encodes and hashes a change, on any goroutine. force exempts it from the
// gate's policy. Any error is [ErrInvalid].
func NewSubmission(work core.Work, c snapshot.Change, force bool) (*Submission, error) {
	data := snapshot.AppendChange(nil, c)
	if len(data) > cosign.MaxBatch {
		return nil, fmt.Errorf("%w: the change takes %d bytes, and the limit is %d: send it in smaller changes", ErrInvalid, len(data), cosign.MaxBatch)
	}
	if _, err := snapshot.ChangeIDs(data); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return newSubmission(work, data, len(data) > fsm.Large, force), nil
}

// SentWith notes the token that the change came with. The gate refuses the change if
// that has been revoked by then.
func (s *Submission) SentWith(t *fsm.Token) { s.entry.Token = t.ID() }

func newSubmission(work core.Work, data []byte, large, force bool) *Submission {
	s := &Submission{entry: fsm.Change{Fingerprint: fsm.FingerprintOf(data), Force: force}}
	if large {
		s.data = work.Share(data)
		s.entry.Stored = work.Digest(s.data)
	} else {
		s.entry.Data = data
	}
	return s
}

// Submit is [NewSubmission] and then [Replica.Take], for a change that is not forced.
func (r *Replica) Submit(c snapshot.Change, done func(error)) {
	if s, err := NewSubmission(r.env.Work, c, false); err != nil {
		done(err)
	} else {
		r.Take(s, done)
	}
}

// Take takes a change, and calls done exactly once, now or within a few seconds.
// With no error, the change will be published once, however often it is submitted
// (see [fsm.Retention]), and whatever befalls any one replica's disk: it is on
// one replica more than a majority or, if too many are away for that, it has been
// published. Any error is [ErrInvalid], [ErrConflict] or [ErrUnavailable].
func (r *Replica) Take(s *Submission, done func(error)) {
	if !r.log.CaughtUp() || r.head.Number == 0 || r.state.Last() == 0 {
		done(fmt.Errorf("%w: this replica is catching up, or has nothing published yet", ErrUnavailable))
		return
	}
	if _, _, known := r.state.Receipt(s.entry.ID); !known && r.busy(len(s.entry.Data)+len(s.data)) {
		r.counters.Deferred++
		done(ErrBusy)
		return
	}
	r.submit(s, done)
}

func (r *Replica) submit(s *Submission, done func(error)) {
	e := &s.entry
	var entered uint64 // the log has the change by this index
	r.request(e, e.Stored, s.data, func() error {
		sum, _, known := r.state.Receipt(e.ID)
		if !known {
			if entered = 0; r.state.Refusal(e) != "" {
				r.counters.Refused++
				return fmt.Errorf("%w: %s", ErrInvalid, r.state.Refusal(e))
			}
			return errWaiting
		} else if sum != e.Sum {
			return fmt.Errorf("%w: this idempotency key was used for a different change", ErrConflict)
		}
		entered = cmp.Or(entered, r.log.Applied())
		if published, _ := r.Receipt(e.ID); published == 0 && r.log.Secured() < entered {
			return errInsecure
		}
		return nil
	}, done)
}

// Receipt reports whether a majority have taken a change, and in which statement it
// was published, or 0 if it has not been yet. A replica that is behind knows less.
func (r *Replica) Receipt(id [16]byte) (number uint64, known bool) {
	_, number, known = r.state.Receipt(id)
	if number > min(r.matched, r.head.Number) {
		number = 0
	}
	return number, known
}
