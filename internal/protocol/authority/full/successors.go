package full

import (
	"maps"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
)

// A handover at which over half of the witnesses leave may leave no honest keeper of some full
// certificate. So it waits until the leader has deposited the last hour's with the next roster.

const (
	// givenPerTurn, for each statement a second, makes it three minutes for an hour's, where [oldPerTick] allows.
	givenPerTurn = 2
	// maxUnconfirmed is half of the answers that a witness may owe.
	maxUnconfirmed = 32
)

// A giving is a replica's state for that. A leader begins it, and goes on when it no longer
// leads, or short terms would hold the handover up for good.
type giving struct {
	panel       *panel          // of the next roster
	sent        map[uint64]bool // the numbers that have been, of the last hour
	unconfirmed []*coming       // those of them that too few have said they have
	least       uint64          // the head when it began
	repeatAt    time.Time       // none is repeated before this
}

// mostLeave reports whether next lacks over half of the witnesses of present. One that is to have
// another key, and may have lost the old one, may share only its name with the one that had the deposits.
func (k *Keeper) mostLeave(present, next *cosign.Roster) bool {
	leave := 0
	for i := range present.Witnesses {
		w := &present.Witnesses[i]
		if j, stays := next.Index(w.Name); !stays || !w.TransportKey.Equal(next.Witnesses[j].TransportKey) && k.Keyless != nil && k.Keyless(core.Peer(w.Name), next.Witnesses[j].TransportKey) {
			leave++
		}
	}
	return 2*leave > len(present.Witnesses)
}

// keepersLeave reports whether next lacks most of the roster in office, or of an earlier one that has signed in the last hour.
func (k *Keeper) keepersLeave(next *cosign.Roster) bool {
	var last cosign.Hash
	for _, h := range k.since(0) {
		if h.roster == last {
			continue
		}
		if roster, err := k.ledger.RosterAt(h.number); err == nil && k.mostLeave(roster, next) {
			return true
		}
		last = h.roster
	}
	return k.mostLeave(k.ledger.Head().Roster, next)
}

// hasGiven reports whether the next roster has confirmed each of the last hour's, up to a number, that can still be had.
func (k *Keeper) hasGiven(number uint64) bool {
	for n := number; n >= k.oldest.Load(); n-- {
		if k.giving.sent[n] || k.vain[n] {
			continue
		}
		if _, err := k.ledger.RosterAt(n); err == nil {
			return false
		}
	}
	return !slices.ContainsFunc(k.giving.unconfirmed, func(c *coming) bool { return c.number <= number })
}

// SafeWith reports whether the full certificates would be safe with the witnesses of next alone: all
// from before the approval, and all since but those of the last 4 s.
func (k *Keeper) SafeWith(next *cosign.Roster) bool {
	g, head := k.giving, k.ledger.Head().Number
	return g != nil && g.panel.roster.ID() == next.ID() && k.hasGiven(max(g.least, head-min(head, k.lag))) || !k.keepersLeave(next)
}

// GiveTo makes that so. It should be called about ten times a second: with the roster that
// is approved, or nil.
func (k *Keeper) GiveTo(now time.Time, next *cosign.Roster) {
	if next == nil || !k.keepersLeave(next) {
		k.giving = nil
		return
	}
	if k.giving == nil || k.giving.panel.roster.ID() != next.ID() {
		if k.giving = nil; !k.hasWrit() {
			return
		}
		k.giving = &giving{panel: newPanel(next, k.env.Rand), sent: map[uint64]bool{}, least: k.head}
		k.env.Log.Info("most witnesses are to leave, so the handover waits until the next have the last hour's full certificates")
	}
	g := k.giving
	g.unconfirmed = slices.DeleteFunc(g.unconfirmed, g.panel.keeps)
	give := func(c *coming) { k.out.send(c.deposit, g.panel.ask(c, now), pacer.Batch) }
	if !now.Before(g.repeatAt) {
		due := slices.DeleteFunc(slices.Clone(g.unconfirmed), func(c *coming) bool { return now.Before(c.askAgain) })
		for _, c := range due[:min(len(due), repeatedAtOnce)] {
			if k.out.hasRoom(pacer.Batch) {
				g.repeatAt = now.Add(repeatAfter)
				give(c)
			}
		}
	}
	maps.DeleteFunc(g.sent, func(n uint64, _ bool) bool { return n < k.oldest.Load() })
	rest := slices.DeleteFunc(slices.Clone(k.since(k.oldest.Load())), func(h *held) bool { return g.sent[h.number] })
	for _, h := range rest[:min(len(rest), givenPerTurn*max(1, int(time.Second/k.interval)), maxUnconfirmed-len(g.unconfirmed))] {
		if !k.out.hasRoom(pacer.Batch) || !k.canSeal() && !k.hasWrit() {
			return
		}
		c := &coming{held: h, deposit: k.seal(h, true)}
		g.sent[h.number], g.unconfirmed = true, append(g.unconfirmed, c)
		give(c)
	}
}
