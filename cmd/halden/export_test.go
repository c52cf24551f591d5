package main

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// While the first run's download stalls, a name is taken down and a second run writes the file.
func TestASlowExportPutsNoOlderZoneBack(t *testing.T) {
	t.Parallel()
	for _, state := range []string{"state", ""} {
		log, folder := testlog.New(testnet.New(4, 3)), t.TempDir()
		testnet.Must(0, os.WriteFile(filepath.Join(folder, "roster"), log.Network.Roster.Bytes(), 0o644))
		log.Publish("add . SOA a. b. 1 1800 900 604800 60", "add . NS ns.", "add ns. A 192.0.2.1", "add abuse. NS ns.")
		export := func(server string) ([]byte, error) {
			cmd := exec.CommandContext(t.Context(), "halden", "export", "zone", "--roster", "roster", "--server", server, "--state", state, "--max-age", "1h")
			cmd.Dir = folder
			return cmd.CombinedOutput()
		}
		quick := log.Serve(t)
		out, _ := export(testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			answer := httptest.NewRecorder()
			if testlog.Handler(log.Config()).ServeHTTP(answer, r); strings.HasPrefix(r.URL.Path, "/snapshot/") {
				log.Publish("remove abuse.", "advance .")
				testnet.Must(export(quick))
			}
			w.Write(answer.Body.Bytes())
		})))
		if zone := testnet.Must(os.ReadFile(filepath.Join(folder, "zone"))); strings.Contains(string(zone), "abuse.") {
			t.Errorf("the slow run says %q, and leaves\n%s", out, zone)
		}
	}
}
