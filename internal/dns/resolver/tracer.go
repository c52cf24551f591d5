package resolver

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/miekg/dns"
)

// BIND may try a forwarder first, and turn to the copy once that has refused. It then gives the right answer for the empty
// zone, but has stopped minimising the question. So a name on the way to the answer is not in its cache afterwards.

// These are in BIND's file. No forwarder covers the second, which so shows whether BIND minimises at all.
const emptyZone, controlZone = "_halden.", "_unforwarded_halden."

// A tracer is a question in each of those zones. Only [Resolver.audit] uses it.
type tracer struct {
	label     string    // of the name on the way; "" before the first
	sent      time.Time // of the questions below it
	forwarded bool      // what the last pair has shown
}

// tracerAge is long enough for a cached TTL to have fallen by two seconds.
const tracerAge = 3 * time.Second

// triesForwarder reports whether BIND was last seen to try a forwarder.
func (s *dnsServer) triesForwarder(ctx context.Context, v *version) bool {
	t := &s.tracer
	if time.Since(t.sent) < tracerAge {
		return t.forwarded
	}
	answered := true
	ttl := func(labels string) uint32 {
		request := new(dns.Msg).SetQuestion(v.below(labels), dns.TypeNS)
		request.CheckingDisabled = true
		reply, err := dns.ExchangeContext(ctx, request, s.address.String())
		if answered = answered && err == nil && len(reply.Ns) > 0; !answered {
			return 0
		}
		return reply.Ns[0].Header().Ttl
	}
	// The control is cached first and read last, so that it cannot outlast the other.
	last, next := t.label, rand.Text()+"."
	freshControl, fresh := ttl("a.b."+next+controlZone), ttl("a.b."+next+emptyZone)
	forwarded := last != "" && ttl(last+emptyZone)+1 >= fresh && ttl(last+controlZone)+1 < freshControl
	if *t = (tracer{sent: time.Now()}); answered {
		t.label, t.forwarded = next, forwarded
	}
	return t.forwarded
}
