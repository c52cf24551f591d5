package resolver

import (
	"context"
	"time"

	"github.com/miekg/dns"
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

// ask reports whether a DNS server answers for the zone, and from which serial. It notes the server's way.
// If the server does not tell the serial, it is taken to be that of v.
func (r *Resolver) ask(ctx context.Context, server *dnsServer, v *version) (serial uint32, holds bool) {
	request := new(dns.Msg).SetQuestion(v.apex.String(), dns.TypeSOA)
	request.RecursionDesired = false
	reply, err := dns.ExchangeContext(ctx, request, server.address.String())
	if err != nil {
		return 0, false
	}
	if serial, ok := serialIn(reply.Answer); ok && reply.Authoritative {
		r.noteWay(server, copies)
		return serial, true
	}
	if server.validates.Load() && v.hasLapsed(time.Now()) {
		return v.soa.Serial, true // it would keep an expired denial that it is asked for in its time of grace
	}
	// The type is one for which no alias is followed.
	arrived := r.canaries.release(v, func(name string) {
		request.SetQuestion(name, dns.TypeCNAME)
		request.CheckingDisabled = true
		reply, err = dns.ExchangeContext(ctx, request, server.address.String())
	}) != nil
	answers := err == nil && (reply.Rcode == dns.RcodeSuccess || reply.Rcode == dns.RcodeNameError)
	if arrived {
		r.noteWay(server, asks)
	} else if answers {
		r.noteWay(server, bypasses)
	}
	return v.soa.Serial, answers
}

// noteWay has no transfer waited for to a DNS server that asks.
func (r *Resolver) noteWay(server *dnsServer, way int32) {
	if (server.way.Swap(way) == asks) != (way == asks) {
		r.served.expect(r.secondaries)
	}
}

// secondaries counts the DNS servers that take transfers, as far as is known.
func (r *Resolver) secondaries() (n int) {
	for _, server := range r.servers {
		if server.way.Load() != asks {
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
