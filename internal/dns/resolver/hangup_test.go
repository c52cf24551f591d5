package resolver

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/dnsserver"
)

// A DNS server gives up while the resolver is held up, which then answers into a closed connection.
func TestATransferToAServerThatHasHungUpDoesNotCount(t *testing.T) {
	l := newLog()
	r := run(t, configFor(t, l, l.Serve(t)))
	r.reaches(1)
	v := r.serving()

	r.served.mu.Lock()
	conn := must(dns.Dial("tcp", r.Addr()))
	must(0, conn.WriteMsg(new(dns.Msg).SetAxfr(".")))
	conn.Close()
	r.served.mu.Unlock()
	eventually(t, "the transfer begin", func() bool { return r.served.state().Sent.Number != 0 })
	time.Sleep(200 * time.Millisecond) // for it to end
	if r.served.taken(v) {
		t.Error("it counts as taken")
	}
	if r.transfer(0); !r.served.taken(v) {
		t.Error("the next one does not count")
	}
}

func TestNotifyGoesOnAfterATransfer(t *testing.T) {
	l, port := newLog(), must(dnsserver.Listen("127.0.0.1:0"))
	var heard atomic.Int32
	go port.Serve(t.Context(), dns.HandlerFunc(func(w dns.ResponseWriter, request *dns.Msg) {
		if request.Opcode == dns.OpcodeNotify {
			heard.Add(1)
		}
		w.WriteMsg(new(dns.Msg).SetReply(request))
	}), nil)
	config := configFor(t, l, l.Serve(t))
	config.Notify, config.MaxAge = []netip.AddrPort{port.Addr().AddrPort()}, 2*time.Second
	r := run(t, config)
	eventually(t, "a transfer", func() bool { r.reaches(l.Publish().Number); return r.transfer(0) != notServing })
	before := heard.Load() // one more may be on its way
	eventually(t, "reminders", func() bool { r.reaches(l.Publish().Number); return heard.Load() >= before+2 })
}
