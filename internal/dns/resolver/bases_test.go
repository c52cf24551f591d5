package resolver

import (
	"fmt"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// A zone of 24 MB is replaced whole six times, and then gets small changes. The DNS server takes only the second version.
func TestBasesAreBoundedByWhatTheyHold(t *testing.T) {
	v, sent := &version{position: position{snapshot: snapshot.Empty()}}, snapshot.Hash{}
	step := func(serial uint32, names int) (serials []uint32) {
		var change snapshot.Change
		for i := range names {
			record := snapshot.Record{Type: 65280, TTL: serial, Data: make([]byte, 60_000)}
			change.Edits = append(change.Edits, snapshot.Edit{Op: snapshot.Replace, Name: testnet.Must(snapshot.ParseName(fmt.Sprint("n", i))), Records: []snapshot.Record{record}})
		}
		next := &version{position: position{snapshot: testnet.Must(v.snapshot.Apply(snapshot.AppendChange(nil, change)))}, soa: &dns.SOA{Serial: serial}}
		if next.inherit(v, true, sent); serial == 2 {
			sent = next.snapshot.Root()
		}
		v = next
		for _, b := range v.bases {
			serials = append(serials, b.serial)
		}
		return serials
	}
	for serial := range uint32(5) {
		step(serial+1, 400)
	}
	if got := fmt.Sprint(step(6, 400)); got != "[2 6]" {
		t.Errorf("after whole versions, the bases are %s", got)
	}
	for serial := range uint32(9) {
		step(serial+7, 1)
	}
	if got := fmt.Sprint(step(16, 1)); got != "[2 9 10 11 12 13 14 15 16]" {
		t.Errorf("after small changes, the bases are %s", got)
	}
}
