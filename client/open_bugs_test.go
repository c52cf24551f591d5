package client_test

import (
	"net/http"
	"strings"
	"testing"

	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/snapshot"
)

// The only server answers the question for the zone's name from before there was a zone.
func TestBugAServerThatHidesTheSOARecordProvesAnOutsideNameAbsent(t *testing.T) {
	if knownbug.Open(t, "F3006", "a name outside the zone is proved absent") {
		return
	}
	log, before := testlog.New(network), testlog.New(network)
	before.Publish()
	log.Publish()
	log.Publish("add co.tld. SOA a. b. 1 1 1 1 1")
	server := testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		source := log
		if strings.HasPrefix(r.URL.Path, "/answer/") {
			source = before
		}
		testlog.Handler(source.Config()).ServeHTTP(w, r)
	}))
	_, err := newClient(nil, server).Lookup(t.Context(), must(snapshot.ParseName("bank.example.")))
	if err == nil {
		t.Error("a name outside the zone is proved absent")
	}
}
