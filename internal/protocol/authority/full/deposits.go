package full

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/deposit"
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
	panel    deposit.Panel // of the roster in office, as of the last use
	redrawAt time.Time     // zero unless a deposit waits
	redraws  int           // since a deposit was last completed
	repeatAt time.Time     // no deposit is repeated before this
	moved    uint64        // from this number up, those of earlier rosters have been given to the panel; 0 for none
}

func (k *Keeper) followRoster() {
	if k.ledger.Head().Roster.ID() != k.panel.Roster {
		k.drawPanel()
		k.moved, k.forgers = 0, map[core.Peer]bool{}
	}
}

// drawPanel forgets what the last panel has said, or the liars of several could add up to enough.
func (k *Keeper) drawPanel() {
	k.panel, k.redrawAt = deposit.Draw(k.ledger.Head().Roster, k.env.Rand), time.Time{}
	for _, c := range k.coming {
		clear(c.depositaries)
	}
}

// deposit has the panel keep the certificates that this replica has closed or found. Until then it neither
// saves nor passes them on, since whatever is on a replica's disk may be served.
func (k *Keeper) deposit(now time.Time) time.Time {
	if !slices.ContainsFunc(k.coming, func(c *coming) bool { return !c.deposited }) {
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
		first := c.depositaries == nil
		if c.deposited {
			continue
		} else if first && now.Before(c.askAgain) {
			next = core.Earliest(next, c.askAgain)
			continue
		}
		missing := slices.DeleteFunc(slices.Clone(k.panel.Members), func(p core.Peer) bool { return c.depositaries[p] })
		c.deposited = len(k.panel.Members)-len(missing) >= k.panel.Needed
		if first || !c.deposited && repeats > 0 && !now.Before(c.askAgain) {
			if first {
				c.depositaries = map[core.Peer]bool{}
			} else {
				repeats, k.repeatAt = repeats-1, now.Add(repeatAfter)
			}
			c.askAgain = now.Add(repeatAfter)
			k.env.Net.Send(k.depositOf(c.held, c.signers), missing...)
		}
		if c.deposited {
			k.redrawAt, k.redraws = time.Time{}, 0
		} else {
			next = core.Earliest(next, slices.MaxFunc([]time.Time{c.askAgain, k.repeatAt}, time.Time.Compare))
		}
	}
	return next
}

func (k *Keeper) depositOf(h *held, signers int) *wire.Deposit {
	perMinute := uint64((time.Minute + k.interval - 1) / k.interval)
	return &wire.Deposit{Minute: h.number / perMinute, Grade: wire.Grade{Number: h.number, Signers: signers}, Certificate: h.bytes}
}

func (k *Keeper) onDeposited(from core.Peer, number uint64) {
	if c := k.comingAt(number); c != nil && c.depositaries != nil && slices.Contains(k.panel.Members, from) {
		c.depositaries[from] = true
	}
}

// moveDeposits gives the next certificate of an earlier roster to those of the panel who have joined since,
// the newest first. They make up for the keepers that have left. At ten a second, an hour's take six minutes.
func (k *Keeper) moveDeposits() {
	k.followRoster()
	all := k.since(0)
	if k.moved != 0 {
		all = all[:len(all)-len(k.since(k.moved))]
	}
	for _, h := range slices.Backward(all) {
		if h.roster == k.panel.Roster {
			continue
		}
		k.moved = h.number
		if roster, err := k.ledger.RosterAt(h.number); err == nil {
			joined := slices.DeleteFunc(slices.Clone(k.panel.Members), func(p core.Peer) bool {
				_, listed := roster.Index(string(p))
				return listed
			})
			k.env.Net.Send(k.depositOf(h, len(roster.Witnesses)-h.absent.Count()), joined...)
		}
		return
	}
}
