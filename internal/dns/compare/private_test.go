package compare

import (
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/dns/proof"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testprivate"
	"halden.example/halden/snapshot"
)

// A server may be ahead of a private log too.
func TestALaterEntryExplainsWhatWasServed(t *testing.T) {
	r := testprivate.NewRegistry(t, testprivate.Zone("bank NS ns.bank", "ns.bank A 192.0.2.1"), 0)
	c := &Checker{Maker: &proof.Maker{Client: r.Client(), Private: r.Reader(nil)}}
	glue := snapshot.Name("\x02ns\x04bank\x04test\x00")
	x := testnet.Must(c.prove(t.Context(), glue.Parent()))
	line := &timeline{client: c.Maker.Client, tracks: map[snapshot.Name]*track{}, sources: map[snapshot.Name]bool{}}
	line.track(glue, x)
	follower := c.Maker.Client.Follow(x.proof.Head.Checkpoint)
	explains := func(last byte) bool {
		served := []snapshot.Record{{Type: dns.TypeA, Data: []byte{192, 0, 2, last}}}
		return line.explains(difference{rrset: rrset{glue, dns.TypeA}, served: served, direct: true}, time.Time{})
	}
	r.Publish("add other.test. NS ns.example.")
	testnet.Must(0, line.take(t.Context(), testnet.Must(follower.Next(t.Context()))))
	if explains(2) || line.tracks[glue].edited {
		t.Error("another name's edit counts")
	}
	r.Publish("replace ns.bank.test. A 192.0.2.2")
	testnet.Must(0, line.take(t.Context(), testnet.Must(follower.Next(t.Context()))))
	if !explains(1) || !explains(2) || explains(3) || !line.tracks[glue].edited {
		t.Errorf("the versions are %v", line.tracks[glue].versions)
	}
}

// No reader looks at the entries under a key that is no longer in use.
func TestAnEntryUnderARetiredKeyExplainsNothing(t *testing.T) {
	r := testprivate.NewRegistry(t, testprivate.Zone("bank NS ns.example."), 0)
	c := &Checker{Maker: &proof.Maker{Client: r.Client(), Private: r.Reader(nil)}}
	bank := snapshot.Name("\x04bank\x04test\x00")
	x := testnet.Must(c.prove(t.Context(), bank))
	line := &timeline{client: c.Maker.Client, tracks: map[snapshot.Name]*track{}, sources: map[snapshot.Name]bool{}}
	line.track(bank, x)
	follower := c.Maker.Client.Follow(x.proof.Head.Checkpoint)

	old, next := r.Keys[0], testprivate.Secret(2)
	r.Keys, r.Head.Key = append(r.Keys, next), private.DatedKey{Key: next.Key(), Announced: r.Head.Key.Announced}
	r.Publish()
	testnet.Must(0, line.take(t.Context(), testnet.Must(follower.Next(t.Context()))))
	if !line.tracks[bank].edited {
		t.Error("the name would not be asked for again under the new key")
	}

	hijacked, label := testprivate.Zone("bank NS ns.thief."), r.Label("bank.test.")
	edit := snapshot.Edit{Op: snapshot.Replace, Name: label, Records: testprivate.Blind(t, hijacked, old).Lookup(label)}
	r.Log.PublishBatch(snapshot.AppendChange(nil, snapshot.Change{Edits: []snapshot.Edit{edit}}), nil)
	testnet.Must(0, line.take(t.Context(), testnet.Must(follower.Next(t.Context()))))
	if line.explains(difference{rrset: rrset{bank, dns.TypeNS}, served: hijacked.Lookup(bank), direct: true}, time.Time{}) {
		t.Error("the hijack is excused")
	}
}
