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
)

const firstRetry, longestRetry = 250 * time.Millisecond, 30 * time.Second

// A dnsServer is one that takes the zone.
type dnsServer struct {
	address netip.AddrPort
	changed chan struct{} // holds a value while there is a zone to announce
	// stalled is nil, or the time since which it has shown no serial, or one that is not current.
	stalled atomic.Pointer[time.Time]
	// answered is when it was last asked a question that it answered from a copy of the zone, or nil.
	answered atomic.Pointer[time.Time]
	// flaw is what those answers showed: see [dnsServer.inspect]. It is set before answered is.
	flaw atomic.Pointer[trouble]
	// validates is whether it called the zone's keys valid in those answers.
	validates atomic.Bool
	// asks is whether it was last seen to ask for each name, through the guard or by a stub zone. It then takes no transfers.
	asks atomic.Bool
	// secondary is whether it was last seen to resolve nothing. Only such a server needs no guard.
	secondary atomic.Bool
}

// remindEvery is how often a server is told of a zone that it seems to have taken: in time for it to fetch that while its copy is fresh.
func (r *Resolver) remindEvery() time.Duration { return (r.freshFor() - r.config.Every) / 2 }

// notify tells one DNS server of each new zone, until the zone has been taken. An
// acknowledgement is not enough: Unbound gives one and does nothing if the serial is not
// newer than the one that it holds, even while it is fetching another. After that it goes on
// slowly, for a server may have given up a transfer that it was sent in full.
func (r *Resolver) notify(ctx context.Context, server *dnsServer) {
	// Servers take NOTIFY only from the address that they transfer from.
	c := dns.Client{Dialer: &net.Dialer{LocalAddr: &net.UDPAddr{IP: r.port.Addr().IP}, Timeout: time.Second}}
	var retry <-chan time.Time
	var sentAt time.Time // of the last NOTIFY
	var err error        // of that
	for pause := firstRetry; ; {
		select {
		case <-ctx.Done():
			return
		case <-server.changed:
			pause = firstRetry
		case <-retry:
			if v := r.serving(); v != nil && err == nil && r.served.taken(v) && time.Since(sentAt) < r.remindEvery() {
				retry = time.After(r.remindEvery() - time.Since(sentAt))
				continue
			}
		}
		retry = nil
		v := r.serving()
		if v == nil {
			continue
		}
		if server.asks.Load() {
			retry = time.After(r.remindEvery())
			continue
		}
		request := new(dns.Msg).SetNotify(v.apex.String())
		request.Answer = []dns.RR{zone.Opaque(v.soaIn(v.snapshot))}
		failed := err != nil
		sentAt = time.Now()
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
