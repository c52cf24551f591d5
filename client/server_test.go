package client_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"testing"

	"halden.example/halden/client"
	"halden.example/halden/internal/testkit/testlog"
)

func TestAProgramsOwnHTTPClientFollowsNoRedirection(t *testing.T) {
	virtually(t, func(t *testing.T) {
		own := &http.Client{Transport: direct{http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Host != "a" {
				t.Errorf("it asked %v", r.URL)
			}
			http.Redirect(w, r, "http://b/any", http.StatusFound)
		})}}
		if _, err := must(client.New(client.Config{Roster: network.Roster, Servers: []string{"http://a"}, HTTP: own})).Head(t.Context()); err == nil || own.CheckRedirect != nil {
			t.Errorf("the error is %v, or the program's client was altered", err)
		}
	})
}

// A statement without its own certificate has no date.
func TestAServerCannotPassAStatementOffAsOneOfAnEarlierRoster(t *testing.T) {
	virtually(t, func(t *testing.T) {
		log := logOf(2)
		log.HandOver(second)
		log.Grow(5)
		log.HandOver(third)
		log.Grow(9)
		servers, liar := http.NewServeMux(), tampering(log, func(path string, body []byte) []byte {
			if strings.HasPrefix(path, "/entry/") {
				return bytes.ReplaceAll(body, []byte("/witnesses "), []byte("/witnessez "))
			}
			return body
		})
		servers.Handle("honest/", testlog.Handler(log.Config()))
		servers.Handle("liar/", liar)
		servers.Handle("liar/handover/4", http.NotFoundHandler())
		for number, own := range map[uint64]bool{2: false, 4: true, 7: true} {
			c := must(client.New(client.Config{Roster: second.Roster, Servers: []string{"http://liar", "http://honest"}, HTTP: &http.Client{Transport: direct{servers}}}))
			if e := must(c.Statement(t.Context(), number)); own != (e.Certificate.Number == number) {
				t.Errorf("%s gave statement %d with certificate %d", e.Server, number, e.Certificate.Number)
			}
		}
	})
}

func TestAServersPasswordIsSentAndNeverShown(t *testing.T) {
	virtually(t, func(t *testing.T) {
		var shown bytes.Buffer
		honest := testlog.Handler(logOf(2).Config())
		config := client.Config{Roster: network.Roster, Log: slog.New(slog.NewTextHandler(&shown, nil)), HTTP: &http.Client{
			Transport: direct{http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if _, password, _ := r.BasicAuth(); password == "hunter2" {
					honest.ServeHTTP(w, r)
				} else {
					w.WriteHeader(http.StatusUnauthorized)
				}
			})},
		}}
		config.Servers = []string{"http://reader:hunter1@a", "http://reader:hunter2@b/"}
		c := must(client.New(config))
		fmt.Fprintln(&shown, must(c.Head(t.Context())).Server)
		for _, view := range c.Survey(t.Context()) {
			fmt.Fprintln(&shown, view.Server, view.Err)
		}
		config.Servers = config.Servers[:1]
		_, failed := must(client.New(config)).Head(t.Context())
		config.Servers = []string{"http://reader:hunter/2@a"}
		_, malformed := client.New(config)
		if fmt.Fprintln(&shown, failed, malformed); failed == nil || malformed == nil || strings.Contains(shown.String(), "hunter") {
			t.Error(shown.String())
		}
	})
}
