package full

import (
	"cmp"
	"maps"
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
)

// A Summary describes the newest full certificate of the roster in office. If there
// is none, it is zero but for ToFork.
type Summary struct {
	Number    uint64 `json:"number"`
	Signers   int    `json:"signers"`
	Countries int    `json:"countries"` // that have a signer
	// ToStop is a shortest list of countries without whose signers it would be short of
	// the threshold.
	ToStop []string `json:"to_stop"`
	// ToFork is a shortest list of countries whose witnesses, with the authority, could
	// get two conflicting statements certified. Two sets of T among N share 2T-N, so it
	// takes that many. A witness that is down counts too, since its key still works.
	ToFork []string `json:"to_fork"`
}

// Summarize is cheap enough for a machine's thread: it looks at each witness twice.
func (s *Store) Summarize(r *cosign.Roster) Summary {
	summary := Summary{ToFork: fewest(byCountry(r, nil), 2*r.Threshold-len(r.Witnesses))}
	if all := s.contents.Load().held; len(all) > 0 && all[len(all)-1].roster == r.ID() {
		newest := all[len(all)-1]
		signers := byCountry(r, newest.absent)
		summary.Number = newest.number
		summary.Signers = len(r.Witnesses) - newest.absent.Count()
		summary.Countries = len(signers)
		summary.ToStop = fewest(signers, summary.Signers-r.Threshold+1)
	}
	return summary
}

func byCountry(r *cosign.Roster, except cosign.Set) map[string]int {
	counts := map[string]int{}
	for i, w := range r.Witnesses {
		if !except.Has(i) {
			counts[w.Country]++
		}
	}
	return counts
}

// fewest returns the largest countries, until their counts add up to need.
func fewest(counts map[string]int, need int) []string {
	countries := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	for i, country := range countries {
		need -= counts[country]
		if need <= 0 {
			return countries[:i+1]
		}
	}
	return countries
}

// Shares says who is in the last hour's full certificates, or in those since the
// roster took office if that was later.
type Shares struct {
	Summary
	Generation   uint64 `json:"generation"`
	Certificates int    `json:"certificates"`
	// ByWitness is in the roster's order. ByCountry has the most signatures first.
	ByWitness []Share `json:"by_witness"`
	ByCountry []Share `json:"by_country"`
}

// A Share is that of one witness, or of all those in one country.
type Share struct {
	Name      string `json:"name,omitempty"`      // of a witness
	Witnesses int    `json:"witnesses,omitempty"` // of a country
	Country   string `json:"country"`
	// Signed counts signatures, of which each witness could have had one in each certificate.
	Signed int `json:"signed"`
}

// Shares reads every certificate's list of the absent, so it is not for a machine's thread.
func (s *Store) Shares(r *cosign.Roster) *Shares {
	all := s.signedBy(r)
	shares := &Shares{Summary: s.Summarize(r), Generation: r.Generation, Certificates: len(all)}
	for _, w := range r.Witnesses {
		shares.ByWitness = append(shares.ByWitness, Share{Name: w.Name, Country: w.Country, Signed: len(all)})
	}
	for _, h := range all {
		for i := range h.absent.All() {
			shares.ByWitness[i].Signed--
		}
	}
	countries := map[string]Share{}
	for _, w := range shares.ByWitness {
		c := countries[w.Country]
		countries[w.Country] = Share{Witnesses: c.Witnesses + 1, Country: w.Country, Signed: c.Signed + w.Signed}
	}
	shares.ByCountry = slices.SortedFunc(maps.Values(countries), func(a, b Share) int {
		return cmp.Or(b.Signed-a.Signed, cmp.Compare(a.Country, b.Country))
	})
	return shares
}

// counted returns what witness i of r is told.
func (s *Store) counted(r *cosign.Roster, i int) *wire.Counted {
	m := new(wire.Counted)
	for _, h := range s.signedBy(r) {
		m.Certificates++
		if h.absent.Has(i) {
			m.Missed++
		} else {
			m.Signed, m.Missed = m.Signed+1, 0
		}
	}
	return m
}

// Attendance returns those of witness i in r's newest certificates: at most so many, in rising order.
func (s *Store) Attendance(r *cosign.Roster, i, most int) (list []Presence) {
	all := s.signedBy(r)
	for _, h := range all[max(len(all)-most, 0):] {
		list = append(list, Presence{h.number, !h.absent.Has(i)})
	}
	return list
}

// A Presence says whether a full certificate has a witness among its signers.
type Presence struct {
	Number uint64 `json:"number"`
	Signed bool   `json:"signed"`
}
