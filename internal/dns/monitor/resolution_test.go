package monitor

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// A plainZone answers questions as RFC 1034, 4592 and 6672 say, from the text of its
// records. It shares nothing with the monitor.
type plainZone map[string][]dns.RR

func plainZoneOf(s *snapshot.Snapshot) plainZone {
	z := plainZone{}
	for name, records := range s.All() {
		for _, line := range zone.Lines(name, records) {
			z[name.String()] = append(z[name.String()], testnet.Must(dns.NewRR(line)))
		}
	}
	return z
}

func (z plainZone) get(name string, rrtype uint16) (found []dns.RR) {
	for _, rr := range z[name] {
		if rr.Header().Rrtype == rrtype {
			found = append(found, rr)
		}
	}
	return found
}

// apex returns "" unless there is exactly one SOA record. No resolver serves another zone.
func (z plainZone) apex() (apex string) {
	for name := range z {
		if len(z.get(name, dns.TypeSOA)) > 0 {
			if apex != "" {
				return ""
			}
			apex = name
		}
	}
	return apex
}

func (z plainZone) exists(name string) bool {
	for owner := range z {
		if dns.IsSubDomain(name, owner) {
			return true
		}
	}
	return false
}

func data(records []dns.RR) (texts []string) {
	for _, rr := range records {
		texts = append(texts, strings.ToLower(strings.TrimPrefix(rr.String(), rr.Header().String())))
	}
	slices.Sort(texts)
	return texts
}

// resolve returns the answer or, at a delegation, all that decides who gives the answer.
func (z plainZone) resolve(name string, rrtype uint16, depth int) []string {
	at := z.apex()
	if depth == 0 || !dns.IsSubDomain(at, name) {
		return nil
	}
	labels := dns.SplitDomainName(name)
	for i := len(labels) - dns.CountLabel(at) - 1; i >= 0; i-- {
		if to := data(z.get(at, dns.TypeDNAME)); to != nil {
			return z.resolve(strings.Join(labels[:i+1], ".")+"."+to[0], rrtype, depth-1)
		}
		next := strings.Join(labels[i:], ".") + "."
		if !z.exists(next) {
			at = "*." + strings.TrimPrefix(at, ".")
			break
		}
		if at = next; len(z.get(at, dns.TypeNS)) > 0 {
			answer := data(z.get(at, dns.TypeDS))
			for _, server := range data(z.get(at, dns.TypeNS)) {
				answer = slices.Concat(answer, []string{server}, data(z.get(server, dns.TypeA)), z.resolve(server, dns.TypeA, depth-1))
			}
			return answer
		}
	}
	if to := data(z.get(at, dns.TypeCNAME)); to != nil {
		return z.resolve(to[0], rrtype, depth-1)
	}
	return data(z.get(at, rrtype))
}

func drawName(r *rand.Rand) (name string) {
	for range 1 + r.IntN(3) {
		name += []string{"a.", "b.", "c."}[r.IntN(3)]
	}
	return name
}

// drawEdit returns any edit, without regard for the gate.
func drawEdit(r *rand.Rand, z plainZone, owners []string) string {
	owner, target := drawName(r), drawName(r)
	if r.IntN(4) == 0 {
		owner = "*" + owner[1:]
	}
	if r.IntN(3) == 0 {
		owner = owners[r.IntN(len(owners))]
	}
	if r.IntN(8) == 0 {
		target = strings.ToUpper(target)
	}
	switch n := r.IntN(20); {
	case n < 5:
		return "remove " + owners[r.IntN(len(owners))]
	case n < 9:
		return fmt.Sprintf("replace %s A 192.0.2.%d", owner, r.IntN(256))
	case n < 12:
		return fmt.Sprintf("replace %s TXT %d", owner, r.IntN(256))
	case n < 13:
		return fmt.Sprintf("replace %s DS %d 13 2 %064d", owner, r.IntN(256), 0)
	case n < 14 && len(z.get(owner, dns.TypeSOA)) == 0:
		return "add " + owner + " SOA a. b. 1 1 1 1 1"
	case n < 15:
		return "remove " + owner + " SOA"
	}
	return fmt.Sprintf("replace %s %s %s", owner, []string{"NS", "NS", "CNAME", "DNAME"}[r.IntN(4)], target)
}

// The authority publishes whatever witnesses would sign. Between any two zones that a resolver
// would serve, if an answer at or below the watched name differs, there has been a report.
func TestEveryChangeOfAnAnswerIsReported(t *testing.T) {
	prereq.Long(t)
	changed := 0
	for seed := range uint64(100) {
		r := rand.New(rand.NewPCG(seed, 0))
		watched, reported := drawName(r), false
		m := Monitor{Names: []snapshot.Name{testnet.Must(snapshot.ParseName(watched))}, Report: func(Event) { reported = true }}
		m.view = newView(testnet.Must(snapshot.Empty().Apply(testlog.Changes("add . SOA a. b. 1 1 1 1 1"))), m.Names)
		z, story, last := plainZoneOf(m.view.Snapshot), "", ""
		for range 80 {
			owners := []string{drawName(r)}
			for owner := range z {
				owners = append(owners, owner)
			}
			slices.Sort(owners)
			var edits []string
			for range 1 + r.IntN(2) {
				edits = append(edits, drawEdit(r, z, owners))
			}
			if z.apex() == "" && r.IntN(3) == 0 { // back to a zone
				for _, owner := range owners {
					edits = append(edits, "remove "+owner+" SOA")
				}
				edits = append(edits, "add . SOA a. b. 1 1 1 1 1")
			}
			next := testnet.Must(m.view.Apply(testlog.Changes(edits...)))
			if next.Check() != nil {
				continue
			}
			m.advance(context.Background(), &client.Entry{Certificate: new(cosign.Certificate)}, next)
			if z, story = plainZoneOf(next), story+"\n"+strings.Join(edits, "; "); z.apex() == "" {
				continue
			}
			answers := ""
			for _, below := range []string{"", "a.", "b.", "c.", "x.", "a.b.", "x.c."} {
				for _, rrtype := range []uint16{dns.TypeA, dns.TypeTXT} {
					answers += fmt.Sprintln(below+watched, rrtype, z.resolve(below+watched, rrtype, 6))
				}
			}
			if last != "" && answers != last {
				if changed++; !reported {
					t.Fatalf("seed %d: the monitor of %s is silent after%s\n\nThe answers were\n%s\nand are\n%s", seed, watched, story, last, answers)
				}
			}
			last, reported = answers, false
		}
	}
	if changed < 250 {
		t.Errorf("only %d answers changed", changed)
	}
}
