package main

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// monitorIn returns what runs a monitor of a log, always with the same state, and gives its output.
func monitorIn(t *testing.T, log *testlog.Log) func(name, server string) string {
	folder := t.TempDir()
	testnet.Must(0, os.WriteFile(filepath.Join(folder, "roster"), log.Network.Roster.Bytes(), 0o644))
	return func(name, server string) string {
		cmd := exec.CommandContext(t.Context(), "halden", "monitor", name, "--roster", "roster", "--server", server, "--state", "state", "--max-age", "1h")
		cmd.Dir = folder
		out, _ := cmd.CombinedOutput()
		return string(out)
	}
}

func TestAnArgumentIsOneName(t *testing.T) {
	t.Parallel()
	log := testlog.New(testnet.New(4, 3))
	log.Publish()
	for argument, want := range map[string]string{"a.tld,b.tld": "not one name", "a.tld b.tld": "not one name", "https://a.tld": "not one name", `a\,b.0/25.tld`: "watching"} {
		if out := monitorIn(t, log)(argument, log.Serve(t)); !strings.Contains(out, want) {
			t.Errorf("%s: %s", argument, out)
		}
	}
}

// The full-width marks become the ASCII ones only as the name is mapped.
func TestPunctuationInANameNeedsAnEscape(t *testing.T) {
	t.Parallel()
	log := testlog.New(testnet.New(4, 3))
	log.Publish()
	for want, arguments := range map[string][]string{
		"not one name": {"a.tld/", "a.tld/25", "me@a.tld", "[a.tld]", "<a.tld>", "a.tld*", "a.tld，b.tld", "a.tld＃ours", "bücher.tld／"},
		"watching":     {"bücher.tld", "*.a.tld", "_dmarc.a.tld", `me\@a.tld`, "0/25.2.0.192.tld", "."},
	} {
		for _, argument := range arguments {
			if out := monitorIn(t, log)(argument, log.Serve(t)); !strings.Contains(out, want) {
				t.Errorf("%s: %s", argument, out)
			}
		}
	}
}

// A second run begins and ends while the first waits for the statement with the change.
func TestOverlappingMonitorsReportAChangeOnce(t *testing.T) {
	t.Parallel()
	log := testlog.New(testnet.New(4, 3))
	log.Publish()
	monitor, quick := monitorIn(t, log), log.Serve(t)
	monitor("a", quick)
	log.Publish("add a. NS ns.thief.")
	second := sync.OnceValue(func() string { return monitor("a", quick) })
	first := monitor("a", testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/entry/2" {
			second()
		}
		testlog.Handler(log.Config()).ServeHTTP(w, r)
	})))
	if both := first + second(); strings.Count(both, "thief") != 1 {
		t.Error(both)
	}
}
