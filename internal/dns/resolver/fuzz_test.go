package resolver

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/dnsserver"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/snapshot"
)

func positionAfter(edits ...string) position {
	return position{time: time.Now(), snapshot: must(snapshot.Empty().Apply(testlog.Changes(edits...)))}
}

func FuzzLoad(f *testing.F) {
	seed := new(disk.Memory)
	store(seed, noPages(), positionAfter(firstSOA))
	f.Add(must(disk.ReadFile(seed, snapshotFile)))
	f.Fuzz(func(t *testing.T, data []byte) {
		fsys := new(disk.Memory)
		disk.WriteFile(fsys, snapshotFile, data)
		if at, err := load(fsys, noPages(), ""); err == nil && at.snapshot.Len() != 1 {
			t.Fatal("a damaged file was accepted")
		}
	})
}

// A sink packs replies as a connection would.
type sink struct {
	dns.ResponseWriter
	t *testing.T
}

func (sink) RemoteAddr() net.Addr { return new(net.TCPAddr) }
func (sink) Close() error         { return nil }

func (s sink) WriteMsg(m *dns.Msg) error {
	if len(m.Answer) > 0 && m.Rcode != dns.RcodeSuccess {
		s.t.Fatal("a refusal holds records")
	}
	_, err := m.Pack()
	return err
}

func FuzzAnswer(f *testing.F) {
	f.Add(must(new(dns.Msg).SetAxfr(".").Pack()))
	f.Add(must(new(dns.Msg).SetIxfr(".", 2, "a.", "b.").SetEdns0(512, true).Pack()))
	quiet := slog.New(slog.DiscardHandler)
	r := &Resolver{mark: client.Hold(nil), config: Config{MaxAge: 24 * time.Hour, Log: quiet}, served: openServed(new(disk.Memory), 1, 0, quiet)}
	r.desk = r.newDesk()
	for edits := []string{firstSOA}; len(edits) < 6; edits = append(edits, "advance .", "add a. TXT x") {
		r.current.Store((&follower{Resolver: r}).admit(positionAfter(edits...), r.current.Load()))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if request := new(dns.Msg); request.Unpack(data) == nil {
			r.answer(sink{t: t}, request)
		}
	})
}

// Ordinary questions do not come to [Resolver.answer], and only a port can put one.
func FuzzQuestion(f *testing.F) {
	for _, name := range []string{".", "a.", "x.wild.", "alias.", "x.moved.", "www.child.", canaryPrefix + "x."} {
		f.Add(name, dns.TypeNS, true, true)
		f.Add(name, dns.TypeANY, false, false)
	}
	r := &Resolver{mark: client.Hold(nil), config: Config{MaxAge: 24 * time.Hour, Log: slog.New(slog.DiscardHandler)}}
	r.served = openServed(new(disk.Memory), 1, 0, r.config.Log)
	r.desk = r.newDesk()
	r.current.Store((&follower{Resolver: r}).admit(positionAfter(firstSOA, "add a. TXT x", "add *.wild. TXT x", "add alias. CNAME x.wild.",
		"add moved. DNAME child.", "add child. NS ns.child.", "add ns.child. A 192.0.2.1"), nil))
	port := must(dnsserver.Listen("127.0.0.1:0"))
	f.Cleanup(port.Close)
	go port.ServeQueries(f.Context(), dnsserver.Handlers{Query: r.answerQuery, Other: r.answer})

	f.Fuzz(func(t *testing.T, name string, rrtype uint16, dnssec, fromUnbound bool) {
		request := question(name, rrtype).SetEdns0(1232, dnssec)
		if fromUnbound {
			addUnboundsMark(request)
		}
		if _, err := request.Pack(); err != nil || name == "" || isTransfer(request) {
			return
		}
		reply := exchange("udp", port.Addr().String(), request)
		answered := reply.Rcode == dns.RcodeSuccess || reply.Rcode == dns.RcodeNameError || reply.Rcode == dns.RcodeYXDomain
		if !answered && len(reply.Answer)+len(reply.Ns) > 0 {
			t.Fatalf("a refusal holds records: %v", reply)
		}
		if !answered && rrtype == dns.TypeANY && name == "a." {
			t.Fatalf("the zone is not served: %v", reply)
		}
	})
}
