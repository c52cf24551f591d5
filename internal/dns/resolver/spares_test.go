package resolver

import (
	"strings"
	"testing"
)

// Promise 7 has no exception.
func TestACosignedNSECRecordBelowADelegationIsTransferred(t *testing.T) {
	l := newLog()
	r := run(t, configFor(t, l, l.Serve(t)))
	r.reaches(1)
	publish := func(serial string, rrsets ...string) {
		edits := signedEdits([]uint16{257}, append(rrsets, ". 0 SOA a. b. "+serial+" 1 1 1000000 1", ". 0 NS first.")...)
		r.reaches(l.Publish(append([]string{"remove .", "remove a.", "remove shop."}, edits...)...).Number)
	}
	const address, nsec = "ns.shop. 0 A 192.0.2.1", "ns.shop. 0 NSEC . A RRSIG NSEC"
	hold := func(serial string) { publish(serial, address, nsec, ". 0 NSEC ns.shop. NS SOA RRSIG NSEC DNSKEY") }
	release := func(serial string) {
		publish(serial, address, nsec, ". 0 NSEC shop. NS SOA RRSIG NSEC DNSKEY", "shop. 0 NS ns.shop.", "shop. 0 NSEC . NS RRSIG NSEC")
	}
	want := func(from uint32, records int) {
		t.Helper()
		if got := r.transfer(from); strings.Count(got, "ns.shop") != records {
			t.Errorf("from serial %d: got %q, want %d records of ns.shop", from, got, records)
		}
	}
	release("2")
	want(0, 4)
	want(1, 4)
	hold("3")
	want(2, 0)
	want(0, 4)
	release("4")
	want(3, 0)
	want(0, 4)
}
