// Package succession is a change of roster as people deal with it: it drafts the
// next roster, and says what differs, so that operators know what they approve.
//
// Begin at [Describe].
package succession

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/ops/config"
)

// An Amendment says how the next roster is to differ from the present one.
type Amendment struct {
	Listings  []cosign.Listing // each is added, or replaces the one of its name
	Remove    []string
	Authority string // if empty, it stays
	Threshold int    // if 0, it keeps its share: see [nextThreshold]
}

// Draft returns the roster that follows present.
func Draft(present *cosign.Roster, a Amendment) (*cosign.Roster, error) {
	listings, mentioned := present.Listings(), slices.Clone(a.Remove)
	for _, name := range a.Remove {
		if _, listed := present.Index(name); !listed {
			return nil, fmt.Errorf("cannot remove %q: the roster has no such witness", name)
		}
	}
	for _, l := range a.Listings {
		if IsClosing(l.Name) {
			return nil, fmt.Errorf(`a line named %s would close the log: if you mean that, see "halden roster close"`, l.Name)
		}
		if slices.Contains(mentioned, l.Name) {
			return nil, fmt.Errorf("witness %s is named twice: give one line for it, or remove it", l.Name)
		}
		mentioned = append(mentioned, l.Name)
		if i, listed := present.Index(l.Name); listed {
			listings[i] = l
		} else {
			listings = append(listings, l)
		}
	}
	listings = slices.DeleteFunc(listings, func(l cosign.Listing) bool { return slices.Contains(a.Remove, l.Name) })
	threshold := a.Threshold
	if threshold == 0 {
		kept, err := nextThreshold(ShareOf(present), len(withoutClosing(listings)))
		if err == nil {
			threshold, err = raiseForClosing(kept, listings)
		}
		if err != nil {
			return nil, err
		}
	}
	return present.ParseSuccessor(cosign.FormatRoster(present.Origin, present.Generation+1, cmp.Or(a.Authority, present.Authority), threshold, listings))
}

// NewLines returns the lines of next that are not in old.
func NewLines(old, next *cosign.Roster) (lines []cosign.Listing) {
	for i := range next.Witnesses {
		if _, same := next.SameLine(i, old); !same {
			lines = append(lines, next.Listing(i))
		}
	}
	return lines
}

// Describe returns all that differs between two rosters, and what that means. For each
// of the [NewLines], vouching says who stands behind it.
func Describe(old, next *cosign.Roster, vouching func(name string) string) string {
	var text strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&text, format+"\n", args...) }
	line("from roster %d  %s", old.Generation, old.ID())
	line("to   roster %d  %s\n", next.Generation, next.ID())
	if old.Origin != next.Origin {
		line("! another log: %s, was %s", next.Origin, old.Origin)
	}
	if old.Authority != next.Authority {
		line("! the authority's key: %s, was %s", next.Authority, old.Authority)
	}
	if closing := DescribeClosing(old, next); closing != "" {
		line("! it %s", closing)
	}
	fresh := 0
	for _, w := range old.Witnesses {
		if _, stays := next.Index(w.Name); !stays {
			line("- %s (%s)", w.Name, w.Country)
		}
	}
	for _, l := range NewLines(old, next) {
		switch i, known := old.Index(l.Name); {
		case IsClosing(l.Name):
			line("+ %s, which is no witness, and never signs", l.Name)
		case !known:
			fresh++
			line("+ %s (%s): %s", l.Name, l.Country, vouching(l.Name))
		case l.Key != old.Listing(i).Key || !l.TransportKey.Equal(old.Witnesses[i].TransportKey):
			// A name proves nothing: whoever holds the new keys is the witness.
			fresh++
			line("~ %s (%s) has new keys: %s", l.Name, l.Country, vouching(l.Name))
		case l.Country != old.Witnesses[i].Country:
			line("~ %s (%s) was in %s: %s", l.Name, l.Country, old.Witnesses[i].Country, vouching(l.Name))
		}
	}
	line("\n%d of %d witnesses must sign (was %d of %d)", next.Threshold, len(next.Witnesses), old.Threshold, len(old.Witnesses))
	line("the log goes on with %d absent (was %d)", spares(next), spares(old))
	if n := len(next.Witnesses); spares(next) < n/4 {
		line("! it stops if a quarter of the witnesses are away: the usual threshold is %d", config.DefaultThreshold(n))
	}
	line("forking it takes the authority and %d dishonest witnesses (was %d)", forkers(next), forkers(old))
	if fresh >= forkers(next) {
		line("! the %d with new keys are enough for that: make sure that they are independent", fresh)
	}
	writeShares(&text, "country", old, next, func(w cosign.Witness) string { return w.Country })
	writeShares(&text, "domain", old, next, func(w cosign.Witness) string { return Domain(w.Name) })
	return text.String()
}

// forkers returns how many signers any two certificates have in common.
func forkers(r *cosign.Roster) int { return 2*r.Threshold - len(r.Witnesses) }

// spares returns how many witnesses may be away. A closing line always is.
func spares(r *cosign.Roster) int {
	if !r.ClosesAt().IsZero() {
		return len(r.Witnesses) - r.Threshold - 1
	}
	return len(r.Witnesses) - r.Threshold
}
