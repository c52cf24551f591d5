package registrar

import (
	"fmt"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/ops/application"
	"halden.example/halden/internal/ops/succession"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/tree"
)

// Ailments is what a replica serves at /ailments: the leader's word if one answers, and otherwise its own.
type Ailments struct {
	Proposed cosign.Hash         `json:"proposed"` // the id of the roster that they take for proposed, or zero
	All      []directory.Ailment `json:"all"`
}

// AilmentsAt is for a replica's own goroutine. view is its tree, which knows who has lied.
func AilmentsAt(r *authority.Replica, view tree.View) Ailments {
	a := Ailments{All: r.Ailments(func(i int) bool { return i < len(view.Witnesses) && view.Witnesses[i].State == tree.Absent })}
	if _, proposed, _ := r.Handover(); proposed != nil {
		a.Proposed = proposed.ID()
	}
	inOffice := r.Ledger().Head().Roster.Witnesses
	for i, w := range view.Witnesses {
		if w.State != tree.Lying || len(view.Witnesses) != len(inOffice) {
			continue
		}
		a.All = slices.DeleteFunc(a.All, func(e directory.Ailment) bool { return e.Witness == inOffice[i].Name && !e.Proposed })
		a.All = append(a.All, directory.Ailment{Witness: inOffice[i].Name, Why: "it has sent wrong signatures or reports"})
	}
	return a
}

// A Patient is a witness that would not sign now.
type Patient struct {
	directory.Ailment
	Country string `json:"country"`
	// Says is what the witness has lately told the authority by HTTP, if anything.
	Says string `json:"says,omitempty"`
	application.Operator
}

// Patients returns those in office, and the proposed ones that are not ready.
func (v View) Patients() []Patient {
	byLine := map[string]application.Record{}
	for _, r := range v.Records {
		byLine[r.Line] = r
	}
	all := []Patient{}
	for _, ailment := range v.Ailments.All {
		roster := v.InOffice
		if ailment.Proposed {
			roster = v.Proposed
		}
		if roster == nil {
			continue
		}
		i, listed := roster.Index(ailment.Witness)
		if !listed || succession.IsClosing(ailment.Witness) {
			continue
		}
		r := byLine[roster.Listing(i).String()]
		p := Patient{Ailment: ailment, Country: roster.Witnesses[i].Country, Operator: r.Operator}
		if v.Now.Sub(time.UnixMilli(r.Time)) < 3*application.RenewWaiting {
			p.Says = r.Trouble
		}
		all = append(all, p)
	}
	return all
}

// Healthy returns how many of the witnesses in office the leader expects to sign, and how many there are.
func (v View) Healthy() (healthy, listed int) {
	for _, w := range v.InOffice.Witnesses {
		if !succession.IsClosing(w.Name) {
			listed++
		}
	}
	healthy = listed
	for _, p := range v.Patients() {
		if !p.Proposed {
			healthy--
		}
	}
	return healthy, listed
}

// CheckClosing returns an error if a closing roster could not take office, since it needs one more signature than the present one.
func (v View) CheckClosing(next *cosign.Roster) error {
	healthy, listed := v.Healthy()
	if next.Threshold <= v.InOffice.Threshold || healthy >= next.Threshold {
		return nil
	}
	return fmt.Errorf(`a closing roster needs %d signatures, and only %d of the %d witnesses are healthy: see "halden roster health", and first bring the others back, or drop them with "halden roster admit --remove"`,
		next.Threshold, healthy, listed)
}
