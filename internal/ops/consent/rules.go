// Package consent says which rosters a witness may approve without asking its operator.
//
// An approval is what keeps the authority from replacing the witnesses with puppets. So standing consent is off until
// the operator gives it, and it trusts nothing but the last roster that the operator has reviewed. Every limit is
// measured from that roster, so an authority gains nothing by taking many small steps. Where the roster in office is stricter, that counts too.
//
// Begin with rules.go. decisions.go is the operator's file, and package deputy applies both.
package consent

import (
	"errors"
	"fmt"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/ops/succession"
)

// These are percentages of the reviewed roster. Of 2,000 they are 600 and 400.
const (
	forkPercent    = 30 // a fork must take at least so many reviewed witnesses
	absencePercent = 20 // the log must go on with so many of them away, whatever the strangers do
)

// A Case is a proposed roster, with what it is judged by.
type Case struct {
	Reviewed *cosign.Roster // by the operator, after it took office
	InOffice *cosign.Roster
	Next     *cosign.Roster
	// Endorsed, unless it is nil, reports whether an earlier line's key has signed the line that takes its name.
	Endorsed func(earlier, next cosign.Listing) bool
}

// Judge returns nil if standing consent covers the case, and otherwise why it does not.
func (c Case) Judge() error {
	reviewed, n, t := c.Reviewed, len(c.Next.Witnesses), c.Next.Threshold
	if c.Next.Authority != c.InOffice.Authority {
		return errors.New("it changes the authority's key")
	}
	if !c.Next.ClosesAt().IsZero() || !c.InOffice.ClosesAt().IsZero() {
		return errors.New("the log is being closed")
	}
	if c.InOffice.Authority != reviewed.Authority {
		return errors.New("the authority's key has changed since your review")
	}
	for _, r := range []*cosign.Roster{reviewed, c.InOffice} {
		share := succession.ShareOf(r)
		least := succession.KeepShare(share.Threshold, share.Witnesses, n)
		if t < least {
			return fmt.Errorf("its threshold is %d, and the share of roster %d is %d of %d", t, r.Generation, least, n)
		}
	}
	strangers, room := c.Strangers(), Room(reviewed, n, t)
	if room < 0 {
		return fmt.Errorf("%d of %d witnesses leave too small a margin, for a roster that had %d at your review", t, n, len(reviewed.Witnesses))
	}
	if strangers > room {
		return fmt.Errorf("%d of its witnesses are new since your review, and consent covers %d", strangers, room)
	}
	return nil
}

// Strangers counts the next roster's lines that the operator has not reviewed, or that have left office since. A name proves
// nothing, and neither does a domain, which the registry may control.
func (c Case) Strangers() (count int) {
	for i := range c.Next.Witnesses {
		if !c.descends(i, c.Reviewed) || !c.descends(i, c.InOffice) {
			count++
		}
	}
	return count
}

// descends reports whether an earlier roster has a line of the next one. Each key can also pass its place on to one line, of the same name.
func (c Case) descends(i int, earlier *cosign.Roster) bool {
	j, same := c.Next.SameLine(i, earlier)
	w := c.Next.Witnesses[i]
	_, named := earlier.Index(w.Name)
	return same || named && c.Endorsed != nil && w.Country == earlier.Witnesses[j].Country && c.Endorsed(earlier.Listing(j), c.Next.Listing(i))
}

// Room returns how many strangers consent covers in a roster of that size and threshold. It is negative if it covers no such roster.
//
// Both margins are shares of the reviewed roster. Were they shares of the next one, the authority could drop
// honest witnesses until the liars among the rest were enough for a fork.
func Room(reviewed *cosign.Roster, witnesses, threshold int) int {
	share := func(percent int) int { return (percent*len(reviewed.Witnesses) + 99) / 100 }
	return min(2*threshold-witnesses-share(forkPercent), witnesses-threshold-share(absencePercent))
}
