package scenario

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/signer"
	"halden.example/halden/snapshot"
)

func forEachChain(t *testing.T, changes string, test func(*testing.T, *Scenario, *snapshot.Snapshot)) {
	for _, chain := range []signer.Chain{signer.NSEC, signer.NSEC3} {
		t.Run(string(chain), func(t *testing.T) {
			t.Parallel()
			s := mustParse(t, fmt.Sprintf(`"changes": {"signed": %q, %s}`, chain, changes))
			z, _, err := s.FirstZone("")
			if err != nil {
				t.Fatal(err)
			}
			test(t, s, z)
		})
	}
}

func TestASignedZone(t *testing.T) {
	prereq.Long(t)
	forEachChain(t, `"delegations": 2500`, func(t *testing.T, s *Scenario, z *snapshot.Snapshot) {
		if err := zone.Verify(z, nil); err != nil || !zone.SealsOf(z).DNSSEC {
			t.Errorf("it is not truly signed: %v", err)
		}
		if z.Delegations() != 2500 || z.Secured() < 1400 || z.Secured() > 1600 {
			t.Errorf("%d of %d delegations have a DS record", z.Secured(), z.Delegations())
		}
		if each, least := int64(len(zone.FirstChanges(z))/2500), leastBytes[s.Changes.Signed]; each < least || each > least*11/10 {
			t.Errorf("a delegation takes %d bytes, and the limit counts on %d", each, least)
		}
		if again, _, _ := s.FirstZone(""); again.Root() != z.Root() {
			t.Error("one seed gave two zones")
		}
	})
}

// The zone is small, so that neighbours in the chain come and go at once.
func TestSignedRequestsAreValidInAnyOrder(t *testing.T) {
	const changes = `"delegations": 30, "per_s": 15, "bursts": [{"at_s": 10, "delegations": 60}, {"at_s": 30, "resign": true}, {"at_s": 30.2, "resign": true}]`
	forEachChain(t, changes, func(t *testing.T, s *Scenario, z *snapshot.Snapshot) {
		all, rnd := NewTraffic(s, z).Submissions(), rand.New(rand.NewPCG(1, 2))
		outbox, inOrder, verified := NewOutbox(all), z, testnet.Must((*zone.Verified)(nil).Next(z))
		var flying []*Request
		published, riders := 0, 0
		publishAny := func() {
			i := rnd.IntN(len(flying))
			r, old := flying[i], z
			z = testnet.Must(z.Apply(r.Bytes()))
			var err error
			if verified, err = verified.Next(z); err != nil {
				t.Fatalf("after %s: %v", r.Key, err)
			}
			if r.resign && keptSignatures(old, z) != 0 || r.Marker && keptSignatures(old, z) != keptSignatures(z, z) {
				t.Errorf("%s leaves %d of %d signatures as they were", r.Key, keptSignatures(old, z), keptSignatures(z, z))
			}
			flying = append(slices.Delete(flying, i, i+1), outbox.Confirmed(r)...)
			published, riders = published+1, riders+len(r.Riders)
		}
		for i := range all {
			inOrder = testnet.Must(inOrder.Apply(all[i].Bytes()))
			if r := outbox.Due(i); r != nil {
				flying = append(flying, r)
			} else if all[i].Marker {
				t.Errorf("%s was held", all[i].Key)
			}
			for len(flying) > rnd.IntN(60) {
				publishAny()
			}
		}
		for len(flying) > 0 {
			publishAny()
		}
		if published+riders != len(all) || riders == 0 || z.Root() != inOrder.Root() {
			t.Errorf("%d requests with %d riders for %d changes; the same zone: %v", published, riders, len(all), z.Root() == inOrder.Root())
		}
	})
}

func keptSignatures(old, next *snapshot.Snapshot) (kept int) {
	for name, records := range next.All() {
		for _, r := range records {
			if r.Type == dns.TypeRRSIG && slices.ContainsFunc(old.Lookup(name), r.Equal) {
				kept++
			}
		}
	}
	return kept
}

func TestWhatTheLogCannotHoldIsRefused(t *testing.T) {
	prereq.Long(t)
	s := mustParse(t, `"changes": {"delegations": 20000000, "signed": "nsec"}`)
	if _, _, err := s.FirstZone("a folder that is never read"); err == nil || !strings.Contains(err.Error(), "a log can begin with at most") {
		t.Errorf("a zone of 20 million: %v", err)
	}
	edit := replace(apex, dns.TypeNULL, make([]byte, 60_000))
	traffic := Traffic{submissions: []Submission{{Burst: true, Edits: slices.Repeat([]snapshot.Edit{edit}, 4500)}}}
	if err := traffic.Check(); err == nil || !strings.Contains(err.Error(), "in 257 MiB") {
		t.Errorf("a burst of 257 MiB: %v", err)
	}
}
