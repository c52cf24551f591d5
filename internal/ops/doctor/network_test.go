package doctor

import (
	"crypto/ed25519"
	"log/slog"
	"strings"
	"testing"

	"halden.example/halden/internal/net/transport"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/testkit/testnet"
)

// F5100
func TestOnlyTheWitnessItselfCountsAsReached(t *testing.T) {
	const address = "bob.example:7400"
	for _, c := range []struct {
		reach   writeapi.Reach
		verdict Verdict
		seen    string
	}{
		{writeapi.Reach{Address: address, Answered: true, Answerer: "alice"}, Good, "reaches this witness"},
		{writeapi.Reach{Address: address, Answerer: "bob"}, Bad, `another node, "bob"`},
		{writeapi.Reach{Address: address, Answered: true}, Skipped, "cannot tell which"},
	} {
		e := &exam{
			config: &config.Node{Advertise: address}, replicas: &writeapi.Client{Servers: []string{"unused"}},
			witnessKeys: []*config.WitnessKey{{Name: "alice"}}, running: true, reach: &c.reach,
		}
		f := e.checkOutside(t.Context())
		if f.Verdict != c.verdict || !strings.Contains(f.Seen, c.seen) {
			t.Errorf("with %+v: %+v", c.reach, f)
		}
	}
}

func TestAWitnessIsNotTakenForAReplica(t *testing.T) {
	n := testnet.New(4, 3)
	witness := testnet.Must(transport.Listen(transport.Config{Self: "w0", Keys: []ed25519.PrivateKey{n.TransportKeys[0]}, Listen: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)}))
	defer witness.Close()
	witness.Admit(n.Roster)
	e := &exam{config: &config.Node{Authorities: []string{witness.Address()}}}
	f := e.checkReplicas(t.Context())
	if f.Verdict != Bad || !strings.Contains(f.Seen, `calls itself "w0"`) {
		t.Errorf("%+v", f)
	}
}
