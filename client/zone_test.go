package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"halden.example/halden/client"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/snapshot"
)

// F3007. The first server answers the question for the zone's name from before there was a zone.
func TestNothingIsProvedOfANameOutsideTheZone(t *testing.T) {
	log, before := testlog.New(network), testlog.New(network)
	before.Publish()
	log.Publish()
	log.Publish("add co.tld. SOA a. b. 1 1 1 1 1", "add shop.co.tld. NS ns.example.")
	var asked atomic.Int64
	serve := func(answers *testlog.Log) string {
		return testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			source := log
			if strings.HasPrefix(r.URL.Path, "/answer/") {
				source = answers
				asked.Add(1)
			}
			testlog.Handler(source.Config()).ServeHTTP(w, r)
		}))
	}
	c := newClient(nil, serve(before), serve(log))
	for _, text := range []string{"bank.example.", "shop.", "shop.tld.", "xco.tld.", "tld.", "."} {
		answer, err := c.Lookup(t.Context(), must(snapshot.ParseName(text)))
		outside, ok := errors.AsType[*client.OutsideError](err)
		if !ok || outside.Zone.String() != "co.tld." {
			t.Errorf("%s: %v, %v", text, answer, err)
		}
	}
	for _, text := range []string{"absent.co.tld.", "www.shop.co.tld."} {
		answer, err := c.Lookup(t.Context(), must(snapshot.ParseName(text)))
		if err != nil || len(answer.Records) > 0 {
			t.Errorf("%s: %v, %v", text, answer, err)
		}
	}
	if asked.Load() > 2 {
		t.Errorf("two servers were asked for the zone's name %d times", asked.Load())
	}
}

func TestAnHonestLogWithoutAZoneProvesANameAbsent(t *testing.T) {
	for _, count := range []int{0, 1, 7, 20, 100, 300} {
		var edits []string
		for i := range count {
			edits = append(edits, fmt.Sprintf("add n%d. TXT x", i))
		}
		log := testlog.New(network)
		log.Publish(edits...)
		c := newClient(nil, log.Serve(t))
		for range 2 { // the second time with a mark
			if answer, err := c.Lookup(t.Context(), "\x04bank\x00"); err != nil || len(answer.Records) > 0 {
				t.Errorf("beside %d names: %v, %v", count, answer, err)
			}
			log.Publish()
		}
	}
}

// F3006: the only server answers the question for the zone's name from before there was a zone. It may withhold the snapshot too.
func TestAServerThatHidesTheSOARecordProvesNoOutsideNameAbsent(t *testing.T) {
	log, before := testlog.New(network), testlog.New(network)
	before.Publish()
	log.Publish()
	log.Publish("add co.tld. SOA a. b. 1 1 1 1 1")
	for _, withholds := range []bool{false, true} {
		server := testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case strings.HasPrefix(r.URL.Path, "/answer/"):
				testlog.Handler(before.Config()).ServeHTTP(w, r)
			case strings.HasPrefix(r.URL.Path, "/snapshot/") && withholds:
				w.Write([]byte("nothing"))
			default:
				testlog.Handler(log.Config()).ServeHTTP(w, r)
			}
		}))
		_, err := newClient(nil, server).Lookup(t.Context(), must(snapshot.ParseName("bank.example.")))
		_, isOutside := errors.AsType[*client.OutsideError](err)
		if err == nil || isOutside == withholds {
			t.Errorf("withholds is %v: %v", withholds, err)
		}
	}
}
