package catchup

import (
	"errors"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
)

// maxAnchorLag is how far a snapshot may be behind the target. Peers keep only
// recent ones, so an older one is a way to waste time.
const maxAnchorLag = cosign.Window

// A jump goes from the head to a recent statement by way of anchors: each handover
// in between, and at last a peer's head. Each anchor is certified by the roster
// that the one before it installed, and proved to extend it; but see unproved.go.
type jump struct {
	task
	roster   *cosign.Roster    // that must have certified the next anchor
	verified cosign.Checkpoint // the head, or the last anchor; the next must extend it
	landing  bool              // the snapshot is wanted, and not just news of the target

	anchor   *entries  // the last one, while its roster or its snapshot is on the way
	transfer *transfer // of its snapshot
}

func (c *Catchup) wakeJump(now time.Time, landing bool) time.Time {
	if c.jump == nil {
		head := c.ledger.Head()
		c.jump = &jump{roster: head.Roster, verified: head.Checkpoint}
	}
	j := c.jump
	j.landing = landing
	switch {
	case j.transfer != nil:
		return c.wakeTransfer(now, j.transfer)
	case j.anchor != nil:
		return now.Add(recruitEvery)
	case now.Before(j.askAt):
		return j.askAt
	}
	if landing {
		c.peerPool.ready(now, c.target, manySources, false) // so that they are there for the parts
	}
	from := c.provable(j)
	q := question{
		number:  j.verified.Number + 1,
		message: &wire.AskAnchor{Generation: j.roster.Generation, From: from.Number},
		take: func(s *source, answer message) error {
			switch m := answer.(type) {
			case *wire.Anchor:
				return c.takeAnchor(j, from, s, m)
			case *wire.Unavailable:
				c.refusals.note(c.env.Clock.Now(), from.Number, m)
			}
			return errUseless
		},
	}
	if j.tries == 0 && c.onWorstPath() { // a question or its answer may well be lost, so all replicas are asked
		for _, s := range c.peerPool.ready(now, q.number, manySources, true) {
			if s.peer.IsReplica() {
				c.send(now, s, &j.task, q)
			}
		}
	}
	return c.pursue(now, &j.task, q)
}

func (c *Catchup) takeAnchor(j *jump, from cosign.Checkpoint, s *source, m *wire.Anchor) error {
	e, err := chain(m.Before, []wire.Entry{{Statement: m.Statement}})
	if err != nil {
		return err
	}
	n := e.checkpoint.Number
	recent := m.Parts > 0 && n+maxAnchorLag >= c.target
	if c.jump != j || n <= j.verified.Number || !recent && e.last.Handover == nil {
		return errUseless
	}
	if from.Number > 0 && tlog.CheckTree(m.Proof, int64(n), e.checkpoint.Root, int64(from.Number), from.Root) != nil {
		if s.peer.IsReplica() {
			clear(c.refusals) // the hashes are not gone, and the authority may have forked the log
		}
		return errors.New("its log does not extend this one")
	}
	if err := c.certify(e, j.roster, m.Certificate); err != nil {
		return err
	}
	c.target = max(c.target, n)
	if c.back && !c.tally.anchored {
		c.tally.anchored = true
		c.tally.statements++
		c.tally.bytes += e.bytes
	}
	if !j.landing && !c.isFar(n) && !c.outweighed(c.ledger.Head()) {
		c.jump = nil
		return nil
	}
	if err := c.ledger.AddProof(n, from, m.Proof); err != nil {
		c.refused(c.env.Clock.Now(), err)
		return errUseless
	}
	if recent {
		j.transfer, err = newTransfer(c.env.Clock.Now(), c.ledger, e.last, max(m.Parts/partsTogether, 1), s)
		if err != nil {
			return err
		}
	}
	if from.Number < j.verified.Number {
		c.env.Log.Warn("no node has the hashes that link two statements, so going by their certificates alone", "from", j.verified.Number, "to", n)
	}
	j.anchor = e
	c.Hint(m.Head, s.peer)
	return nil
}

// land takes the next step of a jump, once what it needs has come.
func (c *Catchup) land(now time.Time) {
	j := c.jump
	e, t := j.anchor, j.transfer
	switch {
	case e == nil:
		return
	case e.checkpoint.Number <= c.ledger.Head().Number:
		c.jump = nil
		return
	case t != nil && t.hopeless(now):
		c.giveUp(now, t)
		return
	case c.premature(e):
		return
	}
	if h := e.last.Handover; h != nil && h.Roster != j.roster.ID() {
		if !c.complete(now, e) {
			return
		}
		next, err := j.roster.OpenHandover(h, e.list[0].Payload[:e.last.Batch.Size])
		if err == nil {
			err = c.ledger.AddHandover(e.before, e.list[0], e.certificate, next)
		}
		if err != nil {
			c.refused(now, err)
			return
		}
		j.roster = next
	}
	if t == nil {
		c.jump = &jump{roster: j.roster, verified: e.checkpoint}
	} else if snap := t.assembler.Snapshot(); snap != nil {
		if err := c.ledger.Jump(e.before, e.list[0].Statement, snap, e.certificate); err != nil {
			c.refused(now, err)
			return
		}
		c.jump = nil
		c.status.Jumps++
		c.env.Log.Info("jumped to a certified snapshot; history will follow", "number", e.checkpoint.Number, "took", now.Sub(t.began))
	}
}
