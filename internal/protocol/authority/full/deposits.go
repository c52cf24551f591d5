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
)

// depositor is a leader's state for keeping full certificates with the witnesses.
type depositor struct {
	depositing bool          // see [Keeper.UseWitnesses]
	panel      deposit.Panel // of the roster in office, as of the last use
	repeatAt   time.Time     // no deposit is repeated before this
	moved      uint64        // from this number up, those of earlier rosters have been given to the panel; 0 for none
	former     deposit.Panel // the last that was needed of an earlier roster
}

// UseWitnesses says whether enough of the witnesses run a release that keeps deposits.
func (k *Keeper) UseWitnesses(use bool) { k.depositing = use }

func (k *Keeper) followRoster() {
	if roster := k.ledger.Head().Roster; roster.ID() != k.panel.Roster {
		k.panel, k.moved = deposit.PanelOf(roster), 0
	}
}

// deposit has the panel keep the certificates that this replica has closed. Until then it neither saves nor
// passes them on, since whatever is on a replica's disk may be served.
func (k *Keeper) deposit(now time.Time) time.Time {
	next, repeats := core.Never, 0
	if !now.Before(k.repeatAt) {
		repeats = repeatedAtOnce
	}
	for _, c := range k.coming {
		if c.deposited {
			continue
		}
		k.followRoster()
		missing := slices.DeleteFunc(slices.Clone(k.panel.Members), func(p core.Peer) bool { return c.depositaries[p] })
		if c.deposited = !k.depositing || len(k.panel.Members)-len(missing) >= k.panel.Needed; c.deposited {
			continue
		}
		if first := c.depositaries == nil; first || repeats > 0 && !now.Before(c.askAgain) {
			if first {
				c.depositaries = map[core.Peer]bool{}
			} else {
				repeats, k.repeatAt = repeats-1, now.Add(repeatAfter)
			}
			c.askAgain = now.Add(repeatAfter)
			k.env.Net.Send(k.depositOf(c.held, c.signers), missing...)
		}
		next = core.Earliest(next, slices.MaxFunc([]time.Time{c.askAgain, k.repeatAt}, time.Time.Compare))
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

// moveDeposits gives the next certificate of an earlier roster to those who have joined the panel
// since, the newest first. At ten a second, an hour's take six minutes.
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
			if k.former.Roster != h.roster {
				k.former = deposit.PanelOf(roster)
			}
			joined := slices.DeleteFunc(slices.Clone(k.panel.Members), func(p core.Peer) bool { return slices.Contains(k.former.Members, p) })
			k.env.Net.Send(k.depositOf(h, len(roster.Witnesses)-h.absent.Count()), joined...)
		}
		return
	}
}
