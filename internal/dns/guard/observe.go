package guard

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// comparisons are those that are under way. The resolver does not wait for one, and may follow a referral before the guard has read it.
type comparisons struct {
	mu      sync.Mutex
	begun   uint64
	running map[*request]comparison
}

type comparison struct {
	number uint64
	done   chan struct{}
}

func (c *comparisons) begin(r *request) (end func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	done := make(chan struct{})
	c.begun++
	c.running[r] = comparison{c.begun, done}
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.running, r)
		close(done)
	}
}

// before returns a channel for each comparison about a zone that began before the request's.
func (c *comparisons) before(r *request, zone snapshot.Name) (earlier []<-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for other, comparison := range c.running {
		if comparison.number < c.running[r].number && other.name.Within(zone) {
			earlier = append(earlier, comparison.done)
		}
	}
	return earlier
}

// observe sends a reply as it came, and then reports it if it differs from the log.
func (g *Guard) observe(r *request, wire []byte, send func([]byte)) {
	defer g.comparisons.begin(r)()
	send(wire)
	reply, at, err := parseHead(wire)
	if err != nil || r.Opcode != dns.OpcodeQuery || r.isTransfer() || reply.Truncated || reply.parseRecords(at) != nil || reply.isFailure() {
		return
	}
	g.metrics.observed.Inc()
	if err := g.difference(r, reply); err != nil {
		g.metrics.differing.Inc()
		g.report("differs from the log", r, err)
	}
}

func (g *Guard) difference(r *request, reply *message) error {
	asked := g.zoneFor(r)
	if asked != nil {
		return g.differenceInZone(r, asked, reply)
	}
	for _, z := range g.zones {
		if err := z.checkAncestors(r, reply); err != nil {
			return err
		}
	}
	g.learnOutside(r, reply)
	return nil
}

func (g *Guard) differenceInZone(r *request, z *zone, reply *message) error {
	cosigned, d, err := z.consult(r, z.lastDelegation(r))
	if err != nil {
		g.fail(r, z, err)
		return nil
	}
	referral := reply.referral()
	switch {
	case referral != "" && z.apex.Within(referral):
		z.noteParent(r.to)
		return z.checkAncestors(r, reply)
	case d == nil && referral != "":
		return fmt.Errorf("it delegates %v, and the log does not", referral)
	case cosigned.isUndecided():
		return nil
	case d == nil && reply.Rcode != cosigned.Rcode && !slices.ContainsFunc(cosigned.Answer, isType(dns.TypeCNAME)):
		return fmt.Errorf("it answers %s, and the log %s", dns.RcodeToString[reply.Rcode], dns.RcodeToString[cosigned.Rcode])
	case d == nil && (r.rrtype == dns.TypeSOA || r.rrtype == dns.TypeANY):
		return nil // serials differ for a moment after each change, and ANY may give any set
	case d == nil:
		return compare(reply.Answer, cosigned.Answer, r.name, r.rrtype, dns.TypeCNAME)
	case referral == d.zone:
		return compareReferrals(reply, cosigned, d)
	}
	isChilds := func() bool { return g.setOf(r.to, g.setsFor(r, d)) != nil }
	if !isChilds() {
		await(g.comparisons.before(r, d.zone), lookupTimeout, isChilds)
	}
	if !isChilds() {
		await(g.lookUpServers(r, g.setsFor(r, d), typeOf(r.to)), lookupTimeout, isChilds)
	}
	set := g.setOf(r.to, g.setsFor(r, d))
	if set == nil {
		return fmt.Errorf("the cosigned delegation of %v does not lead to this server, or did so before the guard started", d.zone)
	}
	err = screenChild(reply, d.zone, set.zone)
	if errors.Is(err, errSpeaksAsParent) {
		return nil
	}
	if err == nil {
		g.learn(r, set, reply)
	}
	return err
}

func compareReferrals(reply, cosigned *message, d *delegation) error {
	if err := compare(reply.Ns, cosigned.Ns, d.zone, dns.TypeNS, dns.TypeDS); err != nil {
		return err
	}
	// A server may leave out glue, and may add some for names that the log has no glue for.
	for _, s := range d.servers {
		for _, rr := range reply.Extra {
			address, ok := addressOf(rr)
			if ok && ownerOf(rr) == s.name && len(s.glue) > 0 && !slices.Contains(s.glue, address) {
				return fmt.Errorf("it gives %v the address %v, and the log has %v", s.name, address, s.glue)
			}
		}
	}
	return nil
}

// compare returns an error unless two sections have the same data for a name, in some types.
func compare(have, want []dns.RR, name snapshot.Name, types ...uint16) error {
	data := func(section []dns.RR) (lines []string) {
		for _, rr := range section {
			if ownerOf(rr) == name && slices.Contains(types, rr.Header().Rrtype) {
				fields := strings.SplitN(rr.String(), "\t", 4) // the owner, the TTL, the class and the rest
				lines = append(lines, strings.ToLower(strings.ReplaceAll(fields[len(fields)-1], "\t", " ")))
			}
		}
		slices.Sort(lines)
		return lines
	}
	if !slices.Equal(data(have), data(want)) {
		return fmt.Errorf("for %v it has %.500v, and the log %.500v", name, data(have), data(want))
	}
	return nil
}
