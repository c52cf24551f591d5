package client_test

import (
	"net/http"

	"halden.example/halden/client"
	"halden.example/halden/internal/testkit/testlog"
)

// exampleClient returns a client of a log that has one statement for each edit. The package's own example shows how a program makes a client.
func exampleClient(store client.Store, edits ...string) *client.Client {
	published := testlog.New(network)
	for _, edit := range edits {
		published.Publish(edit)
	}
	return must(client.New(client.Config{
		Roster: network.Roster, Store: store, Servers: []string{"http://cache.example"},
		HTTP: &http.Client{Transport: direct{testlog.Handler(published.Config())}},
	}))
}
