package e2e

import (
	"net/http"
	"slices"
	"testing"

	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testlog"
)

func TestBugTheCacheRefusesALinkWithAQuery(t *testing.T) {
	need(t, "nginx")
	if knownbug.Open(t, "F5519", "the link gets 400 Bad Request") {
		return
	}
	origin := testlog.Serve(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	cache := startNginx(t, slices.Repeat([]string{origin}, 3))
	response := must(http.Get(cache + "/name/bank.tld?utm_source=news"))
	response.Body.Close()
	if response.StatusCode != http.StatusOK {
		t.Error("the link gets", response.Status)
	}
}
