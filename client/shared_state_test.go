package client_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/testlog"
)

// w0 to w2 hand over to keys of their own, one under the name of w3. A client without a policy has stored that.
func TestNamingANewcomerWaivesNothingElse(t *testing.T) {
	virtually(t, func(t *testing.T) {
		log := logOf(1)
		log.HandOver(network.Edited(2, func(_ int, w *cosign.Witness) {
			w.Name = strings.NewReplacer("w0", "w3", "w3", "newcomer").Replace(w.Name)
		}))
		log.Publish(moveExample)
		log.Close(0, 4)
		config := client.Config{Roster: network.Roster, Servers: []string{"http://a"}, Store: client.Folder(t.TempDir()), HTTP: &http.Client{Transport: direct{testlog.Handler(log.Config())}}}
		must(must(client.New(config)).Head(t.Context()))
		for also, good := range map[string]bool{"quorum w1": true, "signers 3": true, "quorum w3": false, "signers 4": false} {
			config.Policy = must(cosign.ParsePolicy([]byte("quorum newcomer\n" + also + "\n")))
			c, err := client.New(config)
			if err == nil {
				_, err = c.Head(t.Context())
			}
			if good != (err == nil) || !good && !strings.Contains(err.Error(), "pin it") {
				t.Errorf("with %q: %v", also, err)
			}
		}
	})
}

func TestTheNewestHeadIsNotBelowTheMark(t *testing.T) {
	store := client.Folder(t.TempDir())
	must(newClient(store, logOf(5).Serve(t)).Head(t.Context()))
	replaying := http.NewServeMux()
	replaying.Handle("/", testlog.Handler(logOf(5).Config()))
	replaying.Handle("/head", testlog.Handler(logOf(2).Config()))
	if _, err := newClient(store, testlog.Serve(t, replaying)).Newest(t.Context()); !errors.Is(err, client.ErrBehind) {
		t.Error(err)
	}
}
