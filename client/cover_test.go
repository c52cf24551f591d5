package client_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/snapshot"
)

// coverWhileChanging looks up www.shop. and its cover, in a log that begins with first.
// Before the nth lookup, counted from 1, it publishes change(n), unless that is empty.
func coverWhileChanging(t *testing.T, first string, change func(n int) []string) (string, error) {
	log := testlog.New(network)
	log.Publish("add . SOA a. b. 1 1 1 1 1", first)
	honest, lookups := testlog.Handler(log.Config()), 0
	server := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/lookup/") {
			lookups++
			if edits := change(lookups); edits != nil {
				log.Publish(edits...)
			}
		}
		honest.ServeHTTP(w, r)
	})
	c := must(client.New(client.Config{
		Roster: network.Roster, Servers: []string{"http://cache.example"}, MaxAge: time.Hour, HTTP: &http.Client{Transport: direct{server}},
	}))
	answer := must(c.Lookup(t.Context(), must(snapshot.ParseName("www.shop."))))
	cover, err := c.Cover(t.Context(), answer)
	if cover == nil {
		return fmt.Sprint(len(answer.Records), " records"), err
	}
	return fmt.Sprint(len(answer.Records), " records under ", cover.Name), err
}

func TestAnAnswerAndItsCoverAreOfOneStatement(t *testing.T) {
	const delegate, add, wildcard = "add shop. NS ns.elsewhere.", "add www.shop. TXT x", "add *.shop. TXT x"
	for name, c := range map[string]struct {
		first   string
		changes map[int][]string
		want    string
	}{
		"the delegation goes":  {delegate, map[int][]string{2: {"remove shop.", add}}, "1 records"},
		"the delegation comes": {add, map[int][]string{2: {"remove www.shop.", delegate}}, "0 records under shop."},
		"the wildcard goes":    {wildcard, map[int][]string{3: {"remove *.shop.", add}}, "1 records"},
		"it goes and is back":  {delegate, map[int][]string{2: {"remove shop.", add}, 3: {"remove www.shop.", delegate}}, "0 records under shop."},
	} {
		if got, err := coverWhileChanging(t, c.first, func(n int) []string { return c.changes[n] }); got != c.want || err != nil {
			t.Errorf("%s: got %q and %v, want %q", name, got, err, c.want)
		}
	}
}

// Behind a cache, no two lookups in a busy zone may ever have the same head.
func TestACoverIsFoundThoughEveryLookupHasAnotherSnapshot(t *testing.T) {
	got, err := coverWhileChanging(t, "add shop. NS ns.elsewhere.", func(n int) []string {
		return []string{fmt.Sprintf("add n%d. TXT x", n), "advance ."}
	})
	if got != "0 records under shop." || err != nil {
		t.Errorf("got %q and %v", got, err)
	}
}

func TestACoverThatNeverHoldsStillIsAnError(t *testing.T) {
	if got, err := coverWhileChanging(t, "add shop. NS ns.", func(n int) []string {
		return []string{fmt.Sprintf("replace shop. NS ns%d.", n)}
	}); err == nil {
		t.Errorf("got %q", got)
	}
}
