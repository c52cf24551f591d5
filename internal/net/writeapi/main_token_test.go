package writeapi

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// A heldBody calls held before it gives its first byte.
type heldBody struct {
	io.Reader
	held func()
}

func (b heldBody) Read(p []byte) (int, error) {
	b.held()
	return b.Reader.Read(p)
}

func TestAMainTokenThatIsReplacedBeforeTheBodyHasComeDoesNothing(t *testing.T) {
	var token string
	mux, _ := newMux(t, slog.DiscardHandler, func() (string, error) { return token, nil })
	for path, body := range map[string]string{
		"/changes": "add a.test. 60 TXT x",
		"/tokens":  `{"name": "back", "sha256": "` + strings.Repeat("B", 42) + `A="}`,
	} {
		token = "old"
		w, r := httptest.NewRecorder(), httptest.NewRequest("POST", path, heldBody{strings.NewReader(body), func() { token = "new" }})
		r.Header.Set("Authorization", "Bearer old")
		r.Header.Set(keyHeader, "k")
		if mux.ServeHTTP(w, r); w.Code != http.StatusUnauthorized {
			t.Errorf("%s: %d %s", path, w.Code, w.Body)
		}
	}
}
