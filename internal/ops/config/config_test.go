package config

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/testnet"
)

const common = `key = "node.key"
roster = "/etc/roster"
data = "data"
listen = "127.0.0.1:7400"
http = ":7480"
authorities = ["127.0.0.1:7400", "b.example:7400"]
`

func TestDefaultsAndPaths(t *testing.T) {
	c, err := parseReplica(common+`token = "token"`, "/halden")
	if err != nil {
		t.Fatal(err)
	}
	got := []any{c.Key, c.Roster, c.Token, c.Zone, c.Advertise, c.Interval}
	if want := []any{"/halden/node.key", "/etc/roster", "/halden/token", "", "127.0.0.1:7400", time.Second}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestBadConfigurations(t *testing.T) {
	replace := func(old, new string) string { return strings.Replace(common, old, new, 1) }
	for text, want := range map[string]string{
		common + `lisen = "x"`:                     `unknown setting "lisen"`,
		common + `audit_log = "data/audit"`:        "inside the data folder",
		common + `log_level = "loud"`:              "loud",
		common + `advertise = "a.example"`:         "not HOST:PORT",
		replace(`"127.0.0.1:7400"`, `":7400"`):     "set advertise",
		replace(`"data"`, `""`):                    "data is not set",
		replace("b.example", "127.0.0.1"):          "twice",
		replace("b.example:7400", "b.example:1e9"): "not HOST:PORT",
		"key = ": "line 1",
	} {
		if _, err := parseWitness(text, "/"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	for text, want := range map[string]string{
		common:                               "token is not set",
		common + "token = 't'\ninterval = 1": "interval must be",
		common + "token = 't'\nadvertise = 'c.example:1'": "own address",
	} {
		if _, err := parseReplica(text, "/"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestKeyFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "witness.key")
	key := testnet.Must(GenerateWitnessKey("alice", "NL"))
	if err := key.Write(path); err != nil {
		t.Fatal(err)
	}
	if err := testnet.Must(GenerateWitnessKey("bob", "NL")).Write(path); err == nil {
		t.Error("a key was overwritten")
	}
	if got := testnet.Must(ReadWitnessKey(path)); got.Listing().String() != key.Listing().String() {
		t.Error("the key has changed on its way through the file")
	}
	os.Chmod(path, 0o644)
	if _, err := ReadWitnessKey(path); err == nil || !strings.Contains(err.Error(), "chmod 600") {
		t.Errorf("a key that anyone can read: %v", err)
	}
}

func TestCheckedRosterIsNeverTakenForAnother(t *testing.T) {
	path := filepath.Join(t.TempDir(), "roster")
	for _, n := range []*testnet.Network{testnet.New(3, 2), testnet.Generation(2, 3, 2)} {
		os.WriteFile(path, n.Roster.Bytes(), 0o644)
		for range 2 {
			if r := testnet.Must(ReadRoster(path)); r.Key(0) != n.Roster.Key(0) {
				t.Fatal("got the keys of another roster")
			}
		}
		if checked, _ := os.ReadFile(path + ".checked"); !bytes.Equal(checked, n.Roster.Checked()) {
			t.Error("the check was not kept")
		}
	}
}

func TestLayOutResumes(t *testing.T) {
	plan := Plan{Dir: t.TempDir(), Program: "halden", Audit: true, Replica: Replica{Interval: 100 * time.Millisecond}}
	site := func(port int) Site {
		return Site{Listen: fmt.Sprint("127.0.0.1:", port), HTTP: fmt.Sprint(":", port)}
	}
	plan.Replicas, plan.Witnesses = []Site{site(1)}, []Site{site(2), site(3), site(4), site(5)}
	first := testnet.Must(LayOut(plan))
	if first.Roster.Threshold != 3 || first.Witnesses[1].URL != "http://127.0.0.1:3" {
		t.Errorf("threshold %d, URL %s", first.Roster.Threshold, first.Witnesses[1].URL)
	}
	if c := testnet.Must(ReadReplica(first.Replicas[0].Config)); c.Interval != plan.Replica.Interval {
		t.Errorf("interval %v", c.Interval)
	}

	plan.Witnesses[0] = site(6)
	if again := testnet.Must(LayOut(plan)); again.Roster.ID() != first.Roster.ID() || again.Token != first.Token {
		t.Error("the keys were made anew")
	}
	if replicas, witnesses := SitesIn(plan.Dir); !reflect.DeepEqual(replicas, plan.Replicas) || !reflect.DeepEqual(witnesses, plan.Witnesses) {
		t.Errorf("got %v and %v", replicas, witnesses)
	}
	plan.Witnesses = plan.Witnesses[1:]
	if _, err := LayOut(plan); err == nil {
		t.Error("resumed with fewer witnesses")
	}
}

func TestANetworkResumesWithoutItsToken(t *testing.T) {
	sites := []Site{{Listen: "127.0.0.1:1", HTTP: ":1"}}
	plan := Plan{Dir: t.TempDir(), Replicas: sites, Witnesses: sites}
	file := testnet.Must(LayOut(plan)).TokenFile
	testnet.Must(0, os.Remove(file))
	if n, err := LayOut(plan); err != nil || n.Token != "" {
		t.Errorf("got %+v, %v", n, err)
	}
	if _, err := os.Stat(file); err == nil {
		t.Error("a token was made anew")
	}
}

func FuzzConfiguration(f *testing.F) {
	f.Add(common + `audit_log = "audit"`)
	f.Add(common + "token = 't'\ninterval = '100ms'\nlog_level = 'warn'")
	f.Fuzz(func(t *testing.T, text string) {
		if c, err := parseWitness(text, "/"); err == nil && (!filepath.IsAbs(c.Data) || CheckAddress(c.Advertise) != nil) {
			t.Errorf("accepted %+v", c)
		}
		if c, err := parseReplica(text, "/"); err == nil && c.Interval <= 0 {
			t.Errorf("accepted %+v", c)
		}
	})
}

func FuzzWitnessKey(f *testing.F) {
	secret := strings.Repeat("AQEB", 10) + "AQE="
	f.Add(witnessKeyHeader + "alice NL " + secret + " " + secret)
	f.Fuzz(func(t *testing.T, text string) {
		if key, err := parseWitnessKey(text); err == nil {
			key.Listing()
		} else if strings.Contains(err.Error(), secret[:16]) {
			t.Errorf("the error quotes a secret: %v", err)
		}
	})
}
