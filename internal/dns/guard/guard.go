package guard

import (
	"errors"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/time/rate"

	"halden.example/halden/snapshot"
)

const (
	// lookupWait is how long a question to an unknown address waits for the lookups that say whose that is.
	lookupWait = time.Second
	// cacheWait is enough for what the resolver has in its cache.
	cacheWait = 50 * time.Millisecond
	// repeatWithin is how soon after a referral another question to a parent may mean that the referral was of no use.
	repeatWithin = 5 * time.Second
	// maxDetour bounds the servers that the guard asks for one question.
	maxDetour = 12
	// unguardedTTL is how long, in seconds, an answer outlasts the log's silence under --on-stale dnssec.
	unguardedTTL = 60
)

// A Guard decides what the resolver gets for each of its questions.
type Guard struct {
	zones       []*zone // the deepest first
	addresses   addressBook
	lookups     lookups
	client      source // the resolver, as its clients have it
	learned     cache[learnedKey, *serverSet]
	comparisons comparisons // while observing
	// exchange puts a request to a server. See [upstream.exchange].
	exchange func(r *request, server netip.Addr) (*message, int, error)

	log     *slog.Logger
	lines   *rate.Limiter // of the log, for what may happen with every question
	metrics *metrics
}

func newGuard(zones []*zone, resolver source, log *slog.Logger) *Guard {
	slices.SortStableFunc(zones, func(a, b *zone) int { return len(b.apex) - len(a.apex) })
	return &Guard{
		zones:       zones,
		client:      resolver,
		lookups:     lookups{resolver: resolver, running: map[addressKey]chan struct{}{}},
		comparisons: comparisons{running: map[*request]comparison{}},
		log:         log,
		lines:       rate.NewLimiter(10, 200),
		metrics:     newMetrics(),
	}
}

// zoneFor returns the deepest guarded zone whose question this is, or nil.
func (g *Guard) zoneFor(r *request) *zone {
	for _, z := range g.zones {
		if z.apex.Within(r.name) {
			z.noteParent(r.to)
		}
	}
	for _, z := range g.zones {
		if r.isFor(z.apex) {
			return z
		}
	}
	return nil
}

// zoneOf returns the deepest guarded zone that holds a name, or nil.
func (g *Guard) zoneOf(name snapshot.Name) *zone {
	for _, z := range g.zones {
		if name.Within(z.apex) {
			return z
		}
	}
	return nil
}

// answer returns the reply that the resolver gets, or nil if it gets none.
func (g *Guard) answer(r *request) *message {
	if r.Opcode != dns.OpcodeQuery {
		return g.relay(r)
	}
	if r.isTransfer() && g.overlaps(r.name) {
		return g.refuse(r, dns.RcodeRefused, errTransfer)
	}
	z := g.zoneFor(r)
	if z == nil {
		g.metrics.outside.Inc()
		reply := g.screened(r, nil, g.ask(r, r.to))
		if reply != nil {
			g.learnOutside(r, reply)
		}
		return reply
	}
	if r.Question[0].Qclass != dns.ClassINET {
		return r.failure(dns.RcodeRefused)
	}
	if forged := z.forge(r); forged != nil {
		return forged
	}
	reply := g.answerInZone(r, z)
	if reply != nil && !reply.cosigned {
		z.endWithUnguarded(reply)
	}
	return g.screened(r, z, reply)
}

var (
	errTransfer  = errors.New("the guard cannot check a transfer of this zone: declare its primary under pass")
	errForwarded = errors.New("the resolver forwards to a server that the delegation does not lead to: declare it under pass")
	errNoServer  = errors.New("no server that the delegation leads to answers")
)

// overlaps reports whether the zone at a name holds records of a guarded zone, or could.
func (g *Guard) overlaps(name snapshot.Name) bool {
	return slices.ContainsFunc(g.zones, func(z *zone) bool { return name.Within(z.apex) || z.apex.Within(name) })
}

// screened keeps a reply to a question of one zone, or of none, from speaking for any other.
func (g *Guard) screened(r *request, asked *zone, reply *message) *message {
	if reply == nil {
		return nil
	}
	for _, z := range g.zones {
		if asked != nil && asked.apex.Within(z.apex) {
			continue
		}
		if err := z.screenOutsider(r, reply); err != nil {
			return g.refuse(r, dns.RcodeServerFailure, err)
		}
	}
	g.suspectParents(reply)
	return reply
}

// A referral is one that the guard gave the resolver.
type referral struct {
	name   snapshot.Name
	rrtype uint16
	at     time.Time
	from   []netip.Addr // the addresses that have given it and those just before it, the last first
}

// maxReferrers covers two questions to each address of 13 servers.
const maxReferrers = 52

// noteReferral takes the request that the resolver is given the delegation for.
func (d *delegation) noteReferral(r *request) {
	from := []netip.Addr{r.to}
	last := d.referred.Load()
	if last != nil && time.Since(last.at) < repeatWithin {
		from = append(from, last.from[:min(len(last.from), maxReferrers-1)]...)
	}
	d.referred.Store(&referral{r.name, r.rrtype, time.Now(), from})
}

// timesFrom counts how often an address has lately given the referral.
func (f *referral) timesFrom(address netip.Addr) (times int) {
	for _, from := range f.from {
		if from == address {
			times++
		}
	}
	return times
}

func (g *Guard) answerInZone(r *request, z *zone) *message {
	d := z.lastDelegation(r)
	isToChild := d != nil && g.setOf(r.to, g.setsFor(r, d)) != nil
	if isToChild && !d.needsRefresh() {
		return g.askChild(r, z, d)
	}
	cosigned, latest, err := z.consult(r, d)
	if isToChild {
		d.refreshing.Store(false)
	}
	switch {
	case errors.Is(err, errUnguarded):
		z.prove(r, err)
		return g.askUnguarded(r, z)
	case err != nil && (d == nil || !isToChild && z.isParent(r.to)):
		if denial := z.lastNoDS(r); denial != nil {
			return denial
		}
		return g.fail(r, z, err)
	case err != nil:
		// The resolver still has the delegation, and would go on using it if the zone's own servers were down.
		return g.askChild(r, z, d)
	case latest != nil && (!g.expectsReferral(r, z, latest) || r.RecursionDesired):
		return g.askChild(r, z, latest)
	case latest != nil:
		latest.noteReferral(r)
	}
	return g.fromLog(r, z, cosigned)
}

// needsRefresh is true for one caller at a time, who must then clear d.refreshing. The others go on with d meanwhile.
func (d *delegation) needsRefresh() bool {
	return time.Since(d.readAt) >= freshFor && d.refreshing.CompareAndSwap(false, true)
}

func (g *Guard) fromLog(r *request, z *zone, cosigned *message) *message {
	g.metrics.fromLog.Inc()
	if err := z.admitDenial(r, cosigned); err != nil {
		return g.refuse(r, dns.RcodeServerFailure, err)
	}
	z.prove(r, nil)
	if r.to == stubAddress {
		g.surveyParents(z) // now, since a silent log cannot say who stands in for the stub
	}
	z.keepCanaryUncached(r, cosigned)
	return r.adopt(cosigned)
}

// expectsReferral reports whether the resolver takes the address for a parent, and not for a server of the child.
func (g *Guard) expectsReferral(r *request, z *zone, d *delegation) bool {
	sets := g.setsFor(r, d)
	isChilds := func() bool { return g.setOf(r.to, sets) != nil }
	if isChilds() {
		return false
	}
	if !z.isParent(r.to) {
		placed := func() bool { return isChilds() || z.isParent(r.to) }
		searches := append(g.lookUpServers(r, sets, typeOf(r.to)), g.surveyParents(z))
		await(searches, lookupWait, placed)
		return !isChilds() && z.isParent(r.to)
	}
	// A parent may also serve the child, under a name that has not been looked up.
	if g.mayBeServer(r.to, sets) {
		await(g.lookUpServers(r, sets, typeOf(r.to)), lookupWait, isChilds)
	}
	// If the guard has forgotten such a name, or a deeper zone on a parent, the resolver comes straight back from its referral.
	last := d.referred.Load()
	cameBack := last != nil && time.Since(last.at) < repeatWithin
	// BIND and PowerDNS do not come back. A trace costs the resolver nothing, so it need not wait for that.
	isTraceable := func(s server) bool { return len(s.glue) == 0 && g.zoneOf(s.name) != nil }
	if cameBack || r.to != stubAddress && slices.ContainsFunc(d.servers, isTraceable) {
		await(g.lookUpServers(r, sets, typeOf(r.to)), cacheWait, isChilds)
	}
	isRepeat := cameBack && last.name == r.name && last.rrtype == r.rrtype && r.name != d.zone && !r.overTCP
	// The stub serves no child. And Unbound takes a referral without a proof only once it has tried each of the parent's addresses.
	if isRepeat && (r.to == stubAddress || d.lacksProof && last.timesFrom(r.to) < 2) {
		isRepeat = false
	}
	return !isChilds() && !isRepeat
}

// askChild puts the request to its address if the delegation leads there, and otherwise to servers to which it does.
func (g *Guard) askChild(r *request, z *zone, d *delegation) *message {
	if err := z.admitDomain(d); err != nil {
		return g.refuse(r, dns.RcodeServerFailure, err)
	}
	set := g.setOf(r.to, g.setsFor(r, d))
	if set == nil && r.RecursionDesired {
		return g.refuse(r, dns.RcodeRefused, errForwarded)
	}
	if set == nil {
		return g.detour(r, d)
	}
	g.metrics.toChild.Inc()
	reply := g.ask(r, r.to)
	if reply == nil {
		return nil
	}
	err := screenChild(reply, d.zone, set.zone)
	if errors.Is(err, errSpeaksAsParent) {
		cosigned, _, err := z.consult(r, d)
		if err != nil {
			return g.fail(r, z, err)
		}
		return r.adopt(cosigned)
	}
	if err != nil {
		return g.refuse(r, dns.RcodeServerFailure, err)
	}
	g.learn(r, set, reply)
	return reply
}

// detour answers for an address that the delegation does not lead to: it has changed, or the guard has forgotten the way.
// The guard does not know for which zone the resolver takes that address, so it follows referrals to their end.
func (g *Guard) detour(r *request, d *delegation) *message {
	g.metrics.detours.Inc()
	reply, err := g.follow(r, d)
	if err != nil {
		return g.refuse(r, dns.RcodeServerFailure, err)
	}
	return reply
}

// follow returns the reply at which a delegation's referrals end, or nil for silence.
// It waits for one server at a time, since the resolver asks again if that one is silent.
func (g *Guard) follow(r *request, d *delegation) (*message, error) {
	var tried []netip.Addr
	var complaint *message // about the form of the question, which the resolver can change
	for range maxDetour {
		sets := g.setsFor(r, d)
		zone := sets[len(sets)-1].zone
		sets = slices.DeleteFunc(sets, func(set *serverSet) bool { return set.zone != zone })
		server := g.nextServer(r, sets, tried)
		set := g.setOf(server, sets)
		if set == nil || r.isOwn && !r.maySendOwn() {
			break
		}
		tried = append(tried, server)
		reply := g.ask(r, server)
		if reply == nil {
			return nil, nil
		}
		if reply.Rcode == dns.RcodeBadCookie || reply.Rcode == dns.RcodeFormatError {
			complaint = reply
		}
		if reply.isFailure() || screenChild(reply, d.zone, zone) != nil {
			continue
		}
		g.learn(r, set, reply)
		referral := reply.referral()
		if referral == "" {
			return reply, nil
		}
		if isBelow(referral, zone) && r.isFor(referral) {
			tried = nil
		}
	}
	if complaint != nil {
		return complaint, nil
	}
	return nil, errNoServer
}

// nextServer picks an address of the sets' servers that has not been tried, or returns the zero address.
func (g *Guard) nextServer(r *request, sets []*serverSet, tried []netip.Addr) netip.Addr {
	var untried []netip.Addr
	hasOne := func() bool {
		untried = slices.DeleteFunc(g.addressesOf(sets), func(a netip.Addr) bool { return slices.Contains(tried, a) })
		return len(untried) > 0
	}
	// Some lookups fail, or only show that a name is an alias, and others may then be begun.
	for range maxAliases {
		if hasOne() {
			break
		}
		begun := append(g.lookUpServers(r, sets, dns.TypeA), g.lookUpServers(r, sets, dns.TypeAAAA)...)
		if !await(begun, lookupWait, hasOne) {
			break
		}
	}
	if !hasOne() {
		return netip.Addr{}
	}
	// The resolver knows better which of them is near.
	if slices.Contains(untried, r.to) {
		return r.to
	}
	return untried[0]
}

// askUnguarded is for a zone whose operator has chosen ordinary DNSSEC while the log is silent.
func (g *Guard) askUnguarded(r *request, z *zone) *message {
	g.metrics.unguarded.Inc()
	server, ok := z.inPlaceOf(r.to)
	if !ok {
		return g.refuse(r, dns.RcodeServerFailure, errors.New("the guard has not learned the zone's servers"))
	}
	var reply *message
	if i := slices.IndexFunc(g.zones, func(outer *zone) bool { return isBelow(z.apex, outer.apex) }); i >= 0 {
		// The zone is then an ordinary child of the guarded zone above it.
		redirected := *r
		redirected.to = server
		reply = g.answerInZone(&redirected, g.zones[i])
	} else {
		reply = g.ask(r, server)
	}
	z.unguardedAt.Store(time.Now().UnixNano())
	if reply != nil {
		reply.capTTLs(unguardedTTL, anyRecord)
	}
	return reply
}

// endWithUnguarded makes a reply expire with the last unguarded one, which may have been a false DS record that now vouches for it.
// For as long again the TTL is 0, since a resolver may keep a record a little longer.
func (z *zone) endWithUnguarded(reply *message) {
	elapsed := int64(time.Since(time.Unix(0, z.unguardedAt.Load())) / time.Second)
	if elapsed < 2*unguardedTTL {
		reply.capTTLs(uint32(max(0, unguardedTTL-elapsed)), anyRecord)
	}
}

// ask returns a server's reply with its records read, or the guard's stand-in for a failure, or nil for silence.
func (g *Guard) ask(r *request, server netip.Addr) *message {
	if server == stubAddress {
		return r.failure(dns.RcodeRefused)
	}
	reply, at, err := g.exchange(r, server)
	switch {
	case err != nil:
		return g.standIn(r, err)
	case reply.Truncated:
		return r.truncated()
	case reply.parseRecords(at) != nil:
		return g.refuse(r, dns.RcodeServerFailure, errMalformed)
	case reply.Rcode > 15 && reply.Rcode != dns.RcodeBadVers && reply.Rcode != dns.RcodeBadCookie:
		// Most resolvers read only the four bits in the header, which may say NXDOMAIN.
		return r.failure(dns.RcodeServerFailure)
	case reply.isFailure():
		reply.drop(anyRecord)
	}
	if err := checkWildcards(reply); err != nil {
		return g.refuse(r, dns.RcodeServerFailure, err)
	}
	return reply
}

// relay returns a server's reply unread.
func (g *Guard) relay(r *request) *message {
	reply, _, err := g.exchange(r, r.to)
	if err != nil {
		return g.standIn(r, err)
	}
	reply.unread = true
	return reply
}

// standIn returns what the resolver gets if an exchange has failed.
func (g *Guard) standIn(r *request, err error) *message {
	switch {
	case isSilence(err):
		return nil
	case errors.Is(err, errSpoofed):
		g.metrics.mismatched.Inc()
		return r.truncated()
	}
	failure := r.failure(dns.RcodeServerFailure)
	failure.bounced = isUndelivered(err)
	return failure
}

// refuse answers with a code, for what a rule forbids.
func (g *Guard) refuse(r *request, rcode int, reason error) *message {
	g.metrics.refused.Inc()
	g.report("refused", r, reason)
	return r.failure(rcode)
}

// fail answers SERVFAIL, because the log cannot be asked.
func (g *Guard) fail(r *request, z *zone, reason error) *message {
	g.metrics.failed.Inc()
	z.prove(r, reason)
	g.report("the log cannot be asked", r, reason)
	return r.failure(dns.RcodeServerFailure)
}

func (g *Guard) report(what string, r *request, reason error) {
	if g.lines.Allow() {
		g.log.Warn(what, "name", r.name, "type", dns.Type(r.rrtype), "server", r.to, "reason", reason)
	}
}
