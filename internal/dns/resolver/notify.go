package resolver

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

const firstRetry, longestRetry = 250 * time.Millisecond, 30 * time.Second

// A dnsServer is one that takes the zone.
type dnsServer struct {
	address netip.AddrPort
	changed chan struct{} // holds a value while there is a zone to announce
	// stalled is nil, or the time since which it has answered with one serial that is not current.
	stalled atomic.Pointer[time.Time]
}

// notify tells one DNS server of each new zone, until the zone has been taken. An
// acknowledgement is not enough: Unbound gives one and does nothing if the serial is not
// newer than the one that it holds, even while it is fetching another.
func (r *Resolver) notify(ctx context.Context, server *dnsServer) {
	// Servers take NOTIFY only from the address that they transfer from.
	c := dns.Client{Dialer: &net.Dialer{LocalAddr: &net.UDPAddr{IP: r.port.Addr().IP}, Timeout: time.Second}}
	var retry <-chan time.Time
	var err error // of the last NOTIFY
	for pause := firstRetry; ; {
		select {
		case <-ctx.Done():
			return
		case <-server.changed:
			pause = firstRetry
		case <-retry:
			if v := r.serving(); v != nil && err == nil && r.served.taken(v) {
				continue
			}
		}
		retry = nil
		v := r.serving()
		if v == nil {
			continue
		}
		request := new(dns.Msg).SetNotify(v.apex.String())
		request.Answer = []dns.RR{zone.Opaque(v.soaIn(v.snapshot))}
		failed := err != nil
		var reply *dns.Msg
		if reply, _, err = c.ExchangeContext(ctx, request, server.address.String()); err == nil && reply.Rcode != dns.RcodeSuccess {
			err = fmt.Errorf("it answered %s", dns.RcodeToString[reply.Rcode])
		}
		if err != nil && !failed && ctx.Err() == nil {
			r.config.Log.Warn("cannot notify a DNS server; still trying", "address", server.address, "reason", err)
		}
		retry, pause = time.After(pause), min(2*pause, longestRetry)
	}
}

// audit asks one DNS server for its serial until it has the current one, since a server
// can take a whole transfer and then refuse the zone, as BIND does for a wildcard NS
// record. Unbound does not answer for its copy, and is judged by its transfers alone.
func (r *Resolver) audit(ctx context.Context, server *dnsServer) {
	var settled snapshot.Hash // the last zone that needs no more asking
	var held uint32           // the serial of the last answer
	for sleep(ctx, r.checkEvery()) {
		v := r.serving()
		if v == nil || v.snapshot.Root() == settled {
			continue
		}
		request := new(dns.Msg).SetQuestion(v.apex.String(), dns.TypeSOA)
		request.RecursionDesired = false
		reply, err := dns.ExchangeContext(ctx, request, server.address.String())
		if err != nil {
			continue
		}
		soa := v.soa
		for _, rr := range reply.Answer {
			if theirs, ok := rr.(*dns.SOA); ok && reply.Authoritative {
				soa = theirs
			}
		}
		if settled = (snapshot.Hash{}); soa.Serial == v.soa.Serial {
			settled = v.snapshot.Root()
			server.stalled.Store(nil)
		} else if soa.Serial != held || server.stalled.Load() == nil {
			server.stalled.Store(new(time.Now()))
		}
		held = soa.Serial
	}
}
