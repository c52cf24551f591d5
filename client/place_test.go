package client_test

import (
	"errors"
	"testing"
	"time"

	"halden.example/halden/client"
)

// A bit has turned in the number of a stored place. The follower must not wait for the log to get there.
func TestAPlacePastTheLogIsRefused(t *testing.T) {
	log := logOf(3)
	c := newClient(nil, log.Serve(t))
	place := must(c.Head(t.Context())).Checkpoint
	place.Number += 64
	damaged := c.Resume(place)
	damaged.Patience = time.Second
	if _, err := damaged.Next(t.Context()); !errors.Is(err, client.ErrBadPlace) {
		t.Error(err)
	}

	// A place that is only past the mark is sound.
	place = log.Publish().Checkpoint
	log.Publish()
	expect(t, c.Resume(place), log, 5, 5)
}
