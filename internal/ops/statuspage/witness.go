package statuspage

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"halden.example/halden/internal/ops/registrar"
	"halden.example/halden/internal/protocol/authority/full"
	"halden.example/halden/internal/protocol/tree"
)

// places says where in the tree each witness of a roster stands.
type places struct {
	Generation   uint64           `json:"generation"`
	Groups       []tree.GroupView `json:"groups"`
	RoundTripsMS []int64          `json:"round_trips_ms"`
	// Health is missing if the leader has an earlier release.
	Health *registrar.Ailments `json:"health,omitempty"`
}

func (p *Page) placesNow() *places {
	view := p.Replica.View()
	all := &places{Generation: p.Replica.Ledger().Head().Roster.Generation, Groups: view.Groups}
	for _, w := range view.Witnesses {
		all.RoundTripsMS = append(all.RoundTripsMS, w.RoundTripMS)
	}
	if p.Ailments != nil {
		all.Health = new(p.Ailments(view))
	}
	return all
}

// Health returns who would not sign now, as the leader has said in the last 10 s. If none answers, it is this replica's own word.
func (p *Page) Health(*http.Request) (any, error) {
	all, err := p.places.get()
	if err == nil && all.Health == nil {
		all, err = p.places.local()
	}
	if err != nil {
		return nil, err
	}
	return all.Health, nil
}

// A profile is what the page shows of one witness, besides its state.
type profile struct {
	Name        string `json:"name"`
	Country     string `json:"country"`
	Index       int    `json:"index"`
	RoundTripMS int64  `json:"round_trip_ms"` // 0 if unknown
	GroupSize   int    `json:"group_size"`    // 0 if it is in none
	Relays      []int  `json:"relays"`        // of its group
	Carries     int    `json:"carries"`       // the witnesses for which it is a relay
	// It is in Signed of the last hour's full Certificates, of which Attendance has the newest.
	Signed       int             `json:"signed"`
	Certificates int             `json:"certificates"`
	Attendance   []full.Presence `json:"attendance"`
}

const attendanceShown = 60

// sharesNow goes by this replica's own full certificates, which are the leader's too.
func (p *Page) sharesNow() (*full.Shares, error) {
	return p.shares.get(2*time.Second, func() (*full.Shares, error) {
		return p.Replica.Full().Shares(p.Replica.Ledger().Head().Roster), nil
	})
}

func (p *Page) witness(r *http.Request) (any, error) {
	roster := p.Replica.Ledger().Head().Roster
	i, ok := roster.Index(r.FormValue("q"))
	if !ok {
		return nil, notFound{fmt.Errorf("the roster has no witness named %.80q", r.FormValue("q"))}
	}
	w := profile{Name: roster.Witnesses[i].Name, Country: roster.Witnesses[i].Country, Index: i}
	all, err := p.places.get()
	if err != nil {
		return nil, err
	}
	if all.Generation == roster.Generation && i < len(all.RoundTripsMS) {
		w.RoundTripMS = all.RoundTripsMS[i]
		for _, g := range all.Groups {
			if slices.Contains(g.Members, i) {
				w.GroupSize, w.Relays = len(g.Members), g.Relays
			}
			if slices.Contains(g.Relays, i) {
				w.Carries += len(g.Members)
			}
		}
	}
	if shares, _ := p.sharesNow(); shares.Generation == roster.Generation {
		w.Signed, w.Certificates = shares.ByWitness[i].Signed, shares.Certificates
	}
	w.Attendance = p.Replica.Full().Attendance(roster, i, attendanceShown)
	return w, nil
}
