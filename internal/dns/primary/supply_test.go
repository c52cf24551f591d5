package primary

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A fetchingReplica notes what it is supplied with, and passes on what is submitted.
type fetchingReplica struct {
	Writer
	fetching atomic.Bool
	supplied chan supply
}

type supply struct {
	key   string
	edits []snapshot.Edit
}

func (r *fetchingReplica) IsFetchingZone(context.Context) bool { return r.fetching.Load() }

func (r *fetchingReplica) Supply(_ context.Context, key string, d zone.Delta) error {
	r.supplied <- supply{key, d.Edits()}
	return nil
}

func TestAStandbySuppliesOnceWhatTheLeaderWouldSubmit(t *testing.T) {
	live(t, "1 a", func(t *testing.T, p *livePrimary) {
		replica := &fetchingReplica{Writer: p.authority, supplied: make(chan supply, 2)}
		standby := p.follower(Config{}, p)
		standby.Leads, standby.Authority.Writer = leads(false), replica
		go standby.follow(t.Context())
		pass(2 * standbyWait)

		var filling []snapshot.Edit
		record := snapshot.Record{Type: 65280, Data: make([]byte, 60_000)}
		for i := range leastSupplied/len(record.Data) + 1 {
			filling = append(filling, snapshot.Edit{Op: snapshot.Add, Name: must(snapshot.ParseName(fmt.Sprint("n", i))), Records: []snapshot.Record{record}})
		}
		p.load("2 b")
		p.mu.Lock()
		p.zone = must(zone.Apply(p.zone, filling))
		p.mu.Unlock()
		standby.wake()
		pass(time.Second)
		if len(replica.supplied) > 0 {
			t.Fatal("it encodes a batch that nobody has asked for")
		}
		replica.fetching.Store(true)
		pass(time.Second)
		if len(replica.supplied) != 1 {
			t.Fatalf("it was supplied %d times", len(replica.supplied))
		}

		got := <-replica.supplied
		pass(time.Minute) // it stands in, and submits as a leader would
		if p.edits[got.key] != string(snapshot.AppendEdits(nil, got.edits)) {
			t.Errorf("it supplied other edits than it submits under the key %q", got.key)
		}
	})
}
