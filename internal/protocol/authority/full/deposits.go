package full

import (
	"crypto/ed25519"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// Witnesses that have not answered are asked again after the longest ordinary round trip and a sync,
	// and then for the oldest few certificates only.
	repeatAfter    = 400 * time.Millisecond
	repeatedAtOnce = 4
	// A panel that has completed no deposit in redrawAfter is replaced. The next gets twice as long,
	// up to maxDoublings times, since every panel may be as slow.
	redrawAfter, maxDoublings = 2 * time.Second, 5
)

// depositor is a leader's state for keeping full certificates with the witnesses.
type depositor struct {
	panel    panel     // of the roster in office, as of the last use
	redrawAt time.Time // zero unless a deposit waits
	redraws  int       // since a deposit was last completed
	repeatAt time.Time // no deposit is repeated before this
	moved    uint64    // from this number up, those of earlier rosters have been given to the panel; 0 for none
}

func (k *Keeper) followRoster() {
	if k.ledger.Head().Roster.ID() != k.panel.Roster {
		k.drawPanel()
		k.moved, k.forgers = 0, map[core.Peer]bool{}
	}
}

// drawPanel forgets what the last panel has said, or the liars of several could add up to enough.
func (k *Keeper) drawPanel() {
	k.panel, k.redrawAt = draw(k.ledger.Head().Roster, k.env.Rand), time.Time{}
	for _, c := range k.coming {
		clear(c.depositaries)
	}
}

// deposit has the panel keep the certificates that this replica has closed or found. Until then it neither
// saves nor passes them on, since whatever is on a replica's disk may be served.
func (k *Keeper) deposit(now time.Time) time.Time {
	waits := false
	for _, c := range k.coming {
		c.proposed = c.proposed || c.closed && k.isFresh(c.number)
		waits = waits || c.proposed && !c.deposited
	}
	if !waits || !k.hasWrit() {
		k.redrawAt = time.Time{}
		return core.Never
	}
	if k.followRoster(); !k.redrawAt.IsZero() && !now.Before(k.redrawAt) && len(k.panel.Members) < len(k.ledger.Head().Roster.Witnesses) {
		k.drawPanel()
		k.redraws++
	}
	if k.redrawAt.IsZero() {
		k.redrawAt = now.Add(redrawAfter << min(k.redraws, maxDoublings))
	}
	next, repeats := core.Never, 0
	if !now.Before(k.repeatAt) {
		repeats = repeatedAtOnce
	}
	for _, c := range k.coming {
		first := c.deposit == nil
		if c.deposited || !c.proposed {
			continue
		} else if first && now.Before(c.askAgain) {
			next = core.Earliest(next, c.askAgain)
			continue
		}
		c.deposited = len(c.depositaries) >= k.panel.Needed
		if first || !c.deposited && repeats > 0 && !now.Before(c.askAgain) {
			if !k.out.hasRoom(c.priority()) {
				next = core.Earliest(next, k.out.roomAt(c.priority()))
				continue
			}
			if first {
				c.deposit, c.depositaries = k.seal(c.held, false), map[core.Peer]bool{}
			} else {
				repeats, k.repeatAt = repeats-1, now.Add(repeatAfter)
			}
			c.askAgain = now.Add(repeatAfter)
			k.out.send(c.deposit, k.panel.lacking(c))
		}
		if c.deposited {
			k.redrawAt, k.redraws = time.Time{}, 0
		} else {
			next = core.Earliest(next, slices.MaxFunc([]time.Time{c.askAgain, k.repeatAt}, time.Time.Compare))
		}
	}
	return next
}

// priority has those that a search has found, of which there may be thousands, wait for room on the link.
func (c *coming) priority() pacer.Priority {
	if c.closed {
		return pacer.Change
	}
	return pacer.Batch
}

// seal returns the deposit of a certificate. It is only for when [Keeper.canSeal].
func (k *Keeper) seal(h *held, chosen bool) *wire.Deposit {
	perMinute := uint64((time.Minute + k.interval - 1) / k.interval)
	d := &wire.Deposit{Minute: h.number / perMinute, Grade: wire.Grade{Number: h.number}, Certificate: h.bytes, Seal: wire.Seal{Writ: k.writ, Chosen: chosen}}
	copy(d.Seal.Signature[:], ed25519.Sign(k.key, d.Seal.Signed(h.number, h.bytes)))
	return d
}

// lacking returns the members who have yet to confirm c.
func (p *panel) lacking(c *coming) []core.Peer {
	return slices.DeleteFunc(slices.Clone(p.Members), func(w core.Peer) bool { return c.depositaries[w] })
}

// hear takes a witness's word for one of some deposits.
func (p *panel) hear(from core.Peer, m *wire.Deposited, of []*coming) {
	i := slices.IndexFunc(of, func(c *coming) bool {
		return c.number == m.Number && c.deposit != nil && c.deposit.Seal.Rank() == m.Rank
	})
	if i >= 0 && slices.Contains(p.Members, from) {
		of[i].depositaries[from] = true
	}
}

// moveDeposits gives the next certificate of an earlier roster to those of the panel who have joined since,
// the newest first. They make up for the keepers that have left. At ten a second, an hour's take six minutes.
func (k *Keeper) moveDeposits() {
	if k.ballot.IsOld() {
		return
	}
	k.followRoster()
	all := k.since(0)
	if k.moved != 0 {
		all = all[:len(all)-len(k.since(k.moved))]
	}
	for _, h := range slices.Backward(all) {
		if h.roster == k.panel.Roster {
			continue
		}
		if !k.out.hasRoom(pacer.Batch) || !k.hasWrit() {
			return
		}
		k.moved = h.number
		if roster, err := k.ledger.RosterAt(h.number); err == nil {
			joined := slices.DeleteFunc(slices.Clone(k.panel.Members), func(p core.Peer) bool {
				_, listed := roster.Index(string(p))
				return listed
			})
			k.out.send(k.seal(h, true), joined)
		}
		return
	}
}
