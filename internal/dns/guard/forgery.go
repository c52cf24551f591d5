package guard

import (
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// The guard leaves signatures to the resolver, and AD shows only that it takes true ones. So the guard asks it for a text, as a client
// that wants no DNSSEC, and then gives it that text with a broken signature, over TCP. The client must get SERVFAIL.
const (
	// forgedLabel is no host name. It sorts next to canaryLabel, so that one NSEC record denies both.
	forgedLabel = canaryLabel + "_forged"
	// maxMisses allows for a connection that fails by chance.
	maxMisses = 3
	// forgeEvery is how long a refusal counts. The resolver may log each one.
	forgeEvery     = 10 * time.Second
	forgeryTimeout = 1500 * time.Millisecond
	forgedText     = "halden-guard has forged this, to see if the resolver validates"
)

var (
	errCredulous = errors.New("the DNS resolver does not validate for every client, and has passed on a record with a broken signature: " +
		"turn DNSSEC validation on, and see that no other file of its configuration turns it off")
	errNoTCP = errors.New("the DNS resolver's questions over TCP do not pass the guard: check the firewall, and that the resolver may use TCP")
)

// A forgeryCheck is a zone's record of what the resolver does with a broken signature.
type forgeryCheck struct {
	offer atomic.Pointer[forgery] // nil unless the guard is asking

	mu        sync.Mutex // held while it asks
	refusedAt time.Time
	misses    int   // tries in a row in which the resolver failed without having come back by TCP
	verdict   error // of the last try that showed anything
}

// A forgery is one try.
type forgery struct {
	key              *dns.DNSKEY // that its signature names
	truncated, given atomic.Bool // to the resolver
}

func (z *zone) forgedName() snapshot.Name {
	return snapshot.Name(rune(len(forgedLabel))) + forgedLabel + z.apex
}

// forge returns the forged reply, if the request is the one that the guard has caused. Otherwise it returns nil.
func (z *zone) forge(r *request) *message {
	f := z.forgery.offer.Load()
	if f == nil || r.name != z.forgedName() {
		return nil
	}
	if !r.overTCP {
		f.truncated.Store(true)
		return r.truncated()
	}
	f.given.Store(true)
	m := new(message)
	m.Authoritative = true
	if r.rrtype != dns.TypeTXT { // the resolver minimises its question, and would stop at the true denial
		return r.adopt(m)
	}
	name, now := r.Question[0].Name, uint32(time.Now().Unix())
	signature := make([]byte, 64)
	rand.Read(signature)
	m.Answer = []dns.RR{
		&dns.TXT{Hdr: dns.RR_Header{Name: name, Rrtype: dns.TypeTXT, Class: dns.ClassINET}, Txt: []string{forgedText}},
		&dns.RRSIG{
			Hdr:         dns.RR_Header{Name: name, Rrtype: dns.TypeRRSIG, Class: dns.ClassINET},
			TypeCovered: dns.TypeTXT, Labels: uint8(dns.CountLabel(name)), Inception: now - 3600, Expiration: now + 3600,
			Algorithm: f.key.Algorithm, KeyTag: f.key.KeyTag(), SignerName: z.apex.String(),
			Signature: base64.StdEncoding.EncodeToString(signature),
		},
	}
	return r.adopt(m)
}

// checkValidation returns nil unless the resolver was last seen to take a broken signature in the zone, or to fail over TCP.
func (g *Guard) checkValidation(z *zone) error {
	keys := z.currentKeys()
	isRoot := z.apex == z.apex.Parent()
	// Setup gives the resolver no anchor for the root, so the root of a trial may have none.
	if keys == nil || len(keys.keys) == 0 || isRoot && z.island {
		return nil
	}
	c := &z.forgery
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.refusedAt) < forgeEvery {
		return nil
	}
	f := &forgery{key: keys.keys[0]}
	c.offer.Store(f)
	reply, err := g.client.ask(z.forgedName(), dns.TypeTXT, false, forgeryTimeout)
	c.offer.Store(nil)
	if f.given.Load() {
		c.misses = 0
	}
	// Silence shows nothing, and nor does an answer from the resolver's cache. That keeps a denial of the name for canaryTTL.
	switch {
	case err != nil:
	case slices.ContainsFunc(reply.Answer, isForged) && isRoot:
		c.verdict = fmt.Errorf("%w; for the root of a trial, give --island", errCredulous)
	case slices.ContainsFunc(reply.Answer, isForged):
		c.verdict = errCredulous
	case f.given.Load() && reply.Rcode == dns.RcodeServerFailure:
		c.verdict = nil
		c.refusedAt = time.Now()
	case f.truncated.Load() && reply.Rcode == dns.RcodeServerFailure:
		c.misses++
		if c.misses >= maxMisses {
			c.verdict = errNoTCP
		}
	}
	return c.verdict
}

func isForged(rr dns.RR) bool {
	text, ok := rr.(*dns.TXT)
	return ok && slices.Contains(text.Txt, forgedText)
}

// A plainClient asks the resolver at an address as the C library does, with none of the flags DO, AD and CD.
type plainClient string

func (address plainClient) ask(name snapshot.Name, rrtype uint16, _ bool, timeout time.Duration) (*message, error) {
	client := dns.Client{Timeout: timeout}
	reply, _, err := client.Exchange(new(dns.Msg).SetQuestion(name.String(), rrtype), string(address))
	if err != nil {
		return nil, err
	}
	return &message{Msg: *reply}, nil
}
