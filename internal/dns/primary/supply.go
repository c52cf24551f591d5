package primary

import (
	"context"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/snapshot"
)

// A standby mostly has the version whose batch the leader asks it to store, and the same version makes the same bytes.
// To encode those takes a tenth of the time of fetching them over a gigabit link, which the witnesses need meanwhile.

// A supplier is a replica that takes a batch from its own follower, as [writeapi.Primary] does.
type supplier interface {
	IsFetchingZone(context.Context) bool
	Supply(ctx context.Context, key string, d zone.Delta) error
}

var _ supplier = writeapi.Primary{}

const (
	lookForBatchEvery = 100 * time.Millisecond
	// A smaller version makes no batch that is worth it.
	leastSupplied = 16 << 20
)

// supplyMeanwhile encodes a version once, if the replica begins to fetch a large batch before stop is called.
// If that is another batch, the replica goes on fetching it.
func (f *Follower) supplyMeanwhile(ctx context.Context, version *snapshot.Snapshot) (stop func()) {
	replica, can := f.Authority.Writer.(supplier)
	if !can || version.Size() < leastSupplied {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for !replica.IsFetchingZone(ctx) {
			if !sleep(ctx, lookForBatchEvery) {
				return
			}
		}
		published, number, err := f.Authority.Published(ctx)
		if err == nil && number > 0 {
			_ = replica.Supply(ctx, keyOf(published, 0), *deltaTo(version, published, f.Zone)) // it fails only if the wait has ended
		}
	}()
	return func() {
		cancel()
		<-done
	}
}
