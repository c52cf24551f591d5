package statuspage

import (
	"cmp"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/primary"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/tree"
)

// A report is one replica's view of the network.
type report struct {
	From   core.Peer        `json:"from"`
	Status authority.Status `json:"status"`
	// States has one of the letters for each witness, in the roster's order. It is
	// empty unless the report is the leader's.
	States   string          `json:"states"`
	AgeMS    int64           `json:"age_ms"` // of the newest certificate; 0 if there is none
	Evidence []exhibit       `json:"evidence"`
	Primary  *primary.Status `json:"primary,omitempty"`
}

var letters = map[tree.State]byte{tree.Signed: 's', tree.Late: 'l', tree.Absent: 'a', tree.Lying: 'x'}

const promisedMS = 3000

type exhibit struct {
	Kind  string `json:"kind"`
	Shows string `json:"shows"`
}

func (p *Page) report() *report {
	r := &report{From: p.Self, Status: p.Replica.Status(), Evidence: p.exhibits(), Primary: p.primary()}
	c := p.certificate(r.Status.Head)
	if c != nil {
		r.AgeMS = time.Now().UnixMilli() - c.Time
	}
	if r.Status.Leading {
		if max(r.AgeMS, r.Status.StalledMS) > promisedMS {
			c = nil // it says nothing of who is there now
		}
		r.States = spell(p.Replica.View().Witnesses, c)
	}
	return r
}

func (p *Page) primary() *primary.Status {
	if p.Primary == nil {
		return nil
	}
	return p.Primary()
}

// spell returns the witnesses' letters. The tree judges each group at its own time,
// and so mixes two rounds. If there is a certificate, that says who has signed.
func spell(witnesses []tree.WitnessView, c *cosign.Certificate) string {
	states := make([]byte, len(witnesses))
	for i, w := range witnesses {
		switch {
		case c == nil || len(c.Roster().Witnesses) != len(witnesses) || w.State == tree.Lying:
		case c.Aggregate.Signers.Has(i):
			w.State = tree.Signed
		case w.State == tree.Signed:
			w.State = tree.Late
		}
		states[i] = letters[w.State]
	}
	return string(states)
}

func (p *Page) exhibits() (all []exhibit) {
	for _, e := range p.Replica.Evidence() {
		all = append(all, exhibit{e.Kind.String(), e.String()})
	}
	return all
}

// certificate returns nil if the ledger lacks it, or if an earlier roster signed it.
func (p *Page) certificate(number uint64) *cosign.Certificate {
	l := p.Replica.Ledger()
	head, data := l.Latest()
	if number != head.Number {
		data, _ = l.CertificateAt(number)
	}
	c, err := cosign.ParseCertificate(head.Roster, data)
	if err != nil {
		return nil
	}
	return c
}

// A live is what the page asks for every second.
type live struct {
	Self core.Peer `json:"self"`
	report
}

func (p *Page) liveNow() (*live, error) {
	r, err := p.reports.get()
	if err != nil {
		return nil, err
	}
	// A witness may have told only this replica.
	l := &live{p.Self, *r}
	for _, e := range p.exhibits() {
		if !slices.Contains(l.Evidence, e) {
			l.Evidence = append(slices.Clip(l.Evidence), e)
		}
	}
	l.Primary = cmp.Or(l.Primary, p.primary()) // the leader may follow none
	return l, nil
}

// A roster is what the page asks for when the generation changes.
type roster struct {
	Origin     string   `json:"origin"`
	Generation uint64   `json:"generation"`
	Names      []string `json:"names"`
	Countries  []string `json:"countries"`
}

func (p *Page) rosterNow() (*roster, error) {
	current := p.Replica.Ledger().Head().Roster
	r := &roster{Origin: current.Origin, Generation: current.Generation}
	for _, w := range current.Witnesses {
		r.Names, r.Countries = append(r.Names, w.Name), append(r.Countries, w.Country)
	}
	return r, nil
}
