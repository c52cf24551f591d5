package resolver

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// closingLog has a second roster that names a date which has passed, and one statement under it from before that date.
func closingLog(t *testing.T) (*testlog.Log, client.Config) {
	log := testlog.New(testnet.New(4, 3))
	config := client.Config{Roster: log.Network.Roster, Servers: []string{log.Serve(t)}, MaxAge: 24 * time.Hour}
	log.Age = 2 * time.Hour
	log.Publish(firstSOA)
	log.HandOver(log.Network.Edited(2, func(i int, w *cosign.Witness) {
		if i == 3 {
			w.Name = cosign.ClosingName(time.Now().Add(-time.Hour))
		}
	}))
	log.Publish()
	return log, config
}

// saysClosed lets a resolver with that client look once.
func saysClosed(c *client.Client) bool {
	r := &Resolver{client: c, config: Config{MaxAge: time.Hour, Log: slog.New(slog.DiscardHandler)}}
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	r.watchClosing(ended)
	return r.isClosed()
}

// F5029, N23
func TestOnlyAHeadFromAfterTheDateClosesALog(t *testing.T) {
	t.Parallel()
	log, config := closingLog(t)
	c := must(client.New(config))
	c.FollowHandovers(t.Context())
	if c.Roster().Generation != 2 {
		t.Fatal("it has not reached the closing roster")
	}
	if saysClosed(c) {
		t.Error("a roster that is passed on the way closes the log")
	}
	must(c.Head(t.Context()))
	if saysClosed(c) {
		t.Error("a resolver that has heard nothing since the date takes the log for closed")
	}
	log.Age = 0
	log.Publish()
	must(c.Head(t.Context()))
	if !saysClosed(c) {
		t.Error("a head from after the date leaves the log open")
	}
}

// The closing roster certifies the handover that cancels, and may do so again at any time.
func TestALateCertificateOfTheCancellationClosesNoLog(t *testing.T) {
	t.Parallel()
	log, config := closingLog(t)
	log.Age = 0
	log.HandOver(testnet.New(4, 3).Edited(3, func(int, *cosign.Witness) {}))
	c := must(client.New(config))
	c.FollowHandovers(t.Context())
	if mark := c.Mark(); !mark.Roster().IsClosed(time.UnixMilli(mark.Time)) {
		t.Fatal("the mark is not the closing roster's, or is from before the date")
	}
	if saysClosed(c) {
		t.Error("it takes the log for closed")
	}
}
