package main

import (
	"cmp"
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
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
	n := testnet.New(2000, 1400)
	next, dir := testnet.Must(succession.Draft(n.Roster, succession.Amendment{Remove: []string{"w0"}})), folderOfWitness1(b, n)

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

func folderOfWitness1(t testing.TB, n *testnet.Network) string {
	dir := t.TempDir()
	key := config.WitnessKey{Name: "w1", Country: "NO", Signing: n.Keys[1], Transport: n.TransportKeys[1]}
	testnet.Must(0, key.Write(filepath.Join(dir, "key")))
	for name, data := range map[string][]byte{
		"roster":         n.Roster.Bytes(),
		"roster.checked": n.Roster.Checked(),
		"witness.toml":   []byte("key = 'key'\nroster = 'roster'\ndata = 'data'\nlisten = '127.0.0.1:7401'\nhttp = '127.0.0.1:7481'\nauthorities = ['127.0.0.1:7400']\n"),
	} {
		testnet.Must(0, os.WriteFile(filepath.Join(dir, name), data, 0o600))
	}
	return dir
}

func TestAnApprovalThatTheHandoverOvertakesIsNoFailure(t *testing.T) {
	for route, status := range map[string]int{"/handover/roster": http.StatusNotFound, "/handover/approvals": http.StatusConflict} {
		n := testnet.New(4, 3)
		next := *n
		next.Roster = testnet.Must(succession.Draft(n.Roster, succession.Amendment{Threshold: 4}))
		dir, log := folderOfWitness1(t, n), testlog.New(n)
		log.Publish()
		handOver := sync.OnceFunc(func() { log.HandOver(&next); log.Publish() })
		rest := testlog.Handler(log.Config())
		server := testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch r.URL.Path {
			case route:
				handOver()
				http.Error(w, "no roster is proposed", status)
			case "/handover/roster":
				w.Write(next.Roster.Bytes())
			default:
				rest.ServeHTTP(w, r)
			}
		}))
		var said strings.Builder
		cmd := rosterApprove()
		cmd.SetErr(&said)
		cmd.SetArgs([]string{next.Roster.ID().String(), "--config", filepath.Join(dir, "witness.toml"), "--server", server})
		if err := cmd.ExecuteContext(t.Context()); err != nil || !strings.Contains(said.String(), "Roster 2 has taken office already") {
			t.Errorf("at %s: %v: %s", route, err, &said)
		}
	}
}
