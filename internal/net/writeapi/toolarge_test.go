package writeapi

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/snapshot"
)

// F1761.
func TestAChangeOverTheLogsLimitIsToldTheWayOut(t *testing.T) {
	prereq.Long(t)
	mux, _ := newMux(t, slog.DiscardHandler, func() (string, error) { return "secret", nil })
	r, w := httptest.NewRequest("POST", "/changes", bytes.NewReader(make([]byte, snapshot.MaxBatch+1))), httptest.NewRecorder()
	r.Header.Set("Authorization", "Bearer secret")
	r.Header.Set(keyHeader, "k")
	if mux.ServeHTTP(w, r); w.Code != http.StatusRequestEntityTooLarge || !strings.Contains(w.Body.String(), zone.OrRaiseLimit) {
		t.Errorf("it got %d: %s", w.Code, w.Body)
	}
}
