package load

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/history"
	"halden.example/halden/lab/scenario"
)

// The handover drops w0, which moves every other's index. Of the rest, w4 signs nothing.
func TestTheLastFetchAsksOnlySignersThatAreStillListed(t *testing.T) {
	first := testnet.New(5, 3)
	second := &testnet.Network{Authority: first.Authority, Keys: first.Keys[1:]}
	second.Roster = testnet.Must(first.Roster.ParseSuccessor(cosign.FormatRoster(testnet.Origin, 2, first.Roster.Authority, 3, first.Roster.Listings()[1:])))
	log := testlog.New(first)
	before, handover, after := log.Publish(), log.HandOver(second), log.Publish()

	gone, server := testlog.Serve(t, http.NotFoundHandler()), log.Serve(t)
	s := testnet.Must(scenario.Parse([]byte(`{"witnesses": 5, "threshold": 3, "authorities": 1, "duration_s": 1}`)))
	l := testnet.Must(New(Config{Scenario: s, Zone: before.Snapshot, Roster: first.Roster, URLs: []string{gone, server, server, server, gone, server}}))
	l.probed = []*cosign.Certificate{first.CertifyBy(before.Checkpoint, 1, 0, 3), first.CertifyBy(handover.Checkpoint, 1, 0, 3), second.CertifyBy(after.Checkpoint, 1, 0, 3)}
	l.Fetch(t.Context(), slices.Repeat([]bool{true}, s.Nodes()))

	var asked []string
	for _, r := range l.Recorder.History().Reads {
		if r.Kind == history.Fetch && r.Server != history.Replica(0) {
			asked = append(asked, fmt.Sprint(r.Number, ":", r.Server, r.Error))
		}
	}
	slices.Sort(asked)
	if want := []string{"1:w1", "1:w2", "2:w1", "2:w2", "3:w1", "3:w2", "3:w3"}; !slices.Equal(asked, want) {
		t.Errorf("asked %q, want %q", asked, want)
	}
}
