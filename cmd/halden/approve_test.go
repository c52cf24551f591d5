package main

import (
	"cmp"
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/ops/succession"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// BenchmarkApprove gives the CPU time of a whole process of "halden roster approve", for a roster of 2,000 that
// loses its first witness. Half have approved. HALDEN in the environment names another build to time.
func BenchmarkApprove(b *testing.B) {
	n, dir := testnet.New(2000, 1400), b.TempDir()
	next := testnet.Must(succession.Draft(n.Roster, succession.Amendment{Remove: []string{"w0"}}))
	key := config.WitnessKey{Name: "w1", Country: "NO", Signing: n.Keys[1], Transport: n.TransportKeys[1]}
	testnet.Must(0, key.Write(filepath.Join(dir, "key")))
	for name, data := range map[string][]byte{
		"roster":         n.Roster.Bytes(),
		"roster.checked": n.Roster.Checked(),
		"witness.toml":   []byte("key = 'key'\nroster = 'roster'\ndata = 'data'\nlisten = '127.0.0.1:7401'\nhttp = '127.0.0.1:7481'\nauthorities = ['127.0.0.1:7400']\n"),
	} {
		testnet.Must(0, os.WriteFile(filepath.Join(dir, name), data, 0o600))
	}

	log := testlog.New(n)
	log.Publish()
	progress := authority.Handover{From: n.Roster.ID(), Roster: next.ID()}
	for _, w := range n.Roster.Witnesses[1000:] {
		progress.Approved = append(progress.Approved, w.Name)
	}
	replica := http.NewServeMux()
	replica.Handle("/", testlog.Handler(log.Config()))
	replica.HandleFunc("/handover", func(w http.ResponseWriter, _ *http.Request) { json.NewEncoder(w).Encode(progress) })
	replica.HandleFunc("/handover/roster", func(w http.ResponseWriter, _ *http.Request) { w.Write(next.Bytes()) })
	replica.HandleFunc("/handover/approvals", func(http.ResponseWriter, *http.Request) {})
	server := testlog.Serve(b, replica)

	var cpu time.Duration
	for b.Loop() {
		cmd := exec.Command(cmp.Or(os.Getenv("HALDEN"), "halden"), "roster", "approve", next.ID().String(), "--server", server)
		cmd.Dir = dir
		if said, err := cmd.CombinedOutput(); err != nil {
			b.Fatalf("%v: %s", err, said)
		}
		cpu += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	}
	b.ReportMetric(cpu.Seconds()*1000/float64(b.N), "cpu-ms/op")
}
