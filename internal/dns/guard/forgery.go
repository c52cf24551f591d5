package guard

import (
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// The guard leaves signatures to the resolver, and AD shows only that it takes true ones. So the guard asks it for a text, as a client
// that wants no DNSSEC, and then gives it that text with a broken signature, over TCP. The client must get SERVFAIL.
const (
	// forgedLabel begins the label of each try, which is no host name. It sorts next to canaryLabel, so that one NSEC record denies all.
	forgedLabel = canaryLabel + "_forged"
	// maxMisses allows for tries that show nothing by chance.
	maxMisses = 3
	// forgeEvery is how long a refusal counts. The resolver may log each one.
	forgeEvery     = 10 * time.Second
	forgeryTimeout = 1500 * time.Millisecond
	forgedText     = "halden-guard has forged this, to see if the resolver validates"
)

var (
	errCredulous = errors.New("the DNS resolver does not validate for every client, and has passed on a record with a broken signature: " +
		"turn DNSSEC validation on, and see that no other file of its configuration turns it off")
	errNoTCP    = errors.New("the DNS resolver's questions over TCP do not pass the guard: check the firewall, and that the resolver may use TCP")
	errUnproven = errors.New("the DNS resolver has not shown that it validates: it is silent about a name with a broken signature, or denies that name without asking")
)

// A forgeryCheck is a zone's record of what the resolver does with a broken signature.
type forgeryCheck struct {
	offer     atomic.Pointer[forgery] // nil unless the guard is asking
	wasDenied atomic.Bool             // the resolver has answered the last try from a denial in its cache

	mu        sync.Mutex // held while it asks
	refusedAt time.Time  // zero if the resolver has yet to refuse a forgery
	misses    int        // tries in a row that have shown nothing
	missedAt  time.Time  // the first of those
	failure   error      // what has been found since the last refusal, or nil
}

// A forgery is one try.
type forgery struct {
	name             snapshot.Name // a new one, so that no cache has it
	key              *dns.DNSKEY   // that its signature names
	truncated, given atomic.Bool   // to the resolver
}

func (z *zone) child(label string) snapshot.Name {
	return snapshot.Name(rune(len(label))) + snapshot.Name(label) + z.apex
}

// forge returns the forged reply, if the request is the one that the guard has caused. Otherwise it returns nil.
func (z *zone) forge(r *request) *message {
	f := z.forgery.offer.Load()
	if f == nil || r.name != f.name {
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

// checkValidation returns nil if the resolver has lately refused a broken signature in the zone.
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
	f := &forgery{name: z.child(forgedLabel + "_" + strings.ToLower(rand.Text()[:10])), key: keys.keys[0]}
	c.offer.Store(f)
	reply, err := g.client.ask(f.name, dns.TypeTXT, false, forgeryTimeout)
	c.offer.Store(nil)
	c.wasDenied.Store(err == nil && reply.Rcode == dns.RcodeNameError)
	switch {
	case err == nil && slices.ContainsFunc(reply.Answer, isForged):
		c.misses = 0
		c.failure = errCredulous
		if isRoot {
			c.failure = fmt.Errorf("%w; for the root of a trial, give --island", errCredulous)
		}
	case err == nil && f.given.Load() && reply.Rcode == dns.RcodeServerFailure:
		c.misses = 0
		c.failure = nil
		c.refusedAt = time.Now()
	default:
		c.noteMiss(f)
	}
	if c.failure == nil && c.refusedAt.IsZero() {
		return errUnproven
	}
	return c.failure
}

// noteMiss takes a try that has shown nothing. A sound resolver may answer from its cache for canaryTTL, which proofLasts covers.
func (c *forgeryCheck) noteMiss(f *forgery) {
	if c.misses == 0 {
		c.missedAt = time.Now()
	}
	c.misses++
	switch {
	case c.misses < maxMisses:
	case f.truncated.Load() && !f.given.Load() && !c.wasDenied.Load():
		c.failure = errNoTCP
	case c.failure == nil && time.Since(c.missedAt) > proofLasts:
		c.failure = errUnproven
	}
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
