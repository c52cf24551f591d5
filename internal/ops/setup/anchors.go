package setup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/deploy"
	"halden.example/halden/internal/dns/resolver"
)

// A zone's cosigned keys are the DNS server's trust anchor, so that no zone above can give it other keys, or call it unsigned.
// But witnesses cosign whatever a token publishes. So the anchor moves only to keys that the anchor has signed, or that the parent lists.
// See journal/setting-the-guard-up.md.

// resolverAddress is where the machine's DNS server listens, as the units have it. No ordinary account can listen there.
const resolverAddress = "127.0.0.1:53"

// A keySet is a zone's DNSKEY records, and their signatures.
type keySet struct {
	keys       []dns.RR
	signatures []*dns.RRSIG
}

func keySetIn(records []dns.RR) (set keySet) {
	for _, rr := range records {
		if sig, ok := rr.(*dns.RRSIG); ok && sig.TypeCovered == dns.TypeDNSKEY {
			set.signatures = append(set.signatures, sig)
		} else if _, ok := rr.(*dns.DNSKEY); ok {
			set.keys = append(set.keys, rr)
		}
	}
	return set
}

func (s keySet) isSignedBy(key *dns.DNSKEY) bool {
	return slices.ContainsFunc(s.signatures, func(sig *dns.RRSIG) bool { return sig.ValidityPeriod(time.Now()) && sig.Verify(key, s.keys) == nil })
}

// anchors returns those for the keys that sign the set, or are marked to do so later.
func (s keySet) anchors() (anchors []deploy.Anchor) {
	for _, rr := range s.keys {
		key := rr.(*dns.DNSKEY)
		if key.Flags&dns.REVOKE == 0 && (key.Flags&dns.SEP != 0 || s.isSignedBy(key)) {
			anchors = append(anchors, anchorOf(key.ToDS(dns.SHA256)))
		}
	}
	slices.SortFunc(anchors, func(a, b deploy.Anchor) int { return strings.Compare(a.Digest, b.Digest) })
	return anchors
}

// anchorOf takes nil, for a key without a digest, and then returns an anchor that matches no key.
func anchorOf(ds *dns.DS) deploy.Anchor {
	if ds == nil {
		return deploy.Anchor{}
	}
	return deploy.Anchor{KeyTag: ds.KeyTag, Algorithm: ds.Algorithm, DigestType: ds.DigestType, Digest: strings.ToUpper(ds.Digest)}
}

// follows reports whether the key of one of the anchors has signed the set.
func (s keySet) follows(anchors []deploy.Anchor) bool {
	return slices.ContainsFunc(s.keys, func(rr dns.RR) bool {
		key := rr.(*dns.DNSKEY)
		isKey := func(a deploy.Anchor) bool { return a == anchorOf(key.ToDS(a.DigestType)) }
		return slices.ContainsFunc(anchors, isKey) && s.isSignedBy(key)
	})
}

// ask returns the answer or the denial of a server on this machine.
func ask(ctx context.Context, network, server, name string, rrtype uint16) (*dns.Msg, error) {
	client := dns.Client{Net: network, Timeout: 5 * time.Second}
	reply, _, err := client.ExchangeContext(ctx, new(dns.Msg).SetQuestion(name, rrtype).SetEdns0(dns.DefaultMsgSize, true), server)
	if err == nil && reply.Rcode != dns.RcodeSuccess && reply.Rcode != dns.RcodeNameError {
		err = fmt.Errorf("%s says %s", server, dns.RcodeToString[reply.Rcode])
	}
	return reply, err
}

// A parentsWord is a zone's DS records, if the machine's DNS server has validated those or their absence.
type parentsWord struct {
	secure  bool
	listed  []deploy.Anchor
	failure error // why the DNS server gave no answer, or nil
}

func askParent(ctx context.Context, zone string) (word parentsWord) {
	reply, err := ask(ctx, "tcp", resolverAddress, zone, dns.TypeDS)
	if err != nil || !reply.AuthenticatedData {
		return parentsWord{failure: err}
	}
	word.secure = true
	for _, rr := range reply.Answer {
		if ds, ok := rr.(*dns.DS); ok && strings.EqualFold(ds.Hdr.Name, zone) {
			word.listed = append(word.listed, anchorOf(ds))
		}
	}
	return word
}

// isDenied reports whether the machine's DNS server has validated that there is no such zone. One that is told not to validate the zone has not.
func isDenied(ctx context.Context, zone string) bool {
	reply, err := ask(ctx, "tcp", resolverAddress, zone, dns.TypeSOA)
	return err == nil && reply.AuthenticatedData && reply.Rcode == dns.RcodeNameError
}

var errForeignKeys = errors.New("the cosigned keys are signed by no trusted key, and the parent does not list them")

// firstAnchors returns the anchors for a zone that has none. The roster is all that vouches for them, unless the parent has other keys.
func firstAnchors(set keySet, parent parentsWord) ([]deploy.Anchor, error) {
	if len(parent.listed) > 0 && !set.follows(parent.listed) {
		return nil, errForeignKeys
	}
	return set.anchors(), nil
}

// nextAnchors returns the zone's anchors once it has that set of keys.
func (z zonePlan) nextAnchors(set keySet, parent func() parentsWord) ([]deploy.Anchor, error) {
	next := set.anchors()
	if slices.Equal(next, z.Anchors) || set.follows(z.Anchors) || z.Island && len(z.Anchors) == 0 {
		return next, nil
	}
	word := parent()
	unsigned := len(set.keys) == 0 && word.secure && len(word.listed) == 0 && !z.Island
	if unsigned || set.follows(word.listed) {
		return next, nil
	}
	return z.Anchors, errForeignKeys
}

// KeepAnchors has the DNS server's trust anchors follow the cosigned keys, until ctx ends.
func (m Machine) KeepAnchors(ctx context.Context) error {
	due, releaseAt, complaints := map[string]time.Time{}, map[string]time.Time{}, map[string]string{}
	for ticks := time.Tick(time.Second); ; {
		err := m.unlessBusy(func(p *plan) error {
			for i := range p.Zones {
				z := &p.Zones[i]
				m.releaseIfClosed(ctx, p, z, releaseAt)
				if z.Closed || z.Name == "." || z.SignLocally || time.Now().Before(due[z.Name]) {
					continue
				}
				pause, err := m.keepAnchor(ctx, p, z)
				due[z.Name] = time.Now().Add(pause)
				if err != nil && err.Error() != complaints[z.Name] {
					m.say("The trust anchor of %s stays as it is: %v", z.Name, err)
				}
				complaints[z.Name] = fmt.Sprint(err)
			}
			return nil
		})
		if err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
	}
}

// keepAnchor looks at one zone of the plan, and returns how long the next look may wait.
func (m Machine) keepAnchor(ctx context.Context, p *plan, z *zonePlan) (pause time.Duration, err error) {
	reply, err := ask(ctx, "unix", m.path(z.sockets()+"/"+resolver.DNSSocket), z.Name, dns.TypeDNSKEY)
	if err != nil {
		return 0, err
	}
	set := keySetIn(reply.Answer)
	// A new key is published a TTL before it signs alone. Each look costs a light resolver a request, and a whole copy nothing.
	if z.Light {
		pause = time.Minute
		for _, key := range set.keys {
			pause = min(pause, time.Duration(key.Header().Ttl)*time.Second/4)
		}
	}
	old := z.Anchors
	next, err := z.nextAnchors(set, func() parentsWord { return askParent(ctx, z.Name) })
	if err != nil || slices.Equal(next, old) {
		return pause, err
	}
	wasUnsigned, update := z.Unsigned, m.reloadServer
	z.Anchors, z.Unsigned = next, len(set.keys) == 0
	if z.Unsigned != wasUnsigned {
		update = m.restartByPlan
	}
	if err := update(p); err != nil {
		z.Anchors, z.Unsigned = old, wasUnsigned // so that the next look tries again
		return time.Minute, err
	}
	m.say("The trust anchor of %s is now %v.", z.Name, next)
	return pause, nil
}

// reloadServer writes the plan last, so that a crash cannot leave the DNS server behind it.
func (m Machine) reloadServer(p *plan) error {
	if err := m.writeServerFiles(p); err != nil {
		return err
	}
	if err := m.run("systemctl", "try-reload-or-restart", p.server().unit); err != nil {
		return err
	}
	return m.writePlan(p)
}

func (m Machine) writeServerFiles(p *plan) error {
	_, err := m.put(p.serverFiles())
	return err
}
