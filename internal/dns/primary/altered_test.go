package primary

import (
	"bytes"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/dnsserver"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// "The data stays byte for byte." It would not if a transfer were parsed into the library's
// types and packed again. Each record here is valid,
// and is what BIND sends for the line that names it.
func TestBugARecordOfThePrimaryIsAlteredOnItsWay(t *testing.T) {
	for line, sent := range map[string]snapshot.Record{
		`CAA 0 issue "ab" (the control)`:      {Type: dns.TypeCAA, Data: []byte("\x00\x05issueab")},
		`CAA 0 issue "a\\b"`:                  {Type: dns.TypeCAA, Data: []byte("\x00\x05issue" + `a\b`)},
		`URI 1 1 "file://h/a\\065"`:           {Type: dns.TypeURI, Data: []byte("\x00\x01\x00\x01" + `file://h/a\065`)},
		`HTTPS 1 . ipv6hint=::ffff:192.0.2.1`: {Type: dns.TypeHTTPS, Data: []byte{0, 1, 0, 0, 6, 0, 16, 17: 0xff, 0xff, 192, 0, 2, 1}},
		`ISDN 1508`:                           {Type: dns.TypeISDN, Data: []byte("\x041508")},
	} {
		const owner = "\x01r\x00"
		port := must(dnsserver.Listen("127.0.0.1:0"))
		go port.Serve(t.Context(), dns.HandlerFunc(func(w dns.ResponseWriter, request *dns.Msg) {
			defer w.Close()
			reply := new(dns.Msg).SetReply(request)
			reply.Answer = append(records("2 a"), zone.Opaque(owner, sent), records("2")[0])
			w.WriteMsg(key.sign(reply))
		}), secrets(key))
		a := newAuthority("1 a")
		f := a.follower(Config{Address: port.Addr().String()}, nil)
		if err := f.refresh(t.Context()); err != nil {
			t.Errorf("%s is refused: %v", line, err)
		} else if published := a.head().Lookup(owner)[0]; !bytes.Equal(published.Data, sent.Data) {
			t.Errorf("%s: the primary sent %q, and %q was published", line, sent.Data, published.Data)
		}
	}
}
