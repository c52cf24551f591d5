package readapi_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"halden.example/halden/internal/net/readapi"
	"halden.example/halden/internal/testkit/testlog"
)

func TestProofsAreThoseOfTheRoutesOrNone(t *testing.T) {
	log := testlog.New(network)
	log.Publish("add . SOA a. b. 1 1 1 1 1", "add a. TXT x", "add big. NS n0.", "add big. NS n1.")
	for i := range 2 {
		log.Publish(fmt.Sprintf(`add n%d. TYPE65280 \# 40000 %080000d`, i, 0))
	}
	taken := strings.Fields("/lookup/ /lookup/a /lookup/a. /lookup/_x.y-1 /answer/0/ /answer/0/a /answer/1/b.a /answer/99/a")
	left := strings.Fields("/ /head /lookup /lookup/. /lookup/.. /lookup/a..b /lookup//a /lookup/b/../a /lookup/%61 /lookup/a?b " +
		"/answer/a /answer/0 /answer//a /answer/01/a /answer/+1/a /answer/4611686018427387904/a /answer/0/big")
	for _, state := range []string{"current", "not current", "catching up"} {
		mux, config := http.NewServeMux(), log.Config()
		config.Serving, config.Current = func() bool { return state != "catching up" }, func() bool { return state != "not current" }
		proofs := readapi.Register(mux, config)
		for _, path := range slices.Concat(taken, left) {
			header, body := proofs(t.Context(), path, []byte("an earlier body")[:0])
			if want := state == "current" && slices.Contains(taken, path); (body != nil) != want {
				t.Errorf("%s, while %s: it gave %d bytes", path, state, len(body))
			}
			routed, fields := httptest.NewRecorder(), new(strings.Builder)
			mux.ServeHTTP(routed, httptest.NewRequest("GET", path, nil))
			routed.Header().WriteSubset(fields, map[string]bool{"Content-Length": true})
			if body != nil && (routed.Code != http.StatusOK || fields.String() != header || routed.Body.String() != string(body)) {
				t.Errorf("%s: the route says %d, with\n%s", path, routed.Code, fields)
			}
		}
	}
}
