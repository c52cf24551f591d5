package authority

import (
	"fmt"
	"time"

	"halden.example/halden/internal/protocol/authority/gate"
	"halden.example/halden/internal/protocol/authority/inbox"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/authority/receipts"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/snapshot"
)

var (
	// ErrUnavailable means that the request may or may not take effect, and is
	// worth repeating, at this replica or another.
	ErrUnavailable = inbox.ErrUnavailable
	// ErrConflict means that the request contradicts an earlier one.
	ErrConflict = orders.ErrConflict
	// ErrInvalid means that the request can never be granted.
	ErrInvalid = orders.ErrInvalid
	// ErrBusy means that the change was not taken, because more have come than can soon be
	// published. It is an [ErrUnavailable], but another replica would say the same.
	ErrBusy = inbox.ErrBusy
	// ErrPending means that a change is in the present leader's queue, and in no published statement yet.
	// That promises nothing: the queue ends with its leader. It is an [ErrUnavailable].
	ErrPending = inbox.ErrPending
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
	// HasHungUp, if not nil, reports whether the sender has gone, which may be before [Replica.Abandon] is called. It must not wait.
	HasHungUp func() bool

	entry        wire.Change    // what goes to the leader
	data         []byte         // if the entry names it by digest
	forms        []intake.Print // of the entry, and then of whatever else the same request may have been made into
	raisesSerial bool           // see [wire.Forward]
	request      *inbox.Request // nil until it is taken
}

// NewSubmission encodes and hashes a change, on any goroutine. force exempts it from the
// gate's policy. Any error is [ErrInvalid].
func NewSubmission(work core.Work, c snapshot.Change, force bool) (*Submission, error) {
	return EncodedSubmission(work, snapshot.AppendChange(nil, c), force)
}

// EncodedSubmission is [NewSubmission] for the encoding of exactly one change, which it keeps.
func EncodedSubmission(work core.Work, data []byte, force bool) (*Submission, error) {
	if most := snapshot.MaxLimit.Batch(); len(data) > most { // the gate holds it against the log's own limit
		return nil, fmt.Errorf("%w: the change takes %d bytes, and the limit is %d: send it in smaller changes", ErrInvalid, len(data), most)
	}
	if _, err := snapshot.ChangeIDs(data); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return newSubmission(work, data, len(data) > intake.Large, force), nil
}

// SentWith notes the token that the change came with. The gate does not take the change if
// that has been revoked by then, or no longer allows it.
func (s *Submission) SentWith(t *orders.Token) { s.entry.Token = t.ID() }

// MadeFrom notes that the change is a difference from one zone. The gate refuses it with
// [ErrStaleBase] unless the changes before it leave exactly that zone.
func (s *Submission) MadeFrom(base snapshot.Hash) { s.entry.Base = base }

// MustRaiseSerial has the gate refuse a difference that sets the SOA record, and leaves no higher serial. It always does so with other changes.
func (s *Submission) MustRaiseSerial() { s.raisesSerial = true }

// Or notes that another copy of the same request may have been submitted as c. If that is published, so is this.
func (s *Submission) Or(c snapshot.Change) {
	s.forms = append(s.forms, intake.PrintOf(snapshot.AppendChange(nil, c)))
}

// RefusedAs has a refusal name c, which is the form of the request that advances the serial. A forced request takes that form only
// in an unsigned zone, and a refusal must bind its copies in both.
func (s *Submission) RefusedAs(c snapshot.Change) {
	s.entry.Attempt = intake.AttemptOf(intake.FingerprintOf(snapshot.AppendChange(nil, c)), s.entry.Force)
}

// Sum tells the change from others with its ID: see [Replica.Supplanted].
func (s *Submission) Sum() [16]byte { return s.entry.Sum }

func newSubmission(work core.Work, data []byte, large, force bool) *Submission {
	p := intake.PrintOf(data)
	s := &Submission{entry: wire.Change{Fingerprint: p.Fingerprint, Attempt: intake.AttemptOf(p.Fingerprint, force), Force: force}, forms: []intake.Print{p}}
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
// known, and it is safe to submit it again: see package receipts for how long.
func (r *Replica) Take(s *Submission, done func(error)) {
	r.now = r.env.Clock.Now()
	if !r.Serving() || r.head.Number == 0 {
		done(fmt.Errorf("%w: this replica is catching up, or has nothing published yet", ErrUnavailable))
		return
	}
	_, _, known := r.inbox.Receipt(s.entry.ID)
	switch {
	case !known && s.FirstAge > 0 && !r.remembersKeys(s.FirstAge):
		done(ErrKeyTooOld)
	case !known && r.inbox.IsBusy(&s.entry):
		r.counters.Deferred++
		done(ErrBusy)
	default:
		r.submit(s, done)
	}
}

// Abandon ends the request of a submission whose sender has gone, unless it has ended. Its change
// is published only if the leader has queued it already.
func (r *Replica) Abandon(s *Submission) {
	if s.request != nil {
		r.inbox.Abandon(s.request)
	}
}

// remembersKeys reports whether the authority would recognise a change that was published up to so long ago.
func (r *Replica) remembersKeys(age time.Duration) bool {
	surely := r.receipts.SurelyKept()
	if r.head.Number <= surely || age < receipts.SurelyKeptFor {
		return true
	}
	// Only a certificate tells how far back those reach: the log may have stood still, or had another interval.
	oldest, known := r.ageOf(max(r.head.Number-surely, r.ledger.Floor()))
	return known && oldest > age
}

// submit has the inbox take a change to the leader.
func (r *Replica) submit(s *Submission, done func(error)) {
	c := inbox.Change{Entry: s.entry, Data: s.data, Forms: s.forms, RaisesSerial: s.raisesSerial, Early: s.Early, HasHungUp: s.HasHungUp, Age: s.Age, FirstAge: s.FirstAge}
	s.request = r.inbox.AddChange(c, done)
}

// newInbox is for a replica that was opened at some time.
func (r *Replica) newInbox(openedAt time.Time) *inbox.Inbox {
	return inbox.New(inbox.Config{
		Interval: r.config.Interval, Stream: inbox.Stream{Most: maxCuts * maxSegment, Least: leastAllowance, RiderRoom: piggybackRoom},
		Peers: r.peers, Backlog: &r.backlog, Receipts: r.receipts, Blobs: r.blobs,
		Now: func() time.Time { return r.now },
		View: func() inbox.View {
			return inbox.View{
				Leader: r.leader(), Leads: r.leading != nil, Settled: r.standby.Plan.Settled != 0,
				Others: len(r.others), Head: r.head.Number, SafeHead: r.safeHead(),
			}
		},
		Due: r.due, Send: r.sendToLeader, IsWholeZone: r.isWholeZone, MayJudgeEarly: r.mayJudgeEarly,
		IsAsFar: r.isAsFar, MayConfirmHead: r.mayConfirmHead, IsCurrent: r.Current,
	}, openedAt)
}

// noteTaken is called for each change that comes into the backlog.
func (r *Replica) noteTaken(c *intake.Change) {
	r.inbox.NoteTaken(c.ID)
	r.dnssec.watch.Past.Taken(c)
	if c.IsBatch() {
		r.blobs.Name(c.Stored)
		r.choresAt = time.Time{}
	}
}

func (r *Replica) sendToLeader(m wire.Message) {
	if r.leading != nil {
		r.fromReplica(r.env.Self, m)
	} else if leader := r.leader(); leader != "" {
		r.env.Net.Send(m, leader)
	}
}

func (r *Replica) onVerdict(m *wire.Verdict) {
	if r.inbox.HearVerdict(m, errorOf(m)) {
		r.counters.Refused++
	}
}
