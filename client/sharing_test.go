package client_test

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/testkit/testlog"
)

// F42: the test stands for a process that is paused while it writes the mark.
func TestAPausedWriterKeepsNoCallPastItsDeadline(t *testing.T) {
	log, store := logOf(2), announcing{client.Folder(t.TempDir()), make(chan struct{}, 100)}
	resume := must(store.Folder.Lock("mark"))
	c := must(client.New(client.Config{
		Roster: network.Roster, Servers: []string{"http://a"}, Store: store, MaxAge: time.Hour, HTTP: &http.Client{Transport: direct{testlog.Handler(log.Config())}},
	}))
	ended := make(chan error, 2)
	head := func(ctx context.Context) { _, err := c.Head(ctx); ended <- err }
	go head(t.Context())
	<-store.waits

	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	go head(ctx)
	select {
	case err := <-ended:
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("no mark can be stored, and a call ends with %v", err)
		}
	case <-time.After(30 * time.Second):
		t.Error("a call outlasts its deadline")
	}
	resume()
	if err := <-ended; err != nil || newClient(store, "http://a").Mark().Number != 2 {
		t.Errorf("after the pause: %v", err)
	}
}

// An announcing store tells of each wait for a lock.
type announcing struct {
	client.Folder
	waits chan struct{}
}

func (a announcing) Lock(name string) (func(), error) {
	a.waits <- struct{}{}
	return a.Folder.Lock(name)
}
