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
	// A peer names parts of 8 to 16 KB. So many are asked for as one, since each part carries a proof, and is packed alone.
	partsTogether = 4
	// A source gets its next question when it answers one, so the quickest do most of the work. In all, as many
	// parts are asked for as have come in inFlight, so a thin link is not overfilled. Each source may owe leastOwed.
	inFlight  = 700 * time.Millisecond
	leastOwed = 2

	// A transfer that has had no part for so long turns to the replicas, and then
	// gives up for a newer anchor.
	starvedAfter  = time.Second
	hopelessAfter = 4 * time.Second

	// The number of parts is the word of one peer. Those that are too large come in fragments. If they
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
	unsharded  bool           // it has once gone twice as long, and shards may be what does not get through

	assembler *snapshot.Assembler // verifies the parts, and holds those that have come
	parts     int                 // into how many the snapshot is cut
	next      int                 // the first part that has never been asked for
	rest      []*part             // left out of fragments that have come, and not asked for yet
	open      []*part             // asked for, and not here yet
	answers   int                 // received
	bytes     int                 // received, once unpacked

	servers, refusing map[core.Peer]bool // peers that sent a part, and that no longer have the snapshot
}

// A part is one of a snapshot's parts, or a subtree that a fragment of it has left out.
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
	t.assembler = assembler
	t.parts = parts
	t.next = 0
	t.rest = nil
	t.open = nil
	t.bytes = 0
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
	for _, s := range c.peerPool.sources {
		if t.refusing[s.peer] {
			s.strikes = 0
		} else if s == t.anchorFrom || t.servers[s.peer] {
			s.strikes = maxStrikes
			s.lastStrikeAt = now
			s.restUntil = now.Add(starvedAfter)
		}
	}
	c.jump = nil
}

// window returns how many parts one source may owe.
func (t *transfer) window(now time.Time) int {
	all := int(time.Duration(t.answers) * inFlight / max(now.Sub(t.began), inFlight))
	return min(max(all/max(len(t.servers), 1), leastOwed), maxWaiting)
}

// partsOwed counts the questions for parts that s has not answered. Other questions may never be, and must not keep those out.
func (c *Catchup) partsOwed(s *source) (owed int) {
	for _, k := range c.calls {
		if _, isPart := k.message.(*wire.AskPart); isPart && k.source == s {
			owed++
		}
	}
	return owed
}

// wakeTransfer fills every source's window.
func (c *Catchup) wakeTransfer(now time.Time, t *transfer) time.Time {
	t.open = slices.DeleteFunc(t.open, func(p *part) bool { return p.done })
	t.starved = t.starved || now.Sub(t.fed) >= starvedAfter
	t.unsharded = t.unsharded || now.Sub(t.fed) >= hopelessAfter/2
	inShards := c.onWorstPath() && !t.unsharded
	replicas := t.starved || inShards && t.assembler.Missing() <= maxWaiting // they are half as far away
	for _, s := range c.peerPool.ready(now, t.number, min(1+t.parts, manySources), replicas) {
		limit := t.window(now)
		if inShards || s.peer.IsReplica() && c.env.Self.IsReplica() {
			limit = maxWaiting
		}
		for range limit - c.partsOwed(s) {
			if inShards && now.Before(c.shardsAt) {
				return c.shardsAt
			}
			p := c.nextPart(now, t, s)
			if p == nil && inShards {
				p = c.leastAsked(t, s)
			}
			if p == nil {
				break
			}
			if inShards {
				c.expectShards(now, snapshot.PieceSize/2)
			}
			c.send(now, s, &p.task, question{
				number: t.number,
				message: &wire.AskPart{
					Number: t.number, Index: p.index, Parts: t.parts, Accept: fetch.Accepted(c.env.Self),
					Piece: true, Bits: p.prefix.Bits, Path: p.prefix.Path, Sharded: inShards,
				},
				take: func(s *source, m message) error { return t.take(c.env, p, s, m) },
			})
		}
	}
	return now.Add(lookEvery)
}

// nextPart returns a part that nobody was asked for, or else one that is overdue. The rest of
// the latest fragment goes first, since a fragment stays in memory until its rest has come.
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

// leastAsked returns the open part that the fewest peers owe, and s does not; or nil. On the worst paths
// two questions in five come to nothing, and there is no time to wait and see which.
func (c *Catchup) leastAsked(t *transfer, s *source) (least *part) {
	for _, p := range t.open {
		if (least == nil || p.tries < least.tries) && !c.owes(s, &p.task) {
			least = p
		}
	}
	return least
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
	t.fed, t.servers[s.peer] = env.Clock.Now(), true
	t.answers++
	t.bytes += len(data)
	if have := t.parts - t.assembler.Missing(); have == 16 && t.bytes < have*tinyPart && t.parts > 4*resizeBy {
		t.resize(t.parts / resizeBy)
	}
	return nil
}
