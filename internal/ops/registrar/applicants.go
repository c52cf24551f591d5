// Package registrar is the registry's view of its witnesses: who has applied, whom to propose, and who is unhealthy.
// It joins the applications with the rosters, the leader's word and the domains, and keeps nothing.
//
// Begin at [Fetch].
package registrar

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/ops/application"
	"halden.example/halden/internal/ops/succession"
	"halden.example/halden/internal/ops/vouch"
	"halden.example/halden/internal/protocol/directory"
)

// A View is what the replicas know at one time.
type View struct {
	application.Rosters
	Records  []application.Record
	Ailments Ailments
	Now      time.Time
	// Unsure, unless it is nil, says why it is not known whether a roster is proposed.
	Unsure error
}

// proposalLimit ends the wait for the proposal, which only a leader can confirm. The rest is there in an outage too.
const proposalLimit = 8 * time.Second

// rosterLimit is for each earlier roster, of which a log may have hundreds.
const rosterLimit = 30 * time.Second

// Fetch needs a client with the right to give orders.
func Fetch(ctx context.Context, inOffice *cosign.Roster, replicas *writeapi.Client) (v View, err error) {
	v.InOffice, v.Now = inOffice, time.Now()
	if v.Records, err = application.Fetch(ctx, replicas); err != nil {
		return v, err
	}
	if err := replicas.Get(ctx, "/ailments", &v.Ailments); err != nil {
		return v, err
	}
	ctx, cancel := context.WithTimeout(ctx, proposalLimit)
	defer cancel()
	v.Proposed, err = succession.Proposed(ctx, inOffice, replicas)
	if !errors.Is(err, succession.ErrNoProposal) {
		v.Unsure = err
	}
	return v, nil
}

// RecallRosters marks the applicants that an earlier roster has listed: by their line, or by a name that is no longer in office.
// The replicas' own memory of that goes with their disks, and begins only with an application.
func (v View) RecallRosters(ctx context.Context, replicas *writeapi.Client) error {
	var waiting []*application.Record
	for i, r := range v.Records {
		if !r.WasListed && !r.In(v.InOffice) {
			waiting = append(waiting, &v.Records[i])
		}
	}
	for generation := v.InOffice.Generation - 1; generation > 0 && len(waiting) > 0; generation-- {
		earlier, err := fetchRoster(ctx, replicas, generation)
		if err != nil {
			return fmt.Errorf("roster %d would show whom the log has dropped: %w", generation, err)
		}
		for _, r := range waiting {
			name := r.Listing().Name
			_, wasNamed := earlier.Index(name)
			_, isNamed := v.InOffice.Index(name)
			r.WasListed = r.WasListed || wasNamed && !isNamed || r.In(earlier)
		}
	}
	return nil
}

// fetchRoster takes the replicas' word, since they are the registry's own.
func fetchRoster(ctx context.Context, replicas *writeapi.Client, generation uint64) (*cosign.Roster, error) {
	ctx, cancel := context.WithTimeout(ctx, rosterLimit)
	defer cancel()
	file, err := replicas.Read(ctx, fmt.Sprint("/roster/", generation))
	if err != nil {
		return nil, err
	}
	return cosign.PeekRoster(file)
}

// A Kind says what an applicant is to the roster in office.
type Kind string

// The kinds.
const (
	Newcomer Kind = "new"
	NewKeys  Kind = "new keys" // the roster has its name, with another line
	Former   Kind = "former"   // an earlier roster had its name
)

// An Applicant is a line that is not in office.
type Applicant struct {
	Name    string `json:"name"`
	Country string `json:"country"`
	Kind    Kind   `json:"kind"`
	application.Operator
	Vouched  bool   `json:"vouched"`
	Vouching string `json:"vouching"`           // the grounds
	Endorsed bool   `json:"endorsed,omitempty"` // the key in office of that name has signed the line
	Running  bool   `json:"running"`
	Trouble  string `json:"trouble,omitempty"` // in the witness's own words
	// Proposed says that the proposed roster has the line. Only then can the witness catch up.
	Proposed bool   `json:"proposed"`
	CaughtUp bool   `json:"caught_up"`
	Line     string `json:"line"`

	isDenied bool     // its domain vouches for another line
	replaces []string // the lines whose keys have signed it
}

// Applicants asks the domain of each. With names, it returns only the applicants that have one of those.
func (v View) Applicants(ctx context.Context, checker vouch.Checker, names ...string) []Applicant {
	all, lines := []Applicant{}, []cosign.Listing{}
	endorsers := map[string][]cosign.Listing{} // by line, and only of a name that is new to this log
	for _, r := range v.Records {
		l := r.Listing()
		i, isNamed := v.InOffice.Index(l.Name)
		isRetiredKey := isNamed && r.WasListed
		if r.In(v.InOffice) || isRetiredKey || names != nil && !slices.Contains(names, l.Name) {
			continue
		}
		a := Applicant{Name: l.Name, Country: l.Country, Kind: Newcomer, Operator: r.Operator, Running: r.RunsAt(v.Now), Trouble: r.Trouble, Proposed: r.In(v.Proposed), Line: r.Line}
		a.CaughtUp = a.Proposed && v.Ailments.Proposed == v.Proposed.ID() &&
			!slices.ContainsFunc(v.Ailments.All, func(e directory.Ailment) bool { return e.Proposed && e.Witness == l.Name })
		if isNamed {
			a.Kind, a.Endorsed = NewKeys, r.Endorsements.Lead(v.InOffice.Origin, v.InOffice.Listing(i), l)
		} else {
			endorsers[r.Line] = r.Endorsements.Endorsers(v.InOffice.Origin, l)
		}
		for _, old := range r.Endorsements.Endorsers(v.InOffice.Origin, l) {
			a.replaces = append(a.replaces, old.String())
		}
		if r.WasListed {
			a.Kind = Former
		}
		all, lines = append(all, a), append(lines, l)
	}
	checker.Endorsers = func(l cosign.Listing) []cosign.Listing { return endorsers[l.String()] }
	for i, f := range checker.CheckEach(ctx, lines) {
		all[i].Vouched, all[i].Vouching, all[i].isDenied = f.Verdict == vouch.Vouched, f.String(), f.Verdict == vouch.Denied
	}
	return all
}

// Fit returns the names of those that need no second look: vouched for, running without trouble, and never dropped.
func Fit(all []Applicant) (names []string) {
	for _, a := range all {
		if a.Vouched && a.Running && a.Trouble == "" && a.Kind != Former && !slices.Contains(names, a.Name) {
			names = append(names, a.Name)
		}
	}
	return names
}

// isReplacedAmong reports whether the applicant has made new keys, with which one of the others applies.
func (a Applicant) isReplacedAmong(others []Applicant) bool {
	return slices.ContainsFunc(others, func(b Applicant) bool { return slices.Contains(b.replaces, a.Line) })
}

// Choose returns the line of the applicant with a name. Anyone can apply under any name, so it takes the domain's word if there is one.
func Choose(all []Applicant, name string) (cosign.Listing, error) {
	rivals := slices.DeleteFunc(slices.Clone(all), func(a Applicant) bool { return a.Name != name })
	for _, isBetter := range []func(Applicant) bool{
		func(a Applicant) bool { return a.Vouched },
		func(a Applicant) bool { return a.Endorsed },
		func(a Applicant) bool { return !a.isReplacedAmong(rivals) },
	} {
		if slices.ContainsFunc(rivals, isBetter) {
			rivals = slices.DeleteFunc(slices.Clone(rivals), func(a Applicant) bool { return !isBetter(a) })
		}
	}
	if len(rivals) == 0 {
		return cosign.Listing{}, fmt.Errorf(`%q has not applied, or is in office already: see "halden roster applications"`, name)
	}
	var problem string
	switch a := rivals[0]; {
	case len(rivals) > 1:
		problem = "several lines have applied under that name: have its domain vouch for one"
	case a.isDenied:
		problem = "its domain vouches for another line"
	case a.Kind == NewKeys && !a.Vouched && !a.Endorsed:
		problem = "neither its domain nor its key in office stands behind the new keys, so they may be an impostor's"
	case !a.Running:
		problem = "it does not run"
	default:
		return cosign.ParseListing(a.Line)
	}
	return cosign.Listing{}, fmt.Errorf("cannot admit %s: %s", name, problem)
}
