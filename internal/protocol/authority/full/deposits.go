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
	// at the soonest, and then for the oldest few certificates only.
	repeatAfter    = 400 * time.Millisecond
	repeatedAtOnce = 4
)

// depositor is a leader's state for keeping full certificates with the witnesses.
type depositor struct {
	panel    *panel    // of the roster in office, as of the last use
	repeatAt time.Time // no deposit is repeated before this
	moved    uint64    // from this number up, those of earlier rosters have been given to the panel; 0 for none
}

func (k *Keeper) followRoster() {
	if r := k.ledger.Head().Roster; k.panel == nil || r.ID() != k.panel.roster.ID() {
		k.panel, k.moved, k.forgers = newPanel(r, k.env.Rand), 0, map[core.Peer]bool{}
		for _, c := range k.coming {
			c.keepers = nil
		}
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
		return core.Never
	}
	k.followRoster()
	next, repeats := core.Never, 0
	if !now.Before(k.repeatAt) {
		repeats = repeatedAtOnce
	}
	for _, c := range k.coming {
		first := c.keepers == nil
		if c.deposited || !c.proposed {
			continue
		} else if first && now.Before(c.askAgain) {
			next = core.Earliest(next, c.askAgain)
			continue
		}
		c.deposited = k.panel.keeps(c)
		if first || !c.deposited && repeats > 0 && !now.Before(c.askAgain) {
			if !k.out.hasRoom(c.priority()) {
				next = core.Earliest(next, k.out.roomAt(c.priority()))
				continue
			}
			if first {
				c.deposit = k.seal(c.held, false)
			} else {
				repeats, k.repeatAt = repeats-1, now.Add(repeatAfter)
			}
			k.out.send(c.deposit, k.panel.ask(c, now), c.priority())
		}
		if !c.deposited {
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

// moveDeposits gives the next certificate of an earlier roster to the witnesses who have joined since, the
// newest first. They make up for the keepers that have left. At ten a second, an hour's take at least six minutes.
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
		if h.roster == k.panel.roster.ID() {
			continue
		}
		if !k.out.hasRoom(pacer.Batch) || !k.hasWrit() {
			return
		}
		k.moved = h.number
		if roster, err := k.ledger.RosterAt(h.number); err == nil {
			var joined []core.Peer
			for _, w := range k.panel.roster.Witnesses {
				if _, listed := roster.Index(w.Name); !listed {
					joined = append(joined, core.Peer(w.Name))
				}
			}
			k.out.send(k.seal(h, true), joined, pacer.Batch)
		}
		return
	}
}
