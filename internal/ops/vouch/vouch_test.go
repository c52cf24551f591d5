package vouch

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/dnsserver"
	"halden.example/halden/internal/testkit/testnet"
)

func TestCheck(t *testing.T) {
	keys := testnet.New(2, 2).Roster.Listings()
	line := func(name string, key int) cosign.Listing {
		l := keys[key]
		l.Name = name
		return l
	}
	// The server's certificate is for *.example.com.
	web := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch label, _, _ := strings.Cut(r.Host, "."); {
		case r.URL.Path != "/.well-known/halden-witness":
			http.NotFound(w, r)
		case label == "web", label == "untrusted":
			fmt.Fprintf(w, "%v\r\n%v\r\n", line(r.Host, 1), line(r.Host, 0))
		case label == "marked": // F2243
			fmt.Fprintf(w, "\ufeff%v\n", line(r.Host, 1))
		case label == "indented":
			fmt.Fprintf(w, "# ours\r  %v\r", line(r.Host, 1))
		case label == "other":
			fmt.Fprintln(w, line(r.Host, 1))
		case label == "moved" && r.URL.RawQuery == "":
			http.Redirect(w, r, "?there", http.StatusFound)
		case label == "moved":
			fmt.Fprintln(w, line(r.Host, 0))
		default:
			fmt.Fprintln(w, "<html>a page for every path</html>")
		}
	}))
	defer web.Close()
	transport := web.Client().Transport.(*http.Transport)
	transport.DialContext = func(ctx context.Context, network, _ string) (net.Conn, error) {
		return net.Dial(network, web.Listener.Addr().String())
	}

	port := testnet.Must(dnsserver.Listen("127.0.0.1:0"))
	go port.Serve(t.Context(), dns.HandlerFunc(func(w dns.ResponseWriter, request *dns.Msg) {
		reply, owner := new(dns.Msg).SetReply(request), request.Question[0].Name
		name := strings.TrimSuffix(strings.TrimPrefix(owner, "_halden-witness."), ".")
		value, ok := map[string]string{
			"dns.example.com": txtValue(line(name, 0)), "other.example.com": txtValue(line(name, 0)), "old.example.com": txtValue(line(name, 1)),
		}[name]
		if !ok {
			value = "v=spf1 -all"
		}
		reply.Authoritative, reply.Answer = true, []dns.RR{testnet.Must(dns.NewRR(fmt.Sprintf("%s TXT %q", owner, value)))}
		w.WriteMsg(reply)
	}), nil)
	resolver := &net.Resolver{PreferGo: true, Dial: func(_ context.Context, network, _ string) (net.Conn, error) {
		return net.Dial(network, port.Addr().String())
	}}

	want := map[string]string{
		"web.example.com":       "its domain vouches for it, by HTTPS",
		"dns.example.com":       "its domain vouches for it, by DNS",
		"other.example.com":     "ANOTHER LINE, by HTTPS", // whatever DNS says
		"marked.example.com":    "ANOTHER LINE, by HTTPS",
		"indented.example.com":  "ANOTHER LINE, by HTTPS",
		"old.example.com":       "ANOTHER LINE, by DNS",
		"moved.example.com":     `NOT vouched for: HTTPS: "status 302"`,
		"silent.example.com":    `NOT vouched for: HTTPS: "the file has no roster line"; DNS: "no such record"`,
		"untrusted.example.org": `NOT vouched for: HTTPS: "tls: failed to verify`,
		"op8":                   "no domain",
		"127.0.0.1":             "no domain",
	}
	var listings []cosign.Listing
	for name := range want {
		listings = append(listings, line(name, 0))
	}
	findings := Checker{Transport: transport, Resolver: resolver}.CheckAll(t.Context(), listings)
	for name, text := range want {
		if got := findings[name].String(); !strings.Contains(got, text) {
			t.Errorf("%s: got %s, want %s", name, got, text)
		}
	}
}
