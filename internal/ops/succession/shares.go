package succession

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"golang.org/x/net/publicsuffix"

	"halden.example/halden/cosign"
)

// Domain returns the registered domain that a witness's name lies in, or "" if the name
// is no domain. Only ICANN's suffixes count: names under a hosting company's cost
// nothing, and are all in that company's hands.
func Domain(name string) string {
	labels := strings.Split(name, ".")
	if slices.Contains(labels, "") || strings.Trim(labels[len(labels)-1], "0123456789") == "" || IsClosing(name) {
		return ""
	}
	suffix, icann := publicsuffix.PublicSuffix(name)
	for !icann && strings.Contains(suffix, ".") {
		_, suffix, _ = strings.Cut(suffix, ".")
		suffix, icann = publicsuffix.PublicSuffix(suffix)
	}
	if suffix == name {
		return ""
	}
	return strings.Join(labels[len(labels)-2-strings.Count(suffix, "."):], ".")
}

// writeShares lists the groups that gain or lose witnesses, and the largest. It warns of
// each that could by itself stop the log, or fork it with the authority. Witnesses whose
// group is "" are counted together, but not taken for one party.
func writeShares(w io.Writer, kind string, old, next *cosign.Roster, groupOf func(cosign.Witness) string) {
	was, now := map[string]int{}, map[string]int{}
	for _, witness := range old.Witnesses {
		was[groupOf(witness)]++
		now[groupOf(witness)] += 0
	}
	for _, witness := range next.Witnesses {
		now[groupOf(witness)]++
	}
	share := func(count int, r *cosign.Roster) string {
		return fmt.Sprintf("%d (%.1f%%)", count, 100*float64(count)/float64(len(r.Witnesses)))
	}
	fmt.Fprintf(w, "\nby %s:\n", kind)
	for i, group := range slices.SortedFunc(maps.Keys(now), func(a, b string) int { return cmp.Or(now[b]-now[a], cmp.Compare(a, b)) }) {
		var powers []string
		if group != "" && now[group] > len(next.Witnesses)-next.Threshold {
			powers = append(powers, "stop the log")
		}
		if group != "" && now[group] >= forkers(next) {
			powers = append(powers, "fork it with the authority")
		}
		if i > 0 && now[group] == was[group] && powers == nil {
			continue
		}
		fmt.Fprintf(w, "  %s: %s, was %s", cmp.Or(group, "no "+kind), share(now[group], next), share(was[group], old))
		if powers != nil {
			fmt.Fprint(w, "  ! enough to ", strings.Join(powers, ", and to "))
		}
		fmt.Fprintln(w)
	}
}
