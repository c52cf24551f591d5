package catchup

import (
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// The pool has only a few of the witnesses, and those may all have pruned what another keeps. So if a statement
// that is read back has not begun to come after askAllAfter, every witness is asked for it, in askAllSteps
// of lookEvery each, which is 1.6 s. Those that have it join the pool. After as long a pause, it begins again.
const (
	askAllAfter = time.Second
	askAllSteps = 32
)

// An askAll is the search for witnesses that have one statement.
type askAll struct {
	number uint64      // of the statement; 0 if there is no search
	root   cosign.Hash // of the log up to it
	id     uint32      // random; an answer repeats it
	asked  int         // the witnesses before this index, in this pass
	at     time.Time   // no more are asked before this
}

// seek goes on with the canvass for a statement, and returns when to call it again.
func (c *Catchup) seek(now time.Time, number uint64, root cosign.Hash) time.Time {
	v := &c.askAll
	if v.number != number {
		*v = askAll{number: number, root: root, at: now.Add(askAllAfter)}
	}
	if now.Before(v.at) {
		return v.at
	}
	if v.id == 0 {
		v.id = c.env.Rand.Uint32() | 1
	}
	head := c.ledger.Head()
	all := len(head.Roster.Witnesses)
	var peers []core.Peer
	for ; v.asked < all && len(peers) <= all/askAllSteps; v.asked++ {
		peers = append(peers, core.Witness(head.Roster, v.asked))
	}
	c.env.Net.Send(&wire.AskEntries{Call: wire.Call{ID: v.id, Head: head.Number}, First: number, Count: 1, Old: true}, peers...)
	v.at = now.Add(lookEvery)
	if v.asked >= all {
		v.asked, v.at = 0, now.Add(askAllAfter)
	}
	return v.at
}

// onAskedAll takes a witness that shows the statement into the pool, and the statement if it is still wanted.
func (c *Catchup) onAskedAll(from core.Peer, m *wire.Entries) {
	v := &c.askAll
	answer := readBack{first: v.number, last: v.number}
	if v.id == 0 || m.ID != v.id || answer.take(m, v.root) != nil {
		return
	}
	if s := c.peerPool.add(from, heardTrip); s != nil {
		s.head = m.Head
	}
	if b := c.readBack; b != nil && b.entries == nil && b.last == v.number {
		b.first = answer.first
		b.entries = answer.entries
		b.done = true
	}
}
