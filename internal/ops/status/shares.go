package status

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"halden.example/halden/internal/protocol/authority/full"
)

func (s *Summary) full(f full.Summary) {
	if f.Number == 0 {
		s.line("full", "no full certificate yet")
	} else {
		s.line("full", "statement %d has %d signers in %s", f.Number, f.Signers, countries(f.Countries))
		s.line("to stop", "the loss of %s: %s", countries(len(f.ToStop)), strings.Join(f.ToStop, " "))
	}
	s.line("to fork", "the authority and %s: %s", countries(len(f.ToFork)), strings.Join(f.ToFork, " "))
}

func countries(n int) string {
	if n == 1 {
		return "1 country"
	}
	return fmt.Sprint(n, " countries")
}

// AddShares adds the tables of a replica's answer to GET /page/shares: the countries,
// the largest first, and then the witnesses, the least counted first.
func (s *Summary) AddShares(data []byte) error {
	var shares full.Shares
	if json.Unmarshal(data, &shares) != nil || len(shares.ByWitness) == 0 {
		return errors.New("those are not the shares of a replica of this release")
	}
	add := func(format string, args ...any) { s.lines = append(s.lines, fmt.Sprintf(format, args...)) }
	all := 0
	for _, c := range shares.ByCountry {
		all += c.Signed
	}
	add("")
	add("In the last hour's %d full certificates:", shares.Certificates)
	add("%-7s  %9s  %7s  %17s", "country", "witnesses", "signed", "of all signatures")
	for _, c := range shares.ByCountry {
		add("%-7s  %9d  %7s  %17s", c.Country, c.Witnesses, percent(c.Signed, c.Witnesses*shares.Certificates), percent(c.Signed, all))
	}
	add("")
	add("%-7s  %7s  %s", "country", "signed", "witness")
	slices.SortStableFunc(shares.ByWitness, func(a, b full.Share) int { return cmp.Compare(a.Signed, b.Signed) })
	for _, w := range shares.ByWitness {
		add("%-7s  %7s  %s", w.Country, percent(w.Signed, shares.Certificates), w.Name)
	}
	return nil
}

// percent never rounds to none or to all.
func percent(part, whole int) string {
	p := 100 * float64(part) / float64(max(whole, 1))
	if 0 < part && part < whole {
		p = min(max(p, 0.1), 99.9)
	}
	return fmt.Sprintf("%.1f%%", p)
}
