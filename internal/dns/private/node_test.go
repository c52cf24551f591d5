package private

import (
	"bytes"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

func FuzzNode(f *testing.F) {
	const name = "\x04shop\x02nu\x00"
	f.Add((&Node{
		Name:    name,
		Records: []snapshot.Record{{Type: dns.TypeNS, TTL: 60, Data: []byte("\x02ns" + name)}},
		Glue:    []Glue{{"\x02ns" + name, snapshot.Record{Type: dns.TypeA, TTL: 60, Data: []byte{192, 0, 2, 1}}}},
	}).encode())
	f.Fuzz(func(t *testing.T, plain []byte) {
		if len(plain) == 0 {
			return // [Pass.Open] refuses that
		}
		n, err := decode(name, plain)
		if err != nil {
			return
		}
		if !bytes.Equal(n.encode(), plain) {
			t.Errorf("%+v has two encodings", n)
		}
		for _, g := range n.Glue {
			if !g.Owner.Valid() || !g.Owner.Within(name) {
				t.Errorf("it has glue for %v", g.Owner)
			}
		}
	})
}
