package setup

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"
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

// replicaMachine has a replica whose files have names of the operator's choice.
func replicaMachine(t *testing.T) Machine {
	m := Machine{Root: t.TempDir(), Log: io.Discard}
	dir := m.Dir("authority")
	testnet.Must(0, os.MkdirAll(dir, 0o700))
	for _, name := range []string{"our.key", "our.key.next", "our.roster", "our.token", "token"} {
		testnet.Must(0, os.WriteFile(filepath.Join(dir, name), []byte(name), 0o600))
	}
	testnet.Must(0, config.Write(filepath.Join(dir, replicaConfig), &config.Replica{Token: "our.token",
		Node: config.Node{Key: "our.key", Roster: "our.roster", Data: "data", Listen: ":7400", Advertise: "a.example:7400", HTTP: "127.0.0.1:7480", Authorities: []string{"a.example:7400"}},
	}))
	return m
}

// F2251
func TestAnExportHasTheFilesThatTheConfigurationNames(t *testing.T) {
	var export bytes.Buffer
	second := Machine{Root: t.TempDir(), Log: io.Discard}
	testnet.Must(0, replicaMachine(t).Export(&export))
	testnet.Must(0, second.Replica(t.Context(), &export, "b.example:7400", ""))
	c := testnet.Must(config.ReadReplica(filepath.Join(second.Dir("authority"), replicaConfig)))
	for path, want := range map[string]string{c.Key: "our.key", c.NextKeyFile(): "our.key.next", c.Roster: "our.roster", c.Token: "our.token"} {
		if got, err := os.ReadFile(path); string(got) != want {
			t.Errorf("%s has %q, want %q: %v", path, got, want, err)
		}
	}
}

// F2669
func TestAConfigurationInUTF16CanBeExported(t *testing.T) {
	first, wide := replicaMachine(t), []byte{0xff, 0xfe}
	path := filepath.Join(first.Dir("authority"), replicaConfig)
	for _, b := range testnet.Must(os.ReadFile(path)) {
		wide = append(wide, b, 0)
	}
	testnet.Must(0, os.WriteFile(path, wide, 0o600))
	var export bytes.Buffer
	testnet.Must(0, first.Export(&export))
	if err := (Machine{Root: t.TempDir(), Log: io.Discard}).Replica(t.Context(), &export, "b.example:7400", ""); err != nil {
		t.Error(err)
	}
}

// F2822
func TestAFurtherReplicaAllowsNoRemovalsIfTheOriginalDoes(t *testing.T) {
	for _, policy := range []string{"", "[policy]\n  removal_percent = 0\n", "[policy]\n  removal_percent = 2.5\n"} {
		first, second := replicaMachine(t), Machine{Root: t.TempDir(), Log: io.Discard}
		original, further := filepath.Join(first.Dir("authority"), replicaConfig), filepath.Join(second.Dir("authority"), replicaConfig)
		testnet.Must(0, os.WriteFile(original, append(testnet.Must(os.ReadFile(original)), policy...), 0o600))
		var export bytes.Buffer
		testnet.Must(0, first.Export(&export))
		testnet.Must(0, second.Replica(t.Context(), &export, "b.example:7400", ""))
		text := string(testnet.Must(os.ReadFile(further)))
		if !strings.Contains(text, policy) || testnet.Must(config.ReadReplica(further)).Policy != testnet.Must(config.ReadReplica(original)).Policy {
			t.Errorf("for %q, it has %s", policy, text)
		}
	}
}

// F2252
func TestAWitnessTakesNoPortOfAReplica(t *testing.T) {
	m, n := replicaMachine(t), config.Node{Listen: ":7401", HTTP: "127.0.0.1:7480"}
	if err := m.Beside(&n, true); err != nil || n.HTTP != "127.0.0.1:7482" {
		t.Errorf("its HTTP address is %s: %v", n.HTTP, err)
	}
	if n.Listen = ":7400"; m.Beside(&n, true) == nil {
		t.Error("it may have the replica's UDP port")
	}
}

// F2404: an earlier release exported the file "token", whichever the configuration named.
func TestAnExportWhoseTokenMayBeStaleIsRefused(t *testing.T) {
	var export bytes.Buffer
	testnet.Must(0, replicaMachine(t).Export(&export))
	export.Next(512) // the first file, which is empty
	if err := (Machine{Root: t.TempDir(), Log: io.Discard}).Replica(t.Context(), &export, "b.example:7400", ""); err == nil || !strings.Contains(err.Error(), "with this release") {
		t.Error(err)
	}
}
