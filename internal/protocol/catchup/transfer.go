package catchup

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/fetch"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/snapshot"
)

const (
	// Parts asked of one source at a time. A source gets its next question when it
	// answers one, so the quickest do most of the work. Six fill a path's widest congestion window.
	window        = 6
	replicaWindow = 8 // between replicas

	// A transfer that has had no part for so long turns to the replicas, and then
	// gives up for a newer anchor.
	starvedAfter  = time.Second
	hopelessAfter = 4 * time.Second

	// The number of parts is the word of one peer. Those that are too large come in pieces. If they
	// turn out to be far too small, the transfer starts again with this many times fewer.
	resizeBy = 8
	tinyPart = 4 << 10 // on average, over the first sixteen
)

// A transfer is the fetching of one snapshot.
type transfer struct {
	ledger     *ledger.Ledger // that will keep the snapshot
	number     uint64         // of the statement
	root       cosign.Hash    // of its snapshot
	anchorFrom *source        // who named it
	began, fed time.Time      // when it began, and when a part last came
	starved    bool           // it has once gone starvedAfter without a part, so replicas may be asked

	assembler *snapshot.Assembler // verifies the parts, and holds those that have come
	parts     int                 // into how many the snapshot is cut
	next      int                 // the first part that has never been asked for
	rest      []*part             // left out of pieces that have come, and not asked for yet
	open      []*part             // asked for, and not here yet
	bytes     int                 // received, once unpacked

	servers, refusing map[core.Peer]bool // peers that sent a part, and that no longer have the snapshot
}

// A part is one of a snapshot's parts, or a subtree that a piece of it has left out.
type part struct {
	task
	index  int // below [transfer.parts]
	prefix snapshot.Prefix
}

func newTransfer(now time.Time, l *ledger.Ledger, s *cosign.Statement, parts int, from *source) (*transfer, error) {
	t := &transfer{
		ledger: l, number: s.Number, root: s.Snapshot, anchorFrom: from, began: now, fed: now,
		servers: map[core.Peer]bool{}, refusing: map[core.Peer]bool{},
	}
	if err := t.resize(parts); err != nil {
		return nil, err
	}
	return t, nil
}

func (t *transfer) resize(parts int) error {
	assembler, err := t.ledger.NewAssembler(t.root, parts)
	if err != nil {
		return err
	}
	for _, p := range t.open {
		p.done = true
	}
	t.assembler, t.parts, t.next, t.rest, t.open, t.bytes = assembler, parts, 0, nil, nil, 0
	return nil
}

// hopeless reports whether honest peers no longer have the snapshot: no part has come for 4 s
// or, after the first second, those who have dropped it are over twice those who serve it,
// plus four. The second rule is there because a few liars could feed it for ever, a part at a
// time.
func (t *transfer) hopeless(now time.Time) bool {
	return t.assembler.Missing() > 0 &&
		(now.Sub(t.fed) >= hopelessAfter || now.Sub(t.began) >= starvedAfter && len(t.refusing) > 4+2*len(t.servers))
}

// giveUp makes sure that the next anchor comes from a peer that has moved on.
func (c *Catchup) giveUp(now time.Time, t *transfer) {
	for _, s := range c.pool.sources {
		if t.refusing[s.peer] {
			s.strikes = 0
		} else if s == t.anchorFrom || t.servers[s.peer] {
			s.strikes, s.struckAt, s.restUntil = maxStrikes, now, now.Add(starvedAfter)
		}
	}
	c.jump = nil
}

// wakeTransfer fills every source's window.
func (c *Catchup) wakeTransfer(now time.Time, t *transfer) time.Time {
	t.open = slices.DeleteFunc(t.open, func(p *part) bool { return p.done })
	t.starved = t.starved || now.Sub(t.fed) >= starvedAfter
	for _, s := range c.pool.ready(now, t.number, min(1+t.parts/4, manySources), t.starved) {
		limit := window
		if s.peer.IsReplica() && c.env.Self.IsReplica() {
			limit = replicaWindow
		}
		for s.owed < limit {
			p := c.nextPart(now, t, s)
			if p == nil {
				break
			}
			c.send(now, s, &p.task, question{
				number: t.number,
				message: &wire.AskPart{
					Number: t.number, Index: p.index, Parts: t.parts, Accept: fetch.Accepted(c.env.Self),
					Piece: true, Bits: p.prefix.Bits, Path: p.prefix.Path,
				},
				take: func(s *source, m message) error { return t.take(c.env, p, s, m) },
			})
		}
	}
	return now.Add(lookEvery)
}

// nextPart returns a part that nobody was asked for, or else one that is overdue. The rest of
// the latest piece goes first, since a piece stays in memory until its rest has come.
func (c *Catchup) nextPart(now time.Time, t *transfer, s *source) *part {
	if len(t.rest) == 0 && t.next < t.parts {
		prefix, _ := snapshot.PrefixOf(t.next, t.parts)
		t.rest, t.next = append(t.rest, &part{index: t.next, prefix: prefix}), t.next+1
	}
	if last := len(t.rest) - 1; last >= 0 {
		t.open, t.rest = append(t.open, t.rest[last]), t.rest[:last]
		return t.open[len(t.open)-1]
	}
	for _, p := range t.open {
		if !now.Before(p.askAt) && !c.owes(s, &p.task) {
			p.giveUpWaiting(now)
			return p
		}
	}
	return nil
}

func (t *transfer) take(env core.Env, p *part, s *source, m message) error {
	answer, ok := m.(*wire.Part)
	switch {
	case !ok:
		if u, ok := m.(*wire.Unavailable); ok && !u.Busy && u.Head > t.number {
			t.refusing[s.peer] = true
		}
		return errUseless
	case len(answer.Data) == 0:
		return errUseless
	}
	data := fetch.Unpack(env.Work, answer.Data, answer.Packed, wire.MaxPart)
	env.Work.Charge(core.Loading, len(data))
	rest, err := t.assembler.AddPiece(p.prefix, data)
	if err != nil {
		return err
	}
	for _, prefix := range rest {
		t.rest = append(t.rest, &part{index: p.index, prefix: prefix})
	}
	t.fed, t.bytes, t.servers[s.peer] = env.Clock.Now(), t.bytes+len(data), true
	if have := t.parts - t.assembler.Missing(); have == 16 && t.bytes < have*tinyPart && t.parts > 4*resizeBy {
		t.resize(t.parts / resizeBy)
	}
	return nil
}
