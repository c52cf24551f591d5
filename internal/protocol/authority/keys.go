package authority

import (
	"fmt"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/inbox"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/receipts"
	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

// ErrKeyTooOld means that a change may have been published, and its key forgotten. It is an [ErrUnavailable].
var ErrKeyTooOld = fmt.Errorf("%w: an earlier copy of the change is too old for this replica to know whether it was published: look at the zone before you send it anew", ErrUnavailable)

func (r *Replica) newReceipts() *receipts.Index {
	return receipts.New(receipts.Config{
		Interval: r.config.Interval, RetryEvery: timing.Chores,
		ReadsBack: statementsBehindJump(r.config.Interval, ledger.Limits{}), LateBy: r.statementsIn(lateBy), BindsFor: r.statementsIn(bindsFor),
		Ledger: r.ledger, Catchup: r.catchup, FS: r.config.FS, Clock: r.env.Clock,
		View: func() receipts.View {
			return receipts.View{Now: r.now, Head: r.head, SafeHead: r.safeHead()}
		},
		LogGoesOn: r.logGoesOn, AgeOf: r.ageOf, Indexed: r.noteReceipts, Complain: r.complain,
		HeadAt: func(t time.Time) (uint64, bool) { return r.inbox.HeadAt(t) }, // the inbox is made later
	})
}

// logGoesOn reports whether the head has lately moved, or is only waiting for a distant tick.
func (r *Replica) logGoesOn() bool {
	return r.now.Sub(r.movedAt) < timing.Restamp || r.config.Interval > timing.Restamp && r.stalledFor() == 0 && r.Current()
}

func (r *Replica) noteReceipts(prints []intake.Print) {
	r.backlog.Published(prints)
	for _, f := range prints {
		r.inbox.Answer(f.ID)
	}
}

// statementsIn returns how many statements fill a time at the present interval, and at least six.
func (r *Replica) statementsIn(d time.Duration) uint64 { return statementsIn(d, r.config.Interval) }

func statementsIn(d, interval time.Duration) uint64 { return uint64(max(d/interval, 6)) }

// ageOf returns how long ago a statement was certified, if the ledger has its certificate.
func (r *Replica) ageOf(number uint64) (age time.Duration, known bool) {
	roster, rosterErr := r.ledger.RosterAt(number)
	data, err := r.ledger.CertificateAt(number)
	if rosterErr != nil || err != nil {
		return 0, false
	}
	c, err := cosign.ParseCertificate(roster, data)
	if err != nil {
		return 0, false
	}
	return r.env.Clock.Wall().Sub(time.UnixMilli(c.Time)), true
}

// Receipt reports whether the present leader has queued a change or the log has it, and in which statement it
// was published, or 0 if it has not been yet. A replica that is behind knows less.
func (r *Replica) Receipt(id [16]byte) (number uint64, known bool) {
	_, number, known = r.inbox.Receipt(id)
	return number, known
}

// Supplanted reports whether the ID is that of another change than was sent with that sum. The change that
// was waiting under it may have been dropped, and another been taken in its place.
func (r *Replica) Supplanted(id, sum [16]byte) bool {
	holder, _, known := r.inbox.Receipt(id)
	return known && !holder.Answers(sum)
}

var errUnjudged = fmt.Errorf("%w: a request with this key is open, and its change is not queued yet", ErrUnavailable)

// AskGate is for after [Replica.CatchUp]. It calls done with an error if a change with that ID waits in a request
// to this replica, or at the leader's gate. Otherwise the replica then knows all that has left the gate.
func (r *Replica) AskGate(id [16]byte, done func(error)) {
	r.now = r.env.Clock.Now()
	if r.inbox.Has(id) {
		done(errUnjudged)
		return
	}
	r.inbox.AddOrder(&wire.Order{ID: id}, nil, done)
}

// Lacks is for after [Replica.AskGate]. It returns nil if no recent change has that ID.
func (r *Replica) Lacks(id [16]byte) error {
	if _, known := r.Receipt(id); known {
		return inbox.ErrCatchingUp
	}
	return r.KnowsAllKeys()
}

// KnowsAllKeys is for after [Replica.CatchUp]. It returns nil if the replica knows every recent change, and none that was dropped.
func (r *Replica) KnowsAllKeys() error {
	unread := func(p wire.Planned) bool {
		s, err := cosign.ParseStatement(p.Bytes)
		return err != nil || s.Number > r.receipts.To() && s.PayloadSize() > 0 && len(p.Batch)+len(p.Inline) == 0 && !r.hasOnlySeats(s)
	}
	plan := r.standby.Plan
	if !r.receipts.Remembers() || r.receipts.To() < max(r.head.Number, plan.Head) || plan.Settled == 0 || slices.ContainsFunc(plan.Pending, unread) {
		return inbox.ErrCatchingUp
	}
	return nil
}
