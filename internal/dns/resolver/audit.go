package resolver

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
)

// audit keeps asking one DNS server what it holds. A completed transfer shows little: the
// server may die after it, or refuse the zone, as BIND does for a wildcard NS record.
func (r *Resolver) audit(ctx context.Context, server *dnsServer) {
	var held uint32 // the serial of the last answer
	for more := true; more; more = sleep(ctx, r.checkEvery()) {
		v, asked := r.serving(), time.Now()
		if v == nil {
			continue
		}
		serial, holds := r.ask(ctx, server, v)
		if holds && server.inspect(ctx, v) {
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

// ask reports whether a DNS server answers from a copy of the zone, and that copy's serial.
// If the server does not tell the serial, it is taken to be that of v.
func (r *Resolver) ask(ctx context.Context, server *dnsServer, v *version) (serial uint32, holds bool) {
	request := new(dns.Msg).SetQuestion(v.apex.String(), dns.TypeSOA)
	request.RecursionDesired = false
	reply, err := dns.ExchangeContext(ctx, request, server.address.String())
	if err != nil {
		return 0, false
	}
	if serial, ok := serialIn(reply.Answer); ok && reply.Authoritative {
		return serial, true
	}
	if !r.served.state().Known {
		return 0, false // it may still send the next question to the root servers
	}
	if server.validates.Load() && v.hasLapsed(time.Now()) {
		return v.soa.Serial, true // it would keep an expired denial that it is asked for in its time of grace
	}
	// Unbound does not answer for its copy. But it needs that to resolve a name that is
	// in no cache. The type is one for which no alias is followed.
	request.SetQuestion(v.below("halden-"+rand.Text()+"."), dns.TypeCNAME)
	request.CheckingDisabled = true
	reply, err = dns.ExchangeContext(ctx, request, server.address.String())
	if err != nil || reply.Rcode != dns.RcodeSuccess && reply.Rcode != dns.RcodeNameError {
		return 0, false
	}
	// The SOA record of a denial may come from a cache, so only a higher serial says anything.
	if serial, ok := serialIn(reply.Ns); ok && zone.Newer(serial, v.soa.Serial) {
		return serial, true
	}
	return v.soa.Serial, true
}

func serialIn(section []dns.RR) (serial uint32, ok bool) {
	for _, rr := range section {
		if soa, ok := rr.(*dns.SOA); ok {
			return soa.Serial, true
		}
	}
	return 0, false
}
