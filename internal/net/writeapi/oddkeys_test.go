package writeapi

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
)

// F2602
func TestAChangeIsFoundByAKeyThatLooksLikeAPath(t *testing.T) {
	mux, _ := newMux(t, slog.DiscardHandler, func() (string, error) { return "secret", nil })
	for key, escaped := range map[string]string{"/": "%2F", "//": "%2F%2F", "a/": "a%2F", "..": "%2E%2E", "%2F": "%252F"} {
		if posted := postTo(mux, "/changes", key, "add a.test. TXT x"); posted.Code != http.StatusOK {
			t.Fatalf("%s: %s", key, posted.Body)
		}
		r, w := httptest.NewRequest("GET", "/changes/"+escaped, nil), httptest.NewRecorder()
		r.Header.Set("Authorization", "Bearer secret")
		if mux.ServeHTTP(w, r); w.Code != http.StatusOK {
			t.Errorf("the change with the key %s gets %d: %s", key, w.Code, w.Body)
		}
	}
}
