package setup

import (
	"bytes"
	"cmp"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/testkit/testnet"
)

// F2405: the machine has a witness already.
func TestAReplicaTakesNoPortOfAWitness(t *testing.T) {
	const usual = "127.0.0.1:7480"
	node := func(key, address, http string) config.Node {
		n := config.Node{Key: key, Roster: "roster", Data: "data", HTTP: http, Authorities: []string{"b.example:7400"}}
		n.Listen, n.Advertise = config.Endpoints(address)
		return n
	}
	for kind, setUp := range map[string]func(m Machine, address, http string) error{
		"the first": func(m Machine, address, http string) error {
			zone := filepath.Join(m.Root, "zone")
			testnet.Must(0, os.WriteFile(zone, []byte("test. 60 SOA ns.example. admin.example. 1 1800 900 604800 60\ntest. 60 NS ns.example.\n"), 0o600))
			_, err := m.Authority(t.Context(), Log{
				Origin: testnet.Origin, Zone: zone, Witnesses: testnet.New(1, 1).Roster.Listings(),
				Node: node("authority.key", address, cmp.Or(http, usual)), AnyHTTP: http == "",
			})
			return err
		},
		"a further": func(m Machine, address, http string) error {
			var export bytes.Buffer
			testnet.Must(0, replicaMachine(t).Export(&export))
			return m.Replica(t.Context(), &export, address, http)
		},
	} {
		for _, c := range []struct{ address, http, want, refusal string }{
			{address: "b.example:7400", want: "127.0.0.1:7482"},
			{address: "b.example:7400", http: "127.0.0.2:7480", want: "127.0.0.2:7480"},
			{address: "b.example:7400", http: usual, refusal: "TCP port 7480"},
			{address: "b.example:7400", http: ":7480", refusal: "TCP port 7480"},
			{address: "b.example:7401", refusal: "UDP port 7401"},
		} {
			m := Machine{Root: t.TempDir(), Log: io.Discard}
			testnet.Must(0, os.MkdirAll(m.Dir("witness"), 0o700))
			testnet.Must(0, config.Write(filepath.Join(m.Dir("witness"), "witness.toml"), &config.Witness{Node: node("witness.key", "b.example:7401", usual)}))
			err := setUp(m, c.address, c.http)
			if c.refusal != "" {
				if left, _ := os.ReadDir(m.Dir("authority")); err == nil || !strings.Contains(err.Error(), c.refusal) || len(left) > 0 {
					t.Errorf("%s replica, %+v: %v, and %d files are left", kind, c, err, len(left))
				}
			} else if err != nil {
				t.Errorf("%s replica, %+v: %v", kind, c, err)
			} else if got := testnet.Must(config.ReadReplica(filepath.Join(m.Dir("authority"), replicaConfig))).HTTP; got != c.want {
				t.Errorf("%s replica, %+v: it serves at %s", kind, c, got)
			}
		}
	}
}
