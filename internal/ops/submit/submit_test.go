package submit

import (
	"net/http"
	"sync"
	"testing"

	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

func TestAChangeWaitsForTheFirstStatement(t *testing.T) {
	l := testlog.New(testnet.New(4, 3))
	replica, begin := testlog.Handler(l.Config()), sync.OnceFunc(func() { l.Publish("add . SOA a. b. 1 1 1 1 1") })
	url := testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		replica.ServeHTTP(w, r)
		begin()
	}))
	apex, err := FindApex(t.Context(), &writeapi.Client{Servers: []string{url}}, testnet.Must(snapshot.ParseName("hello.")))
	if err != nil || apex.Name.String() != "." {
		t.Errorf("got %v, %v", apex, err)
	}
}
