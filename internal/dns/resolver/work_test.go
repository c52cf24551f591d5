package resolver

import (
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testport"
)

func (r *running) awaitReadyz(want string) {
	r.t.Helper()
	eventually(r.t, want, func() bool { return strings.Contains(r.get("/readyz"), want) })
}

func TestReadyzSaysThatTheZoneIsBeingFetched(t *testing.T) {
	l := newLog()
	var held sync.Mutex
	honest := testlog.Handler(l.Config())
	held.Lock()
	r := run(t, configFor(t, l, testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, "/snapshot/") {
			held.Lock()
			defer held.Unlock()
		}
		honest.ServeHTTP(w, request)
	}))))
	release := sync.OnceFunc(held.Unlock)
	defer release()
	r.awaitReadyz(string(empty) + "\n" + AtWork + "fetching")
	release()
	if r.reaches(1); strings.Contains(r.get("/readyz"), AtWork) {
		t.Error(r.get("/readyz"))
	}
}

// A stuckWriter is a DNS server that does not read its transfer.
type stuckWriter struct {
	dns.ResponseWriter
	wait func()
}

func (w stuckWriter) RemoteAddr() net.Addr    { return new(net.TCPAddr) }
func (w stuckWriter) WriteMsg(*dns.Msg) error { w.wait(); return net.ErrClosed }
func (w stuckWriter) Close() error            { return nil }

func TestLongWorkIsBlamedOnNeitherTheClockNorTheDNSServer(t *testing.T) {
	l := newLog()
	for _, label := range strings.Fields("b c d e f g h i j k l m n o p q r s t u") { // more than one message
		l.Publish("add "+label+". TXT "+strings.Repeat(strings.Repeat("x", 250)+" ", 4), "advance .")
	}
	config := configFor(t, l, l.Serve(t))
	config.Notify = []netip.AddrPort{netip.MustParseAddrPort(testport.Free())}
	r := run(t, config)
	r.reaches(21)
	r.stop()
	want := func(age time.Duration, want trouble) {
		t.Helper()
		v := *r.current.Load()
		if v.time = time.Now().Add(-age); r.trouble(&v) != want {
			t.Errorf("want %q, have %q", want, r.trouble(&v))
		}
	}
	done := r.workOn("checking")
	want(2*time.Minute, behind)
	done()
	want(2*time.Minute, ageing)

	r.served.Current = 1 // the DNS server's copy is that old
	r.answer(stuckWriter{wait: func() { want(0, loading) }}, new(dns.Msg).SetAxfr("."))
	want(0, untaken)
}
