package guard

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"halden.example/halden/snapshot"
)

// The guard looks a server up only if it has missed its address, as after a restart. It traces a name in a guarded zone itself,
// from the log down. For any other name it asks the resolver. Both are bounded, since a domain's servers choose the names.

const (
	// lookupTimeout is how long the resolver may work on one of the guard's questions.
	lookupTimeout = 5 * time.Second
	// lookupLasts is how long the outcome of a lookup spares another, unless its TTL is shorter.
	lookupLasts = time.Minute

	// A delegation, with all zones below it, may have the resolver look up lookupBurst names at once, and then lookupRate a second.
	// That is the bound on lookups that cause further ones.
	lookupBurst, lookupRate = 26, 2
	// maxAsking of all delegations' lookups may wait for the resolver.
	maxAsking = 128

	// maxTraces are begun at a time for one question. Each further question to an unknown address begins more.
	maxTraces = 3
	// maxOwnQuestions bounds all that is sent for the traces of one question, and for the traces that those need.
	maxOwnQuestions = 32
)

type lookups struct {
	resolver source
	due      cache[addressKey, time.Time]        // when a lookup may be repeated
	budgets  cache[snapshot.Name, *rate.Limiter] // by delegation
	asking   atomic.Int32

	mu      sync.Mutex
	running map[addressKey]chan struct{} // each is closed when its lookup ends
}

// beginLookup runs one, unless it is running or was done lately, or may says no. It returns its entry, or nil if it may soon be repeated.
// The channel is closed when it has ended, and is nil if there is nothing to wait for.
func (g *Guard) beginLookup(key addressKey, may func() bool, lookUp func() *addressEntry) <-chan struct{} {
	l := &g.lookups
	l.mu.Lock()
	defer l.mu.Unlock()
	if done := l.running[key]; done != nil {
		return done
	}
	if time.Now().Before(l.due.get(key)) || !may() {
		return nil
	}
	done := make(chan struct{})
	l.running[key] = done
	go func() {
		defer g.containPanic()
		defer l.end(key)
		entry := lookUp()
		due := time.Now().Add(freshFor)
		if entry != nil {
			due = earlier(entry.expires, time.Now().Add(lookupLasts))
		}
		l.due.put(key, due, len(key.name))
	}()
	return done
}

func (l *lookups) end(key addressKey) {
	l.mu.Lock()
	defer l.mu.Unlock()
	close(l.running[key])
	delete(l.running, key)
}

// mayAskFor spends one of a delegation's lookups, if it has any left. The caller holds l.mu.
func (l *lookups) mayAskFor(cut snapshot.Name) bool {
	budget := l.budgets.get(cut)
	if budget == nil {
		budget = rate.NewLimiter(lookupRate, lookupBurst)
		l.budgets.put(cut, budget, len(cut))
	}
	return l.asking.Load() < maxAsking && budget.Allow()
}

// lookUpServers begins to look up the sets' servers. Each channel is closed when one lookup has ended.
func (g *Guard) lookUpServers(r *request, sets []*serverSet, rrtype uint16) (begun []<-chan struct{}) {
	traces := 0
	for _, set := range slices.Backward(sets) {
		for _, i := range rand.Perm(len(set.servers)) {
			s := set.servers[i]
			entries, name := g.known(s.name, rrtype, set.warrant)
			isKnown := len(s.glue) > 0 || slices.ContainsFunc(entries, func(e *addressEntry) bool { return e.alias == "" })
			var done <-chan struct{}
			switch z := g.zoneOf(name); {
			case name.Within(r.name):
				// The resolver may be looking up this very name, and would wait for itself.
			case z == nil:
				done = g.askResolver(name, rrtype, set.cut)
			case !isKnown && traces < maxTraces:
				done = g.beginLookup(addressKey{name, rrtype, fromAnswer}, r.maySendOwn, func() *addressEntry { return g.trace(r.followUp(name, rrtype), z) })
				if done != nil {
					traces++
				}
			}
			if done != nil {
				begun = append(begun, done)
			}
		}
	}
	return begun
}

// askResolver begins to ask it for a name's addresses, at a delegation's cost. See [Guard.beginLookup].
func (g *Guard) askResolver(name snapshot.Name, rrtype uint16, cut snapshot.Name) <-chan struct{} {
	key := addressKey{name, rrtype, fromResolver}
	may := func() bool { return g.lookups.mayAskFor(cut) }
	return g.beginLookup(key, may, func() *addressEntry {
		entry := g.lookups.resolve(name, rrtype)
		if entry != nil {
			g.addresses.keep(key, entry)
		}
		return entry
	})
}

// resolve returns what the resolver says, or nil.
func (l *lookups) resolve(name snapshot.Name, rrtype uint16) *addressEntry {
	l.asking.Add(1)
	defer l.asking.Add(-1)
	m, err := l.resolver.ask(name, rrtype, false, lookupTimeout)
	if err != nil || m.isFailure() {
		return nil
	}
	return entryIn(m.Answer, rrtype)
}

// trace finds the addresses of a name in a guarded zone. It returns an entry only if there are none, since addresses can lose
// their warrant at any time, and must then be traced again.
func (g *Guard) trace(own *request, z *zone) *addressEntry {
	key := addressKey{own.name, own.rrtype, fromAnswer}
	last := z.lastDelegation(own)
	reply, d, err := z.consult(own, last)
	switch {
	case errors.Is(err, errUnguarded):
		if entry := g.lookups.resolve(own.name, own.rrtype); entry != nil {
			entry.expires = earlier(entry.expires, time.Now().Add(unguardedTTL*time.Second))
			g.addresses.keep(key, entry)
		}
		return nil
	case err != nil && last == nil:
		return nil
	case err != nil:
		reply, _ = g.follow(own, last)
	case d != nil:
		reply, _ = g.follow(own, d)
	case len(reply.Answer) > 0:
		g.addresses.keep(key, entryIn(reply.Answer, own.rrtype))
	}
	if reply == nil || reply.Truncated || reply.isFailure() || len(reply.Answer) > 0 {
		return nil
	}
	return entryIn(nil, own.rrtype)
}

// await returns once enough is known, all the channels are closed, or the time is up. It is false if the time was up.
func await(channels []<-chan struct{}, wait time.Duration, enough func() bool) bool {
	closed := make(chan struct{}, len(channels))
	for _, channel := range channels {
		go func() {
			<-channel
			closed <- struct{}{}
		}()
	}
	timeout := time.NewTimer(wait)
	defer timeout.Stop()
	for left := len(channels); left > 0 && !enough(); left-- {
		select {
		case <-closed:
		case <-timeout.C:
			return false
		}
	}
	return true
}
