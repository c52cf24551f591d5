package authority

import (
	"errors"
	"fmt"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/gate"
	"halden.example/halden/internal/protocol/authority/inbox"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/authority/receipts"
	"halden.example/halden/internal/protocol/wire"
)

// A client that is told of a refusal may have other copies of its request on the way, to any replica. None of them may pass, so:
//
//   - A refusal binds every copy that was sent up to a minute after it, however late that comes. One
//     that does not say when it was sent may be ten minutes old.
//   - It is told for a shorter time than that. Afterwards the gate may refuse a bound copy anew, but not take it.
//   - It is told only once a later statement is published, and a threshold of witnesses keep it among the orders.
//   - The orders cannot list every one. The rest are in refusal files, which only the replicas keep. A leader
//     that lacks one judges no copy which was sent before its own first statement.
//   - So that none is forgotten for one token's sake, a named token gets no more than it leaves room for. Beyond that
//     its bad changes get no final answer.
//
// All those times are counted in statements.
const (
	toldFor  = 40 * time.Second
	bindsFor = time.Minute
	// lateBy allows for an answer that is on its way.
	lateBy = 6 * time.Second

	// A leader remembers keptRefusals, and the orders list listedRefusals. Every witness fetches each that they list, and
	// orders wait behind that. So one write adds only so many that listedCopies go out: 65 for 2,000 witnesses.
	keptRefusals, listedRefusals, listedCopies = 1 << 16, 4096, 128 << 10
	// Of those that it remembers, mainRefusals are kept for the main token, and for each other's first.
	mainRefusals = keptRefusals / 4
	// The refusal files have room for about as many as a leader remembers.
	maxRefusalFiles, refusalFileBytes = 256, 24 * keptRefusals
)

// refusals is a leader's memory of them.
type refusals struct {
	byAttempt map[wire.Attempt]*refusal // the newest of each
	all       []*refusal                // oldest first
	unwritten []*refusal                // those that the orders do not cover yet, likewise
	byToken   map[string]int            // how many of all this leader has made for each
	horizon   uint64                    // a copy that was sent before this statement may be bound by one that is forgotten
}

type refusal struct {
	orders.Refusal
	token     string    // "" if an earlier leader made it
	reason    error     // nil if an earlier leader made it
	toldUntil uint64    // it is told until this statement is published
	toldAt    uint64    // the head when it last was, or 0
	final     uint64    // and not before this one is
	version   uint64    // of the first orders that cover it, or 0
	madeAt    time.Time // zero if an earlier leader made it
	passedAt  time.Time // when the gate last found nothing wrong with a copy
}

// isFresh reports whether e may be told, or soon will.
func (e *refusal) isFresh(head uint64) bool { return e.reason != nil && head < e.toldUntil }

// inherit takes the refusals of earlier leaders, who told none after the last statement that they drafted.
func (m *refusals) inherit(o *orders.Orders, file func(cosign.Digest) []byte, drafted uint64) {
	var all []orders.Refusal
	unknown := o.Unlisted
	for _, a := range o.RefusalFiles {
		if refusalFile, err := orders.Parse(file(a.File)); err == nil {
			all = append(all, refusalFile.Refusals...)
		} else {
			unknown = max(unknown, a.Until)
		}
	}
	m.byAttempt = map[wire.Attempt]*refusal{}
	m.byToken = map[string]int{}
	m.horizon = min(unknown, drafted+1)
	for _, listed := range append(all, o.Refusals...) {
		m.add(&refusal{Refusal: listed, toldAt: drafted})
	}
}

func (m *refusals) add(e *refusal) {
	if old := m.byAttempt[e.Attempt]; old != nil {
		e.Until, e.toldAt = max(e.Until, old.Until), max(e.toldAt, old.toldAt)
	}
	m.byAttempt[e.Attempt], m.all = e, append(m.all, e)
	m.byToken[e.token]++
}

// binding returns the refusal that binds c, or nil.
func (m *refusals) binding(c *intake.Change) *refusal {
	if e := m.byAttempt[c.Attempt]; e != nil && c.AsOf < e.Until {
		return e
	}
	if c.RaisesSerial {
		return m.binding(&intake.Change{Change: wire.Change{Attempt: intake.Raising(c.Attempt), AsOf: c.AsOf}})
	}
	return nil
}

func (r gateView) Refuse(c *intake.Change, reason error) {
	g, head := r.leading, r.head.Number
	m := &g.admission.refusals
	attempt := c.Attempt
	if e := m.binding(c); c.RaisesSerial && errors.Is(reason, gate.ErrSerial) && (e == nil || e.Attempt != attempt) {
		attempt = intake.Raising(attempt) // its sender may go on with ?serial=keep
	}
	if reason == gate.ErrStaleBase {
		reason = ErrStaleBase
	} else if reason != inbox.ErrKeyUsed {
		reason = fmt.Errorf("%w: %s", ErrInvalid, reason)
	}
	if errors.Is(reason, ErrInvalid) && reason != ErrStaleBase {
		r.noteJudged(c)
	}
	r.forgetRefusals()
	r.inbox.CountChange(r.now) // it has cost the gate as much as one that was taken
	if c.Token != "" && m.byToken[c.Token] >= max(keptRefusals-mainRefusals-len(m.all), 1) {
		c.Tell(fmt.Errorf("%w: the token has had too many changes refused in the last twelve minutes, so this is not final: %v", ErrUnavailable, reason))
		return
	}
	e := &refusal{Refusal: orders.Refusal{Attempt: attempt, Until: head + r.statementsIn(bindsFor)}, token: c.Token, reason: reason, madeAt: r.now, final: max(r.top().Number+1, g.verdictsAfter)}
	e.toldUntil = head + max(uint64(toldFor/r.config.Interval), 4)
	if late := e.final - min(e.final, head+2); late > 0 {
		e.toldUntil, e.Until = e.toldUntil+late, e.Until+late
	}
	m.add(e)
	if reason == ErrStaleBase {
		r.noteOvertaken(c, e.final)
	}
	m.unwritten = append(m.unwritten, e)
}

// refuseRival refuses a change whose key is another's.
func (r *Replica) refuseRival(c *intake.Change, by asker, echo time.Duration) {
	c.Tell = func(err error) { r.tell(by, echo, err) }
	if r.judgesAnew(c, by, echo) {
		gateView{r}.Refuse(c, inbox.ErrKeyUsed)
	}
}

// forgetRefusals lets go of those that are too old or too many. One that is forgotten is no longer told.
func (r *Replica) forgetRefusals() {
	m := &r.leading.admission.refusals
	isOld := func(e *refusal) bool { // in an outage no statement counts the time, and no refusal is told
		return e.Until < r.receipts.Expired() || e.toldAt == 0 && e.reason != nil && r.now.Sub(e.madeAt) > receipts.KeptFor+bindsFor
	}
	for ; len(m.all) > 0 && (len(m.all) >= keptRefusals || isOld(m.all[0])); m.all = m.all[1:] {
		e := m.all[0]
		m.byToken[e.token]--
		e.toldUntil = 0
		if m.byAttempt[e.Attempt] != e {
			continue
		}
		delete(m.byAttempt, e.Attempt)
		if e.toldAt != 0 {
			m.horizon = max(m.horizon, min(e.Until, e.toldAt+r.statementsIn(lateBy)))
		}
	}
	m.unwritten = m.unwritten[max(0, len(m.unwritten)-keptRefusals):]
}

// judgesAnew reports whether c should go to the gate. Otherwise its sender is told of the refusal that binds it, now or later.
func (r *Replica) judgesAnew(c *intake.Change, by asker, echo time.Duration) bool {
	switch e := r.leading.admission.binding(c); {
	case e == nil:
	case e.isFresh(r.head.Number):
		r.owe(by, echo, owedVerdict{outcome: e.reason, refusal: e})
		return false
	case r.now.Sub(e.passedAt) < time.Second:
		r.tell(by, echo, fmt.Errorf("%w: the change was refused a moment ago, and is judged anew a minute after that, or at once under a new key; without Halden-Sent it takes eleven minutes", ErrUnavailable))
		return false
	}
	return true
}

// listRefusals adds to the orders the refusals that are final, and drops old ones.
func (r *Replica) listRefusals() {
	g := r.leading
	m, ripe := &g.admission.refusals, 0
	for ripe < len(m.unwritten) && m.unwritten[ripe].final <= r.safeHead() {
		ripe++
	}
	if ripe == 0 {
		return
	}
	o, refusalFile := g.orderBook.Current.Clone(), new(orders.Orders)
	for i, e := range m.unwritten[:ripe] {
		e.version = g.orderBook.Version + 1
		if i*len(r.head.Roster.Witnesses) < listedCopies {
			o.Refusals = append(o.Refusals, e.Refusal)
		} else {
			refusalFile.Refusals = append(refusalFile.Refusals, e.Refusal)
		}
	}
	for ; len(o.Refusals) > 0 && o.Refusals[0].Until < r.receipts.Expired(); o.Refusals = o.Refusals[1:] {
		o.Unlisted = max(o.Unlisted, o.Refusals[0].Until)
	}
	if over := len(o.Refusals) - listedRefusals*3/4; len(o.Refusals) > listedRefusals {
		refusalFile.Refusals, o.Refusals = append(refusalFile.Refusals, o.Refusals[:over]...), o.Refusals[over:]
	}
	r.addRefusalFile(o, refusalFile)
	m.unwritten = m.unwritten[ripe:]
	r.leading.orderBook.Revise(o, false)
}

// addRefusalFile adds one to o, unless it is empty, and drops those that are too old or too many.
func (r *Replica) addRefusalFile(o, refusalFile *orders.Orders) {
	if len(refusalFile.Refusals) > 0 {
		data := refusalFile.Bytes()
		a := orders.RefusalFile{File: cosign.DigestOf(data)}
		for _, e := range refusalFile.Refusals {
			a.Until = max(a.Until, e.Until)
		}
		r.blobs.Put(a.File, data)
		o.RefusalFiles = append(o.RefusalFiles, a)
	}
	size := 0
	for _, a := range o.RefusalFiles {
		size += a.File.Size
	}
	for ; len(o.RefusalFiles) > 0 && (len(o.RefusalFiles) > maxRefusalFiles || size > refusalFileBytes || o.RefusalFiles[0].Until < r.receipts.Expired()); o.RefusalFiles = o.RefusalFiles[1:] {
		o.Unlisted, size = max(o.Unlisted, o.RefusalFiles[0].Until), size-o.RefusalFiles[0].File.Size
	}
}
