package sim

import (
	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/lab/history"
)

// A custodian holds an honest authority to promise 3, knowing only the messages and the disks. A loss shows only if
// disks fail at the worst moment, so it checks what would outlast them:
//
//   - No statement is stamped unless a threshold of witnesses have been sent its draft, or lie.
//   - No certificate is served unless it is held.
//   - No orders name a head that is not held.
//   - A witness that says that it holds a certificate has it on its disk.
//   - A witness that starts has the changes of what it has signed.
type custodian struct {
	*world
	drafted map[cosign.Hash]map[*node]bool // who has been sent each statement as a draft
	stamped map[cosign.Hash]bool
	holders map[uint64]map[*node]bool // who has said that it holds each number, or a later one while it had that too
	served  uint64                    // the highest number that any replica has
	cheated bool                      // a replica has lied, so the authority's part is void
}

func newCustodian(w *world) custodian {
	return custodian{world: w, drafted: map[cosign.Hash]map[*node]bool{}, stamped: map[cosign.Hash]bool{}, holders: map[uint64]map[*node]bool{}}
}

func enrol[K comparable](sets map[K]map[*node]bool, key K, n *node) {
	if sets[key] == nil {
		sets[key] = map[*node]bool{}
	}
	sets[key][n] = true
}

func (c *custodian) delivered(to *node, m wire.Message) {
	switch m := m.(type) {
	case *wire.Lodge:
		c.noteDraft(to, m)
	case *wire.RelayDraft:
		c.noteDraft(to, &m.Lodge)
	case *wire.PassOn:
		c.noteDraft(to, &m.Lodge)
	}
}

func (c *custodian) noteDraft(to *node, m *wire.Lodge) {
	if leaf := cosign.LeafHash(m.Statement); !c.stamped[leaf] {
		enrol(c.drafted, leaf, to)
	}
}

func (c *custodian) sent(from *node, m wire.Message) {
	c.cheated = c.cheated || from.isReplica() && from.lying()
	switch m := m.(type) {
	case *wire.Proposal:
		if from.isReplica() && !c.cheated && !c.stamped[m.Stamp.Statement] {
			c.checkLodged(from, &m.Stamp)
		}
	case *wire.Escrow:
		if from.isReplica() && !c.cheated && !c.isHeld(m.Label.Head) {
			c.fail(history.Durable, "%s wrote orders that name statement %d, whose certificate is not held", from, m.Label.Head)
		}
	case *wire.Held:
		c.noteHolder(from, m.Number)
	}
}

// noteHolder tests a copy of the disk for about one statement in four.
func (c *custodian) noteHolder(n *node, number uint64) {
	enrol(c.holders, number, n)
	if n.past.unreliable {
		return
	}
	for earlier := number - min(number, cosign.Window); earlier < number; earlier++ {
		if c.isHeld(earlier) {
			continue
		}
		if _, err := n.server.Ledger().CertificateAt(earlier); err == nil {
			enrol(c.holders, earlier, n)
		}
	}
	isTested := (number*7+uint64(n.id))%uint64(4*c.scenario.Witnesses) == 0
	if isTested && !c.holds(n, number) {
		c.fail(history.Durable, "%s said that it holds certificate %d before that was safe on its disk", n, number)
	}
}

func (c *custodian) checkLodged(leader *node, s *cosign.Stamp) {
	keepers := 0
	for _, n := range c.nodes[:c.scenario.Witnesses] {
		if c.drafted[s.Statement][n] || n.past.unreliable {
			keepers++
		}
	}
	c.stamped[s.Statement] = true
	delete(c.drafted, s.Statement)
	head := leader.server.Ledger().Head()
	followsHandover := head.Number > 0 && head.Number+1 == s.Number && head.Statement.Handover != nil // every leader makes the same
	if keepers < c.scenario.Threshold && !followsHandover {
		c.fail(history.Durable, "%s stamped statement %d, whose draft at most %d witnesses have", leader, s.Number, keepers)
	}
}

// isHeld reports whether over a quarter of the witnesses have said so, or 80 of a large roster.
func (c *custodian) isHeld(number uint64) bool {
	founded := number == 0 || c.first != nil && number <= c.first.Number
	return founded || len(c.holders[number]) >= min(len(c.keys.Roster.Witnesses)/4+1, 80)
}

// look is called whenever a replica has worked.
func (c *custodian) look(n *node) {
	r := n.server.(*authority.Replica)
	newest := r.Held()
	if r.CaughtUp() {
		newest = r.Ledger().Head().Number
	}
	if newest <= c.served {
		return
	}
	if !c.cheated && !c.isHeld(newest) {
		c.fail(history.Durable, "%s served statement %d, whose certificate is not held", n, newest)
	}
	c.served = newest
}

// holds reports whether a witness that lost power now would still have that certificate.
func (c *custodian) holds(n *node, number uint64) bool {
	if c.paged || n.past.damaged {
		return true
	}
	copied := n.disk.Clone()
	copied.Crash(nil)
	l, err := ledger.Open(copied, c.keys.Roster, n.ledgerConfig())
	if err != nil {
		return false
	}
	_, err = l.CertificateAt(number)
	return err == nil
}

// starting checks the small changes of a witness's last votes, which it encloses for whoever asks.
func (c *custodian) starting(n *node) {
	const enclosed = 2 << 10
	if n.isReplica() || c.storm == nil || n.past.damaged || n.past.highest == 0 {
		return
	}
	signed := c.observer.recollect(n)
	for _, p := range signed[max(0, len(signed)-cosign.Window):] {
		s, err := cosign.ParseStatement(p.Statement)
		if err == nil && n.past.remembers[s.Number] == p.Stamp.Statement && s.Changes.Size <= enclosed && len(p.Changes) != s.Changes.Size {
			c.fail(history.Durable, "%s has signed statement %d, and has lost its changes", n, s.Number)
		}
	}
}
