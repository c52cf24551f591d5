package compare

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/monitor"
	"halden.example/halden/internal/dns/proof"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// describe makes one event of the answers that differ from a statement.
func describe(name snapshot.Name, p *snapshot.Partial, number uint64, answers []*answer) monitor.Event {
	event := monitor.Event{Kind: monitor.Served, Name: name.String(), Number: number, Time: answers[0].Time.UTC()}
	var servers, notes []string
	for _, a := range answers {
		server := a.Server.String()
		if a.server != nil && a.server.name != server {
			server = a.server.name + " at " + server
		}
		servers = append(servers, server)
		for _, d := range a.found {
			if d.usurped {
				notes = append(notes, fmt.Sprintf("%s answers from the zone %v itself, in place of a referral.", server, d.owner))
				continue
			}
			event.Unexpected = append(event.Unexpected, zone.Lines(d.owner, zone.Lacking(d.served, d.logged))...)
			event.Missing = append(event.Missing, zone.Lines(d.owner, zone.Lacking(d.logged, d.served))...)
			if d.direct && a.isSigned(d, p) {
				notes = append(notes, fmt.Sprintf("The zone's key has signed the served %v records of %v", dns.Type(d.rrtype), d.owner))
				event.Signed = true
			}
		}
	}
	if !event.Signed {
		notes = append(notes, "No signature of the zone's key covers the difference, as none ever does a referral's NS records or glue.")
	}
	event.Server, event.Text = strings.Join(distinct(servers), ", "), strings.Join(distinct(notes), "\n")
	event.Unexpected, event.Missing = distinct(event.Unexpected), distinct(event.Missing)
	return event
}

func distinct(lines []string) []string { return slices.Compact(slices.Sorted(slices.Values(lines))) }

// Saved holds the answers in a proof against one of its facts. It returns nil if they agree.
func Saved(answers []proof.Answer, fact proof.Fact) (*monitor.Event, error) {
	var differing []*answer
	for _, saved := range answers {
		r, err := parseReply(saved.Message)
		if err != nil {
			return nil, err
		}
		a := &answer{Answer: saved, reply: r}
		a.found, err = r.differences(fact.Zone)
		if err != nil && len(a.found) == 0 {
			return nil, fmt.Errorf("statement %d does not decide the question about %v: %w", fact.Certificate.Number, r.question.owner, err)
		}
		if len(a.found) > 0 {
			differing = append(differing, a)
		}
	}
	if len(differing) == 0 {
		return nil, nil
	}
	return new(describe(differing[0].question.owner, fact.Zone, fact.Certificate.Number, differing)), nil
}

// Sample returns up to so many of a zone's delegations, each as likely as any other.
func Sample(s *snapshot.Snapshot, count int) (names []snapshot.Name) {
	apex, seen := zone.FindApex(s), 0
	for name, records := range s.All() {
		if name == apex || !slices.ContainsFunc(records, func(r snapshot.Record) bool { return r.Type == dns.TypeNS }) {
			continue
		}
		seen++
		place := rand.IntN(seen)
		if len(names) < count {
			names = append(names, name)
		} else if place < count {
			names[place] = name
		}
	}
	return names
}
