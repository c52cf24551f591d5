package resolver

import (
	"context"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
)

// audit keeps asking one DNS server what it holds. A completed transfer shows little: the
// server may die after it, or refuse the zone, as BIND does for a wildcard NS record.
func (r *Resolver) audit(ctx context.Context, server *dnsServer) {
	var held uint32 // the serial of the last answer
	var guarded bool
	var guardAsked time.Time
	for more := true; more; more = sleep(ctx, r.checkEvery()) {
		v, asked := r.serving(), time.Now()
		if v == nil {
			continue
		}
		if !guarded || time.Since(guardAsked) > askGuardEvery {
			guarded, guardAsked = r.askGuard(ctx, v) == none, asked
		}
		serial, holds := r.ask(ctx, server, v, guarded)
		if holds && r.inspect(ctx, server, v, guarded) {
			server.answered.Store(&asked)
		}
		switch {
		case holds && serial == v.soa.Serial:
			server.stalled.Store(nil)
		case holds && serial != held, server.stalled.Load() == nil:
			server.stalled.Store(&asked)
		}
		if holds {
			held = serial
		}
	}
}

// ask reports whether a DNS server answers from the zone, through the guard or from a copy, and with which serial.
// If the server does not tell the serial, it is taken to be that of v.
func (r *Resolver) ask(ctx context.Context, server *dnsServer, v *version, guarded bool) (serial uint32, holds bool) {
	request := new(dns.Msg).SetQuestion(v.apex.String(), dns.TypeSOA)
	request.RecursionDesired = false
	reply, err := dns.ExchangeContext(ctx, request, server.address.String())
	if err != nil {
		return 0, false
	}
	if serial, ok := serialIn(reply.Answer); ok && reply.Authoritative {
		r.noteAsks(server, false)
		return serial, true
	}
	if guarded {
		r.noteAsks(server, true)
		return v.soa.Serial, true
	}
	known := r.served.state().Known
	if server.validates.Load() && v.hasLapsed(time.Now()) {
		return v.soa.Serial, true // it would keep an expired denial that it is asked for in its time of grace
	}
	// Unbound does not answer for its copy. But it needs that, or its stub zone, to resolve a name
	// that is in no cache. The type is one for which no alias is followed.
	arrived := r.canaries.release(v, func(name string) {
		request.SetQuestion(name, dns.TypeCNAME)
		request.CheckingDisabled = true
		reply, err = dns.ExchangeContext(ctx, request, server.address.String())
	}) != nil
	if arrived || err == nil {
		r.noteAsks(server, arrived)
	}
	if !known && !arrived {
		return 0, false // the answer may have come from the zone's own servers
	}
	if err != nil || reply.Rcode != dns.RcodeSuccess && reply.Rcode != dns.RcodeNameError {
		return 0, false
	}
	// The SOA record of a denial may come from a cache, so only a higher serial says anything.
	if serial, ok := serialIn(reply.Ns); ok && !arrived && zone.Newer(serial, v.soa.Serial) {
		return serial, true
	}
	return v.soa.Serial, true
}

// noteAsks records whether a DNS server asks here for each name. No transfer to such a one is waited for.
func (r *Resolver) noteAsks(server *dnsServer, asks bool) {
	if server.asks.Swap(asks) != asks {
		r.served.expect(r.secondaries)
	}
}

// secondaries counts the DNS servers that take transfers, as far as is known.
func (r *Resolver) secondaries() (n int) {
	for _, server := range r.servers {
		if !server.asks.Load() {
			n++
		}
	}
	return n
}

// allAsk reports whether there are DNS servers, and none holds a copy of its own.
func (r *Resolver) allAsk() bool { return len(r.servers) > 0 && r.secondaries() == 0 }

func serialIn(section []dns.RR) (serial uint32, ok bool) {
	for _, rr := range section {
		if soa, ok := rr.(*dns.SOA); ok {
			return soa.Serial, true
		}
	}
	return 0, false
}
