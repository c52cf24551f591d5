package resolver

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
)

const firstRetry, longestRetry = 250 * time.Millisecond, 30 * time.Second

// notify tells one DNS server of each new zone, until it acknowledges.
func (r *Resolver) notify(ctx context.Context, target netip.AddrPort, changed <-chan struct{}) {
	// Servers take NOTIFY only from the address that they transfer from.
	c := dns.Client{Dialer: &net.Dialer{LocalAddr: &net.UDPAddr{IP: r.port.Addr().IP}, Timeout: time.Second}}
	var retry <-chan time.Time
	for pause := firstRetry; ; {
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-retry:
		}
		retry = nil
		v := r.serving()
		if v == nil {
			continue
		}
		request := new(dns.Msg).SetNotify(v.apex.String())
		request.Answer = []dns.RR{zone.Opaque(v.soaIn(v.snapshot))}
		reply, _, err := c.ExchangeContext(ctx, request, target.String())
		if err == nil && reply.Rcode != dns.RcodeSuccess {
			err = fmt.Errorf("it answered %s", dns.RcodeToString[reply.Rcode])
		}
		if err == nil || ctx.Err() != nil {
			pause = firstRetry
			continue
		}
		if pause == firstRetry {
			r.config.Log.Warn("cannot notify a DNS server; still trying", "address", target, "reason", err)
		}
		retry, pause = time.After(pause), min(2*pause, longestRetry)
	}
}
