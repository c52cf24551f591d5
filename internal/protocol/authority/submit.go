package authority

import (
	"fmt"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/internal/protocol/authority/gate"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/snapshot"
)

var (
	// ErrPending means that a change is in the replicated log, and in no published statement yet.
	// That promises nothing, since disks can be lost. It is an [ErrUnavailable].
	ErrPending = fmt.Errorf("%w: the change is waiting, and it is not known yet whether it will be published", ErrUnavailable)
	// ErrStaleBase means that the zone is no longer the one from which a difference was made. It is an [ErrInvalid].
	ErrStaleBase = fmt.Errorf("%w: %w", ErrInvalid, gate.ErrStaleBase)
)

// A Submission is a change that is ready for [Replica.Take].
type Submission struct {
	// Age is how long ago the client sent it, or 0 if it has not said.
	Age time.Duration
	// FirstAge is how long ago it sent the first copy that may have been taken, or 0.
	FirstAge time.Duration
	// Early asks for [ErrPending] as soon as that is so, in place of the wait for a statement.
	Early bool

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

// SentWith notes the token that the change came with. The gate does not take the change if
// that has been revoked by then, or no longer allows it.
func (s *Submission) SentWith(t *fsm.Token) { s.entry.Token = t.ID() }

// MadeFrom notes that the change is a difference from one zone. The gate refuses it with
// [ErrStaleBase] unless the changes before it leave exactly that zone.
func (s *Submission) MadeFrom(base snapshot.Hash) { s.entry.Base = base }

// Sum tells the change from others with its ID: see [Replica.Supplanted].
func (s *Submission) Sum() [16]byte { return s.entry.Sum }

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

// Policy returns the gate's policy, on any goroutine.
func (r *Replica) Policy() gate.Policy { return r.config.Policy }

// Submit is [NewSubmission] and then [Replica.Take], for a change that is not forced.
func (r *Replica) Submit(c snapshot.Change, done func(error)) {
	if s, err := NewSubmission(r.env.Work, c, false); err != nil {
		done(err)
	} else {
		r.Take(s, done)
	}
}

// Take takes a change, and calls done exactly once, now or within a few seconds.
//
// With no error the change has been published, and so is on the disk of every honest signer.
// With [ErrInvalid] or [ErrConflict] it never will be. With [ErrUnavailable] that is not
// known, and it is safe to submit it again: see memory.go for how long.
func (r *Replica) Take(s *Submission, done func(error)) {
	if !r.log.CaughtUp() || r.head.Number == 0 || r.state.Last() == 0 {
		done(fmt.Errorf("%w: this replica is catching up, or has nothing published yet", ErrUnavailable))
		return
	}
	_, _, known := r.receipt(s.entry.ID)
	if !known && s.FirstAge > 0 && !r.remembersKeys(s.FirstAge) {
		done(ErrKeyTooOld)
		return
	}
	if !known && r.busy(len(s.entry.Data)+len(s.data)) {
		r.counters.Deferred++
		done(ErrBusy)
		return
	}
	r.submit(s, done)
}

func (r *Replica) submit(s *Submission, done func(error)) {
	r.now = r.env.Clock.Now()
	e, sent := s.entry, r.now.Add(-s.Age)
	e.AsOf = r.releasedBefore(func(m mark) bool { return m.at.After(sent) })
	q := &request{entry: fsm.Encode(&e), base: e.Base, digest: e.Stored, data: s.data, age: s.Age, early: s.Early, done: []func(error){done}}
	q.outcome = func() error { return r.outcomeOf(&e, q) }
	q.instead = func(entry []byte) []byte { return r.orRefusal(&e, entry) }
	r.request(q)
}

func (r *Replica) outcomeOf(c *fsm.Change, q *request) error {
	sum, _, known := r.receipt(c.ID)
	if !known && c.Token != "" && !r.state.HasToken(c.Token) {
		return fmt.Errorf("%w: the token %s has been revoked: ask the authority for another", ErrUnavailable, c.Token)
	} else if !known {
		return r.refusalOf(c, q)
	}
	switch published, _ := r.Receipt(c.ID); {
	case published == 0 && sum == c.Sum:
		return ErrPending
	case published == 0:
		return errWaiting // the other may yet be lost, and this one be taken in its place
	case sum != c.Sum:
		return fmt.Errorf("%w: this idempotency key was used for a different change", ErrConflict)
	}
	return nil
}

// Receipt reports whether a majority have taken a change, and in which statement it
// was published, or 0 if it has not been yet. A replica that is behind knows less.
func (r *Replica) Receipt(id [16]byte) (number uint64, known bool) {
	_, number, known = r.receipt(id)
	if number > min(r.matched, r.head.Number) {
		number = 0
	}
	return number, known
}

// Supplanted reports whether the ID is that of a change with another sum. The change that
// was waiting under it may have been dropped, and another been taken in its place.
func (r *Replica) Supplanted(id, sum [16]byte) bool {
	holder, _, known := r.receipt(id)
	return known && holder != sum
}

// Lacks is for after [Replica.CatchUp]. It returns nil if no recent change has that ID.
func (r *Replica) Lacks(id [16]byte) error {
	if _, _, known := r.receipt(id); known || !r.remembers() || r.log.Doubt() || r.head.Number > r.state.Last() {
		return errCatchingUp
	}
	return nil
}
