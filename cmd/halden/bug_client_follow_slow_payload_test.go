package main

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// An honest server needs 3 s to send one payload. With the default --max-age, read 61 s:
// a zone of 120 MB at 15 Mbit/s.
func TestBugFollowNeverGetsPastAPayloadThatOutlastsMaxAge(t *testing.T) {
	if knownbug.Open(t, "F68") {
		return
	}
	log := testlog.New(testnet.New(4, 3))
	var edits []string
	for i := range 600 {
		edits = append(edits, fmt.Sprintf("add n%d. TXT %0200d", i, i))
	}
	log.PublishBatch(testlog.Changes(edits...), nil)
	honest := testlog.Handler(log.Config())
	url := testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.URL.Path, "/payload/") {
			honest.ServeHTTP(w, r)
			return
		}
		answer := httptest.NewRecorder()
		honest.ServeHTTP(answer, r)
		for part := range slices.Chunk(answer.Body.Bytes(), answer.Body.Len()/30+1) {
			time.Sleep(100 * time.Millisecond)
			w.Write(part)
			w.(http.Flusher).Flush()
		}
	}))
	roster := filepath.Join(t.TempDir(), "roster")
	if err := os.WriteFile(roster, log.Network.Roster.Bytes(), 0o644); err != nil {
		t.Fatal(err)
	}
	for name, maxAge := range map[string]string{"control: a minute": "1m", "two seconds": "2s"} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
			defer cancel()
			out, _ := exec.CommandContext(ctx, "halden", "follow", "--roster", roster, "--server", url, "--from", "1", "--count", "1", "--max-age", maxAge).CombinedOutput()
			if !bytes.Contains(out, []byte("statement 1 ")) {
				t.Errorf("after 15 s it has not printed statement 1:\n%s", out)
			}
		})
	}
}
