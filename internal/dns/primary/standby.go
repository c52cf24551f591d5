package primary

import (
	"context"
	"time"

	"halden.example/halden/internal/dns/zone"
)

// Of a primary and its standby, a replica follows one until the other has had a higher serial than any before for probeEvery.
// Two signers make other signatures under one serial, so each move takes a whole transfer, and a brief lead must cause none.

const probeEvery = 5 * time.Second

// A heard is something that one of the servers has said.
type heard[T any] struct {
	from  int32 // its index in [Follower.servers]
	value T
}

// probe asks the server that is not followed for its serial, and hands that on once it is probeEvery old.
func (f *Follower) probe(ctx context.Context) {
	for ctx.Err() == nil && len(f.servers) > 1 {
		other := 1 - f.followed.Load()
		serial, err := f.servers[other].serial(ctx)
		if f.health.probed(err == nil) && ctx.Err() == nil {
			f.Log.Warn("the standby primary does not answer", "reason", err)
		}
		if sleep(ctx, probeEvery) && err == nil {
			old := f.otherSerial.Swap(&heard[uint32]{other, serial})
			if old == nil || old.value != serial {
				f.wake()
			}
		}
	}
}

// move is for after a look that has left nothing in doubt. It reports whether the other server, which
// had the given serial before that look, is followed from now on.
func (f *Follower) move(other *heard[uint32]) bool {
	if other == nil || other.from == f.followed.Load() || f.judged && !zone.Newer(other.value, f.highest) {
		return false
	}
	f.Log.Warn("following the other primary, which is ahead", "standby", other.from == 1, "serial", other.value)
	f.followed.Store(other.from)
	f.copy, f.believed = nil, nil
	return true
}
