package guard

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/dnsserver"
	"halden.example/halden/snapshot"
)

const (
	// logTimeout covers a light resolver's round trips to a far server.
	logTimeout = 3 * time.Second
	// asideTimeout is how long a reply from elsewhere waits for the log's word on a record in it.
	asideTimeout = 300 * time.Millisecond
	// freshFor is how long a delegation is used without asking again. The log has one statement a second.
	freshFor = time.Second
)

// errUnguarded says that "halden resolver --on-stale dnssec" has given up on the log.
var errUnguarded = errors.New("the log is silent, and the zone falls back to ordinary DNSSEC")

// A zone is a guarded zone, as its log has it.
type zone struct {
	apex   snapshot.Name
	island bool
	log    source

	cuts        cache[snapshot.Name, *delegation]
	parents     cache[netip.Addr, time.Time] // servers of this zone or of one above, each with when that was last seen
	own         atomic.Pointer[[]netip.Addr] // the addresses of the zone's own servers at the last survey, or nil
	soa         atomic.Pointer[signedSOA]    // the last that a light resolver gave, or nil
	keys        atomic.Pointer[keySet]       // the last that the log gave, or nil
	silentAt    atomic.Int64                 // when a question for another zone's sake last went unanswered, in Unix nanoseconds
	unguardedAt atomic.Int64                 // when a reply last passed unguarded, in Unix nanoseconds
	surveyed    atomic.Pointer[survey]       // the latest search for parents, or nil
	lastProof   atomic.Pointer[proof]        // of the resolver's last question that only the zone can answer, or nil
	optOuts     optOuts
	forgery     forgeryCheck
}

// ask returns the cosigned answer to a question.
func (z *zone) ask(name snapshot.Name, rrtype uint16, dnssec bool, timeout time.Duration) (*message, error) {
	m, err := z.log.ask(name, rrtype, dnssec, timeout)
	switch {
	case err != nil:
		return nil, fmt.Errorf("halden resolver for %v: %w", z.apex, err)
	case m.Rcode == dns.RcodeRefused && dnsserver.HasExtendedError(&m.Msg, dns.ExtendedErrorCodeNotAuthoritative):
		return nil, errUnguarded
	case m.isFailure() && !m.isUndecided():
		return nil, fmt.Errorf("halden resolver for %v answers %s", z.apex, dns.RcodeToString[m.Rcode])
	}
	m.cosigned = true
	return m, nil
}

// isUndecided reports whether a light resolver has proved that no delegation holds the name, and cannot say if the name exists.
// That is an answer and no outage, or the guard would go on using a delegation that has been removed.
func (m *message) isUndecided() bool {
	return dnsserver.HasExtendedError(&m.Msg, dns.ExtendedErrorCodeNotSupported)
}

// askAside is for a reply about another zone, which a hung "halden resolver" must not hold up for long.
func (z *zone) askAside(name snapshot.Name, rrtype uint16) (*message, error) {
	began := time.Now()
	if began.Sub(time.Unix(0, z.silentAt.Load())) < freshFor {
		return nil, errNoAnswer
	}
	m, err := z.ask(name, rrtype, true, asideTimeout)
	if err != nil && time.Since(began) >= asideTimeout {
		z.silentAt.Store(time.Now().UnixNano())
	}
	return m, err
}

// A delegation is a cut in the zone, as the log last gave it.
type delegation struct {
	*serverSet
	readAt     time.Time
	refreshing atomic.Bool              // one question is asking the log about it again
	referred   atomic.Pointer[referral] // the last time that the resolver was given it, or nil
	isUnsigned bool                     // its referral denies that it has a DS record
	lacksProof bool                     // a light resolver's referral has lost its NSEC3 records
	noDS       []dns.RR                 // a light resolver's proof that it has no DS record, or nil
}

// lastDelegation returns the delegation that holds the request's name, if the log has given it within its TTL.
func (z *zone) lastDelegation(r *request) *delegation {
	for name := r.name; len(name) > len(z.apex); name = name.Parent() {
		d := z.cuts.get(name)
		if d != nil && r.isFor(name) && time.Now().Before(d.expires) {
			return d
		}
	}
	return nil
}

// upholds reports whether a warrant is that of the present delegation, or of the last one while the log cannot be asked.
func (z *zone) upholds(w warrant) bool {
	if w.cut == "" {
		return true
	}
	d := z.cuts.get(w.cut)
	if d != nil && d.needsRefresh() {
		defer d.refreshing.Store(false)
		_, latest, err := z.consult(ownRequest(w.cut, dns.TypeNS), d)
		if err == nil {
			d = latest
		}
	}
	return d != nil && d.warrant == w
}

// consult asks the log, and returns its answer, and the delegation if that is a referral. last is the one that was known before.
func (z *zone) consult(r *request, last *delegation) (*message, *delegation, error) {
	// The guard needs the proofs itself. And "halden resolver" takes a question for the SOA record without DO for a secondary's.
	m, err := z.ask(r.name, r.rrtype, true, logTimeout)
	if err != nil {
		return nil, nil, err
	}
	if !r.wantsDNSSEC() {
		defer m.drop(func(rr dns.RR) bool { return isDNSSEC(rr) && (rr.Header().Rrtype != r.rrtype || ownerOf(rr) != r.name) })
	}
	if r.rrtype == dns.TypeDS && len(m.Answer) > 0 {
		z.forgetNoDS(r.name)
	}
	cut := m.referral()
	if cut != "" && !isBelow(cut, z.apex) {
		return nil, nil, fmt.Errorf("the log delegates %v, and so does not hold the zone %v", cut, z.apex)
	}
	if last != nil && last.zone != cut {
		z.cuts.forget(last.zone)
	}
	if cut == "" {
		return m, nil, nil
	}
	d := &delegation{serverSet: serversIn(m, cut, z.apex), readAt: time.Now(), isUnsigned: m.has(isDenial)}
	z.optOuts.signedBelow.forget(cut)
	if m.has(isUnchecked) {
		d.noDS = copies(m.Ns, func(rr dns.RR) bool { return coveredType(rr) != dns.TypeNS })
		z.readSOA()
	}
	// Unbound would keep a referral's NSEC3 records, if only until the second ends, and deny the DS record of any name whose hash
	// they stand for. Without them it asks.
	m.drop(func(rr dns.RR) bool { return coveredType(rr) == dns.TypeNSEC3 })
	d.lacksProof = d.noDS != nil && !m.has(isDenial)
	d.warrant = warrant{cut, d.digest()}
	if last != nil && last.zone == cut {
		d.referred.Store(last.referred.Load())
	}
	z.cuts.put(cut, d, d.bytes()+recordBytes*len(d.noDS))
	return m, d, nil
}

func isDNSSEC(rr dns.RR) bool {
	return slices.Contains([]uint16{dns.TypeRRSIG, dns.TypeNSEC, dns.TypeNSEC3, dns.TypeDS}, rr.Header().Rrtype)
}

// hasGlue reports whether the log has this address record.
func (z *zone) hasGlue(rr dns.RR) bool {
	address, ok := addressOf(rr)
	if !ok {
		return false
	}
	owner := ownerOf(rr)
	isSame := func(other dns.RR) bool {
		have, _ := addressOf(other)
		return have == address && ownerOf(other) == owner
	}
	shows := func(name snapshot.Name, rrtype uint16) bool {
		m, err := z.askAside(name, rrtype)
		return err == nil && (slices.ContainsFunc(m.Answer, isSame) || slices.ContainsFunc(m.Extra, isSame))
	}
	// The addresses of the zone's own servers may lie in a child that has other servers.
	return shows(owner, rr.Header().Rrtype) || shows(z.apex, dns.TypeNS)
}

// A keySet is the zone's DNSKEY records. It is empty if the zone is unsigned.
type keySet struct {
	keys   []*dns.DNSKEY
	readAt time.Time
}

// currentKeys returns the cosigned keys, or the last ones while the log cannot be asked, or nil if it never could be.
func (z *zone) currentKeys() *keySet {
	last := z.keys.Load()
	if last != nil && time.Since(last.readAt) < freshFor {
		return last
	}
	m, err := z.askAside(z.apex, dns.TypeDNSKEY)
	if err != nil {
		return last
	}
	return z.noteKeys(m)
}

// readKeys is for a reply about the zone itself, which may wait for the log as long as any other.
func (z *zone) readKeys() {
	if m, err := z.ask(z.apex, dns.TypeDNSKEY, true, logTimeout); err == nil {
		z.noteKeys(m)
	}
}

// noteKeys takes the log's answer to a question for the zone's keys.
func (z *zone) noteKeys(m *message) *keySet {
	set := &keySet{readAt: time.Now()}
	for _, rr := range m.Answer {
		if key, ok := rr.(*dns.DNSKEY); ok {
			set.keys = append(set.keys, key)
		}
	}
	z.keys.Store(set)
	return set
}
