package authority

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/authority/followers"
	"halden.example/halden/internal/protocol/authority/inbox"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A leader may have been deposed without knowing it. So it says that something is done or refused only after a check: see [paxos.Term.Checked].
// That an order has succeeded, or a change is refused, also takes safe orders.
const (
	// owedFor is how long a verdict is kept after its asker last sent the request.
	owedFor = 3 * time.Second
	// settleEvery bounds the looks at the verdicts, of which there may be thousands.
	settleEvery = 5 * time.Millisecond
	// recheckAfter is the age at which the last check is renewed, in time for the [lease].
	recheckAfter = 1100 * time.Millisecond
)

type verdicts struct {
	owedVerdicts []*owedVerdict // oldest first
	byAsker      map[asker]*owedVerdict
	settleAt     time.Time
}

// An asker is one request of one replica.
type asker struct {
	peer    core.Peer
	request uint64
}

// An owedVerdict is a verdict that the leader owes.
type owedVerdict struct {
	outcome  error
	version  uint64   // of the orders that must be safe, or 0
	refusal  *refusal // must be safe and fresh, or nil
	file     bool     // the witnesses must keep the proposed roster
	after    uint64   // this statement must be published
	strikes  bool     // it is a revocation or a withdrawal, which no rival may have outranked
	harmless bool     // the request changes nothing, so a repeat may be judged anew

	asker
	echo          time.Duration // of the request's last copy
	since, lastAt time.Time     // when the first and the last came
	unjudged      bool          // it has no outcome yet
	inEffect      bool          // the asker has been told so, since the last copy
	paid          bool          // likewise, of the outcome
}

// owe notes a verdict, unless the request has one already.
func (r *Replica) owe(by asker, echo time.Duration, d owedVerdict) *owedVerdict {
	v := &r.leading.verdicts
	if v.byAsker == nil {
		v.byAsker = map[asker]*owedVerdict{}
	}
	own := v.byAsker[by]
	if own == nil {
		own = &owedVerdict{asker: by, since: r.now}
		v.owedVerdicts = append(v.owedVerdicts, own)
		v.byAsker[by] = own
		own.unjudged = true
	}
	if own.unjudged || own.refusal != d.refusal {
		d.asker, d.since = by, own.since
		*own = d
	}
	own.echo = max(echo, own.echo)
	own.lastAt = r.now
	own.inEffect = false
	own.paid = false
	return own
}

// tell sends a verdict at once.
func (r *Replica) tell(to asker, echo time.Duration, outcome error) {
	m := &wire.Verdict{Request: to.request, Echo: echo, Head: r.safeHead(), Plan: r.standby.Plan.Rank, Feed: r.backlog.Position()}
	if g := r.leading; g != nil {
		m.Given = max(g.given, r.known)
	}
	if outcome != nil {
		m.Reason, m.Outcome = outcome.Error(), wire.Later
		m.Reason = m.Reason[:min(len(m.Reason), wire.MaxReason)]
	}
	for _, o := range outcomes {
		if errors.Is(outcome, o.err) {
			m.Outcome = o.Outcome
			break
		}
	}
	if to.peer == r.env.Self {
		r.onVerdict(m)
	} else {
		r.env.Net.Send(m, to.peer)
	}
}

// outcomes has the errors that a verdict can stand for. Each comes before any that it wraps.
var outcomes = []struct {
	wire.Outcome
	err error
}{
	{wire.InEffect, ErrNotSafe}, {wire.Busy, ErrBusy}, {wire.KeyTooOld, ErrKeyTooOld}, {wire.Later, ErrUnavailable},
	{wire.StaleBase, ErrStaleBase}, {wire.Invalid, ErrInvalid}, {wire.Conflict, ErrConflict},
}

// A toldError is the leader's error, at the replica that has asked.
type toldError struct {
	text string
	kind error
}

func (e toldError) Error() string { return e.text }
func (e toldError) Unwrap() error { return e.kind }

func errorOf(m *wire.Verdict) error {
	for _, o := range outcomes {
		if o.Outcome == m.Outcome && m.Reason == o.err.Error() {
			return o.err
		} else if o.Outcome == m.Outcome {
			return toldError{m.Reason, o.err}
		}
	}
	if m.Outcome != wire.Done {
		return toldError{m.Reason, ErrUnavailable}
	}
	return nil
}

func (r *Replica) tendVerdicts() {
	g := r.leading
	v := &g.verdicts
	if len(v.owedVerdicts) == 0 {
		return
	}
	if r.now.Before(v.settleAt) {
		r.due(v.settleAt)
		return
	}
	v.settleAt = r.now.Add(settleEvery + time.Duration(len(v.owedVerdicts))*2*time.Microsecond)
	checked := r.checked()
	confirmed := g.orderBook.Confirmed()
	inEffect := g.orderBook.InEffect()
	v.owedVerdicts = slices.DeleteFunc(v.owedVerdicts, func(d *owedVerdict) bool {
		over := d.paid && d.harmless || r.now.Sub(d.lastAt) > owedFor || d.refusal != nil && !d.refusal.isFresh(r.head.Number)
		if over {
			delete(v.byAsker, d.asker)
		}
		return over
	})
	var unchecked time.Time
	for _, d := range slices.Clone(v.owedVerdicts) { // an answer may bring a new request
		if d.refusal != nil {
			d.version = cmp.Or(d.refusal.version, math.MaxUint64)
		}
		switch safe := d.version <= confirmed && (!d.file || g.orderBook.Writer.FileIsKept()) && d.after <= r.safeHead(); {
		case d.paid || d.unjudged:
		case safe && checked.Before(d.since):
			unchecked = d.since
		case safe:
			d.paid = true
			if d.refusal != nil {
				d.refusal.toldAt = r.head.Number
			}
			r.tell(d.asker, d.echo, d.outcome)
		case d.refusal != nil || d.inEffect || d.version > inEffect:
		case !d.strikes || !checked.Before(d.since) || r.allFollowSince(d.since):
			d.inEffect = true
			r.tell(d.asker, d.echo, ErrNotSafe)
		case r.now.Sub(d.since) > inbox.Timeout*3/4:
			d.inEffect = true
			r.tell(d.asker, d.echo, errMayBeOutranked)
		default:
			unchecked = d.since
		}
	}
	if !unchecked.IsZero() {
		r.check(unchecked)
	}
}

// A replica that has gone on alone may have confirmed the same token or proposal again. No clock can tell
// whether that was before the order or after it, so what is confirmed wins.
var errMayBeOutranked = fmt.Errorf("%w: the order is not yet safe: most replicas obey it, but too few witnesses answer, and a replica that is out of touch may undo it. Repeat it until it succeeds", ErrUnavailable)

// allFollowSince reports whether every listed replica has admitted the leader's ballot since some time.
func (r *Replica) allFollowSince(t time.Time) bool {
	return !slices.ContainsFunc(r.others, func(p core.Peer) bool {
		c := r.leading.term.Copy(p)
		return c == nil || c.Followed.Before(t)
	})
}

// check brings about a check that is no older than some time. It asks a panel only if the replicas cannot settle that, or have not in a round trip.
func (r *Replica) check(since time.Time) {
	g := r.leading
	g.followers.Probe(since)
	if len(r.inTouch()) < len(r.others) || r.now.Sub(since) > followers.ResendAfter+2*r.quorumTrip() {
		g.term.Check(since)
	}
	r.due(r.now.Add(followers.ResendAfter))
}
