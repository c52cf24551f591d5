package catchup

import (
	"errors"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

// mendAgain is the pause after a pass in which some gap was found. Nobody may have what it lacks.
const mendAgain = time.Minute

// A mender fetches the handovers, and the proofs between them, that the ledger lacks below its
// floor, where no hole is filled. It looks at one generation after another: at the start, whenever
// the floor has risen, and again until a pass finds no gap.
type mender struct {
	floor      uint64    // of the ledger when the last pass began
	generation uint64    // the one to look at next; 0 between passes
	found      bool      // the last pass has found a gap
	at         time.Time // nothing is looked at before this
	repair     *repair   // the one under way, or nil
}

// A repair is the fetching of what one gap lacks.
type repair struct {
	task
	ledger.Gap
	handover *entries // verified, and waiting for its payload
}

func (c *Catchup) wakeMender(now time.Time) time.Time {
	m := &c.mender
	if m.repair == nil {
		floor := c.ledger.Floor()
		switch {
		case m.generation == 0 && !m.found && (floor == 1 || floor == m.floor):
			return core.Never
		case now.Before(m.at):
			return m.at
		case m.generation == 0:
			*m = mender{floor: floor, generation: 1}
		}
		if gap, ok := c.ledger.Gap(m.generation); ok {
			m.repair, m.found = &repair{Gap: gap}, true
		}
	}
	if r := m.repair; r != nil {
		if next, over := c.wakeRepair(now, r); !over {
			return next
		}
		r.done, m.repair = true, nil
	}
	m.generation, m.at = m.generation+1, now.Add(lookEvery)
	if m.generation > c.ledger.Head().Roster.Generation {
		m.generation = 0
		if m.found {
			m.at = now.Add(mendAgain)
		}
	}
	return m.at
}

func (c *Catchup) wakeRepair(now time.Time, r *repair) (next time.Time, over bool) {
	if e := r.handover; e != nil {
		if !c.complete(now, e) {
			return now.Add(recruitEvery), now.Sub(r.since) > fillLasts
		}
		if err := c.ledger.KeepHandover(e.before, e.list[0], e.certificate); err != nil {
			c.refused(now, err)
		}
		return core.Never, true
	}
	if r.spent(now) {
		return core.Never, true
	}
	return c.ask(now, &r.task, question{
		number: r.To, replicas: true,
		message: &wire.AskAnchor{Generation: r.Roster.Generation, From: r.From.Number},
		take:    taking(func(_ *source, m *wire.Anchor) error { return c.takeRepair(r, m) }),
	}), false
}

func (c *Catchup) takeRepair(r *repair, m *wire.Anchor) error {
	e, err := chain(m.Before, []wire.Entry{{Statement: m.Statement}})
	if err != nil {
		return err
	}
	n := e.checkpoint.Number
	if n < r.To {
		return errUseless
	}
	if root, err := c.ledger.RootAt(n); err == nil && root != e.checkpoint.Root ||
		r.From.Number > 0 && tlog.CheckTree(m.Proof, int64(n), e.checkpoint.Root, int64(r.From.Number), r.From.Root) != nil {
		return errors.New("a statement of another log")
	}
	if err := c.certify(e, r.Roster, m.Certificate); err != nil {
		return err
	}
	if err := c.ledger.AddProof(n, r.From, m.Proof); err != nil {
		c.refused(c.env.Clock.Now(), err)
	} else if e.last.Handover != nil && n < c.ledger.Floor() {
		r.handover = e
	}
	return nil
}
