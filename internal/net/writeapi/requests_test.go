package writeapi

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func postTo(mux http.Handler, path, key, body string) *httptest.ResponseRecorder {
	r, answer := httptest.NewRequest("POST", path, strings.NewReader(body)), httptest.NewRecorder()
	r.Header.Set("Authorization", "Bearer secret")
	r.Header.Set(keyHeader, key)
	mux.ServeHTTP(answer, r)
	return answer
}

// F2223: HTTP takes the space off a header.
func TestAKeyWithASpaceAtItsEndIsTheSameInABundle(t *testing.T) {
	mux, _ := newMux(t, slog.DiscardHandler, func() (string, error) { return "secret", nil })
	_, first, _ := strings.Cut(postTo(mux, "/bundle", "", `{"key": "k ", "edits": "add a.test. TXT x"}`).Body.String(), `"number"`)
	_, again, _ := strings.Cut(postTo(mux, "/changes", "k", "add a.test. TXT x").Body.String(), `"number"`)
	if first == "" || first != again {
		t.Errorf("the numbers are %q and %q", first, again)
	}
}

// F2253
func TestAChangeThatCannotBeReadIsLogged(t *testing.T) {
	var log bytes.Buffer
	mux, _ := newMux(t, slog.NewTextHandler(&log, nil), func() (string, error) { return "secret", nil })
	postTo(mux, "/changes", "alone", "nonsense")
	postTo(mux, "/bundle", "", `{"key": "bundled", "edits": "nonsense"}`)
	for _, key := range []string{"alone", "bundled"} {
		if !strings.Contains(log.String(), fmt.Sprintf(`"a change is refused" token=(main) key=%s id=%x`, key, mainToken.changeID(key))) {
			t.Errorf("the log has no line for %s: %s", key, &log)
		}
	}
}

// F2203: each took all of its token's room, until its receipt.
func TestBodiesWithoutALengthDoNotWaitForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := Server{room: new(sync.Map)}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		for _, size := range []int{10, 10, 1 << 20, 1 << 20} {
			r := httptest.NewRequestWithContext(ctx, "POST", "/changes", io.MultiReader(bytes.NewReader(make([]byte, size))))
			_, err := s.reserve(r, mainToken)
			if body, _ := io.ReadAll(r.Body); err != nil || len(body) != size {
				t.Fatalf("%d of %d bytes, %v", len(body), size, err)
			}
		}
	})
}
