package cosign_test

import (
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/testnet"
)

func TestOnlyAnApprovedRosterWithTheExactNameClosesALog(t *testing.T) {
	at := time.Date(2027, 3, 1, 13, 4, 5, 0, time.UTC)
	naming := func(generation uint64, names ...string) *cosign.Roster {
		return testnet.New(4, 3).Edited(generation, func(i int, w *cosign.Witness) {
			if i < len(names) {
				w.Name = names[i]
			}
		}).Roster
	}
	const name = "this-log-closes-at-20270301t130405z.invalid"
	if r := naming(2, name); cosign.ClosingName(at.In(time.FixedZone("", 3600))) != name || !r.IsClosed(at) || r.IsClosed(at.Add(-time.Second)) {
		t.Errorf("it closes at %v", r.ClosesAt())
	}
	if r := naming(2, cosign.ClosingName(at.Add(-time.Hour)), name); !r.ClosesAt().Equal(at) {
		t.Errorf("of two dates it takes %v", r.ClosesAt())
	}
	for _, r := range []*cosign.Roster{naming(1, name), naming(2), naming(2, name+".example"), naming(2, "this-log-closes-at-20270301t130405.5z.invalid"), naming(2, "this-log-closes-at-20271301t130405z.invalid")} {
		if !r.ClosesAt().IsZero() {
			t.Errorf("roster %d with %s closes", r.Generation, r.Witnesses[0].Name)
		}
	}
}
