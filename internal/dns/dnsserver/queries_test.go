package dnsserver

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

func must[T any](v T, err error) T { return testnet.Must(v, err) }

// A lastReply is an asker that keeps what it is sent.
type lastReply struct{ wire []byte }

func (l *lastReply) send(reply []byte) { l.wire = append([]byte(nil), reply...) }
func (l *lastReply) await() asker      { return l }

// Whatever is taken for a query, the library reads the same, and it reads the reply as the records that fit.
func FuzzQuery(f *testing.F) {
	f.Add(must(new(dns.Msg).SetQuestion("WWW.example.", dns.TypeA).Pack()), uint16(100))
	f.Add(must(new(dns.Msg).SetQuestion("example.", dns.TypeNS).SetEdns0(1232, true).Pack()), uint16(3))
	f.Add(must(new(dns.Msg).SetQuestion(".", dns.TypeNS).SetEdns0(100, false).Pack()), uint16(5001))
	f.Add(must(new(dns.Msg).SetQuestion("a.", dns.TypeNS).Pack()), uint16(600))
	f.Fuzz(func(t *testing.T, wire []byte, records uint16) {
		var q Query
		if !q.parse(wire, records%2 == 1) {
			return
		}
		sent := new(lastReply)
		q.asker = sent
		response, want := q.Defer().Respond(dns.RcodeSuccess, true), []string(nil)
		for i := range records {
			owner := must(snapshot.ParseName(fmt.Sprintf("n%d.example.", i/3)))
			record := snapshot.Record{Type: dns.TypeNS, TTL: uint32(i), Data: []byte("\x02Ns" + owner)}
			response.Add(Authority, owner, record)
			want = append(want, must(zone.RR(owner, record)).String())
		}
		response.Send()

		var request, reply dns.Msg
		if err := reply.Unpack(sent.wire); err != nil || len(sent.wire) > q.room || reply.Truncated != (len(reply.Ns) < len(want)) {
			t.Fatalf("%d bytes, %v: %v", len(sent.wire), err, &reply)
		}
		for i, rr := range reply.Ns {
			if rr.String() != want[i] {
				t.Fatalf("%v in place of %s", rr, want[i])
			}
		}
		if request.Unpack(wire) != nil {
			return // the library also reads the options
		}
		edns, question := request.IsEdns0(), request.Question[0]
		if must(snapshot.ParseName(question.Name)) != q.Name || question.Qtype != q.Type || q.EDNS != (edns != nil) || q.DNSSEC != (edns != nil && edns.Do()) {
			t.Fatalf("%+v from %v", q, &request)
		}
		if reply.Id != request.Id || reply.Question[0] != question || !reply.Response || (reply.IsEdns0() != nil) != q.EDNS {
			t.Fatalf("%v to %v", &reply, &request)
		}
	})
}

// serve defers the questions about "slow." to a channel, and answers the rest.
func serve(t *testing.T, address string) (_ string, slow chan *Query) {
	port, slow, done := must(Listen(address)), make(chan *Query, 1), make(chan error)
	ctx, cancel := context.WithCancel(t.Context())
	handlers := Handlers{
		Query: func(q *Query) {
			if strings.HasPrefix(q.Name.String(), "slow.") {
				slow <- q.Defer()
			} else {
				q.Respond(dns.RcodeNameError, true).Send()
			}
		},
		Other: func(w dns.ResponseWriter, request *dns.Msg) {
			w.WriteMsg(new(dns.Msg).SetRcode(request, dns.RcodeRefused))
		},
	}
	go func() { done <- port.ServeQueries(ctx, handlers) }()
	t.Cleanup(func() { cancel(); must(0, <-done) })
	return port.Addr().String(), slow
}

// F3004
func TestAQuestionThatWaitsHoldsUpNoOther(t *testing.T) {
	address, slow := serve(t, "127.0.0.1:0")
	for _, network := range []string{"udp", "tcp"} {
		conn := must(dns.Dial(network, address))
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(time.Minute))
		for _, request := range []*dns.Msg{new(dns.Msg).SetQuestion("slow.", dns.TypeA), new(dns.Msg).SetQuestion("quick.", dns.TypeA)} {
			must(0, conn.WriteMsg(request))
		}
		if tcp, ok := conn.Conn.(*net.TCPConn); ok {
			must(0, tcp.CloseWrite())
		}
		first := must(conn.ReadMsg())
		(<-slow).Respond(dns.RcodeSuccess, true).Send()
		if second := must(conn.ReadMsg()); first.Question[0].Name != "quick." || second.Question[0].Name != "slow." {
			t.Errorf("over %s: %v, and then %v", network, first, second)
		}
	}
}

func TestWhatIsNoQueryGetsItsOwnReply(t *testing.T) {
	address, _ := serve(t, "127.0.0.1:0")
	query := must(new(dns.Msg).SetQuestion("a.", dns.TypeA).Pack())
	for _, network := range []string{"udp", "tcp"} {
		conn := must(dns.Dial(network, address))
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(time.Minute))
		for _, c := range []struct {
			wire  []byte
			rcode int
		}{{query[:13], dns.RcodeFormatError}, {must(new(dns.Msg).SetNotify("a.").Pack()), dns.RcodeRefused}, {query, dns.RcodeNameError}} {
			must(conn.Write(c.wire))
			if reply := must(conn.ReadMsg()); reply.Rcode != c.rcode {
				t.Errorf("over %s, %x got %v", network, c.wire, reply)
			}
		}
	}
}
