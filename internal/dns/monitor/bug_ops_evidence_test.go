package monitor

import (
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// docs/spec.md: "A verifier that has followed handovers tries each roster that it knows." A witness
// keeps evidence at a pending number if it holds for the roster then in office. If the key is changed
// before the log gets to that number, the monitor blames the server, and says that all is well.
func TestBugMonitorDropsEvidenceFromJustBeforeAChangeOfKey(t *testing.T) {
	if knownbug.Open(t, "F46") {
		return
	}
	for name, number := range map[string]uint64{"control: at the handover": 2, "at the next number": 3} {
		t.Run(name, func(t *testing.T) {
			log := testlog.New(network)
			log.Publish("add example. NS ns.example.")
			stamp := func(b byte) *cosign.Stamp {
				c := cosign.Checkpoint{Origin: network.Roster.Origin, Number: number, Root: cosign.Hash{b}}
				return new(network.Authority.Stamp(c, cosign.Hash{b}, network.Roster.ID(), time.Now().UnixMilli()))
			}
			e := cosign.NewTwoStamps(stamp(1), stamp(2))
			if err := network.Roster.CheckEvidence(e); err != nil {
				t.Fatal(err)
			}
			log.Evidence.Store(e)
			log.HandOver(testnet.Generation(2, 4, 3))
			log.Grow(5)

			events, err := pass(t, nil, false, log.Serve(t))
			if !slices.ContainsFunc(events, func(e string) bool { return strings.HasPrefix(e, string(Evidence)) }) {
				t.Errorf("it reports %q, and the error %v", events, err)
			}
		})
	}
}
