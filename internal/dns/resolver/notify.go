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
