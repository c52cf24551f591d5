package setup

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/BurntSushi/toml"

	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/testkit/testnet"
)

func TestAFurtherReplicaDoesNotListenAtTheOriginalsAddresses(t *testing.T) {
	for original, want := range map[string]string{
		"192.0.2.1:53": ":53", "[2001:db8::1]:53": ":53", "a.example:53": ":53",
		":53": ":53", "0.0.0.0:53": "0.0.0.0:53", "127.0.0.1:53": "127.0.0.1:53", "localhost:53": "localhost:53",
	} {
		first, second := Machine{Root: t.TempDir(), Log: io.Discard}, Machine{Root: t.TempDir(), Log: io.Discard}
		dir := first.Dir("authority")
		testnet.Must(0, os.MkdirAll(dir, 0o700))
		testnet.Must(0, os.WriteFile(filepath.Join(dir, "file"), []byte("text"), 0o600))
		c := config.Replica{
			Node:  config.Node{Key: "file", Roster: "file", Data: "data", Listen: ":7400", Advertise: "a.example:7400", HTTP: "127.0.0.1:8080", Authorities: []string{"a.example:7400"}},
			Token: "file", HTTPS: config.HTTPS{Listen: original, Certificate: "file", Key: "file"},
			Primary: config.Primary{Address: "192.0.2.53:53", Zone: ".", Key: "file", Notify: original},
		}
		testnet.Must(0, config.Write(filepath.Join(dir, replicaConfig), &c))
		var export bytes.Buffer
		testnet.Must(0, first.Export(&export))
		testnet.Must(0, second.Replica(t.Context(), &export, "b.example:7400", ""))
		testnet.Must(toml.DecodeFile(filepath.Join(second.Dir("authority"), replicaConfig), &c))
		if c.HTTPS.Listen != want || c.Primary.Notify != want {
			t.Errorf("for %s, it listens at %s and %s", original, c.HTTPS.Listen, c.Primary.Notify)
		}
	}
}
