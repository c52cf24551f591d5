package tree

import (
	"maps"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// Nothing else paces proposals. A link of 100 Mbit/s takes this many bytes a
	// second, and an ordinary proposal fits in one slice for a whole group.
	relayRate  = 10 << 20
	sliceBytes = 256 << 10

	roundLasts = 5 * time.Second
	dutyLapses = 30 * time.Second
	maxRounds  = 3 * cosign.Window
)

// A duty is a witness's work as the relay of one group, for one replica.
type duty struct {
	env     core.Env
	roster  *cosign.Roster
	leader  core.Peer
	members []core.Peer    // without the relay itself
	doubts  map[int]*doubt // for every member, by roster index
	used    time.Time

	errands []*errand           // oldest first
	early   map[int]*wire.Piece // that came before their proposal: one for each member
	outbox  []parcel
	postAt  time.Time
}

// A parcel is a proposal or a preview, and the members that have yet to be sent it.
type parcel struct {
	message wire.Message
	size    int
	to      []core.Peer
}

// An errand is a relay's part in one round.
type errand struct {
	adder
	round     wire.Round
	began     time.Time
	expected  int       // how many signed the errand before
	rush      time.Time // from when a piece may end the round, or zero: see [errand.mayWait]
	published bool      // its reports only show who is alive

	heard    map[int]bool
	sum      *part   // what has been reported, verified as a whole
	fresh    []*part // what has come since
	doubted  []*part // likewise, from members that have lied
	reportAt time.Time
}

func newDuty(env core.Env, roster *cosign.Roster, leader core.Peer) *duty {
	return &duty{env: env, roster: roster, leader: leader, early: map[int]*wire.Piece{}}
}

func (d *duty) assign(members []wire.Contact) {
	old := d.doubts
	d.members, d.doubts, d.used = nil, map[int]*doubt{}, d.env.Clock.Now()
	for _, c := range members {
		i, ok := d.roster.Index(c.Name)
		if !ok {
			continue
		}
		if d.doubts[i] = old[i]; old[i] == nil {
			d.doubts[i] = new(doubt)
		}
		if p := core.Peer(c.Name); p != d.env.Self {
			d.members = append(d.members, p)
		}
	}
	maps.DeleteFunc(d.early, func(i int, _ *wire.Piece) bool { return d.doubts[i] == nil })
}

// carry sends a proposal on before the relay has judged it itself. Every member
// does that anyway, and a relay that cannot sign can still relay.
func (d *duty) carry(p *wire.Proposal) {
	d.used = d.env.Clock.Now()
	round := wire.RoundOf(&p.Stamp)
	// An empty report at once tells the leader that this relay is alive.
	d.env.Net.Send(&wire.Report{Round: round}, d.leader)
	if d.find(round) != nil {
		return // the leader has only missed that answer
	}
	down := *p
	down.Relay, down.EndsIn = false, 0
	d.forward(&down, len(p.Statement)+len(p.Changes))

	e := &errand{
		adder:    adder{d.env.Crypto, d.roster, p.Stamp.Message()},
		round:    round,
		began:    d.used,
		heard:    make(map[int]bool, len(d.doubts)),
		reportAt: core.Never,
	}
	if p.EndsIn > 0 {
		e.rush = d.used.Add(time.Duration(p.EndsIn)*time.Millisecond - rushBefore)
	}
	// The last errand may still be under way, so the one before it counts too.
	for _, earlier := range newest(2, d.errands) {
		e.expected = max(e.expected, earlier.signed())
	}
	d.errands = append(d.errands, e)
	for len(d.errands) > maxRounds || d.used.Sub(d.errands[0].began) > roundLasts {
		d.errands = slices.Delete(d.errands, 0, 1)
	}
	for _, i := range slices.Sorted(maps.Keys(d.early)) {
		if piece := d.early[i]; piece.Round == round {
			delete(d.early, i)
			d.gather(piece, i)
		}
	}
}

// notePublished marks the errands that no round waits for any more.
func (d *duty) notePublished(head uint64) {
	for _, e := range d.errands {
		e.published = e.round.Number <= head
	}
}

// forward sends m to the members, as fast as the link allows.
func (d *duty) forward(m wire.Message, size int) {
	d.outbox = newest(maxRounds, append(d.outbox, parcel{m, size + 1, d.members}))
	d.post(d.env.Clock.Now())
}

// post sends the next slice of the outbox.
func (d *duty) post(now time.Time) {
	if now.Before(d.postAt) {
		return
	}
	sent := 0
	for len(d.outbox) > 0 && sent < sliceBytes {
		p := &d.outbox[0]
		n := min(len(p.to), 1+(sliceBytes-sent)/p.size)
		d.env.Net.Send(p.message, p.to[:n]...)
		if sent, p.to = sent+n*p.size, p.to[n:]; len(p.to) == 0 {
			d.outbox = slices.Delete(d.outbox, 0, 1)
		}
	}
	d.postAt = now.Add(time.Duration(sent) * time.Second / relayRate)
}

func (d *duty) find(round wire.Round) *errand {
	for _, e := range slices.Backward(d.errands) {
		if e.round == round {
			return e
		}
	}
	return nil
}

func (e *errand) signed() int {
	if e.sum == nil {
		return len(e.fresh)
	}
	return len(e.sum.signers) + len(e.fresh)
}

// gather takes a member's first piece of a round.
func (d *duty) gather(piece *wire.Piece, from int) {
	e, doubt := d.find(piece.Round), d.doubts[from]
	if e == nil && doubt != nil {
		d.early[from] = piece // the group's other relay asked for it: see [Member.give]
	}
	if e == nil || doubt == nil || e.heard[from] {
		return
	}
	e.heard[from] = true
	switch p := newPiece(from, piece.Signature); {
	case *doubt == 0:
		e.fresh = append(e.fresh, p)
	case doubt.hasTurn(e.round.Number, from):
		e.doubted = append(e.doubted, p)
	default:
		return
	}
	now := d.env.Clock.Now()
	wait, enough := e.mayWait(now)
	if *doubt == 0 && e.signed() == enough || len(e.heard) == len(d.doubts) {
		wait = 0
	}
	e.reportAt = core.Earliest(e.reportAt, now.Add(wait))
}

func (d *duty) wake(now time.Time) time.Time {
	next := core.Never
	if d.post(now); len(d.outbox) > 0 {
		next = d.postAt
	}
	for _, e := range d.errands {
		if !now.Before(e.reportAt) {
			d.report(e)
		}
		next = core.Earliest(next, e.reportAt)
	}
	return next
}

// report sends up a verified sum. The pieces of known liars are likely to spoil
// one, so they wait for a moment when there is nothing else to report.
func (d *duty) report(e *errand) {
	e.reportAt = core.Never
	parts := e.fresh
	if len(parts) == 0 {
		parts, e.doubted = e.doubted, nil
	} else if len(e.doubted) > 0 {
		e.reportAt = d.env.Clock.Now().Add(usualWait)
	}
	e.fresh = nil
	if e.extend(parts) {
		d.learn(parts)
	} else if !e.extend(d.sift(e, parts)) {
		return
	}
	d.env.Net.Send(&wire.Report{Round: e.round, Signers: e.sum.signers, Signature: e.sum.signature}, d.leader)
}

// extend adds parts to the errand's sum, if there are any and the result verifies.
func (e *errand) extend(parts []*part) bool {
	if len(parts) == 0 {
		return false
	}
	if e.sum != nil {
		parts = append(slices.Clip(parts), e.sum)
	}
	sum, ok := e.adder.sum(parts)
	if ok {
		e.sum = &part{signers: slices.Collect(sum.Signers.All()), signature: sum.Signature}
	}
	return ok
}

// sift checks pieces one by one, remembers who lied, and returns the rest.
func (d *duty) sift(e *errand, pieces []*part) []*part {
	e.check(pieces)
	d.learn(pieces)
	return slices.DeleteFunc(pieces, func(p *part) bool { return p.verdict == wrong })
}

func (d *duty) learn(pieces []*part) {
	for _, p := range pieces {
		if doubt := d.doubts[p.from]; doubt != nil {
			doubt.learn(p.verdict)
		}
	}
}
