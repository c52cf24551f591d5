package primary

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/snapshot"
)

// A failover has a run of a follower's calls to the authority fail.
type failover struct {
	*authority
	calls       atomic.Int32
	first, last int32
	lands       bool // a change is published although its call fails
}

func (o *failover) next() error {
	if n := o.calls.Add(1); o.first <= n && n <= o.last {
		return errors.New("this replica is catching up")
	}
	return nil
}

func (o *failover) Published(ctx context.Context) (*snapshot.Snapshot, uint64, error) {
	if err := o.next(); err != nil {
		return nil, 0, err
	}
	return o.api().Published(ctx)
}

func (o *failover) Serial(ctx context.Context) (writeapi.SerialOrder, error) {
	if err := o.next(); err != nil {
		return writeapi.SerialOrder{}, err
	}
	return o.authority.Serial(ctx)
}

func (o *failover) Submit(ctx context.Context, key string, edits []snapshot.Edit) (writeapi.Receipt, error) {
	err := o.next()
	if err == nil {
		return o.authority.Submit(ctx, key, edits)
	} else if o.lands {
		o.authority.Submit(ctx, key, edits)
	}
	return writeapi.Receipt{}, err
}

// The calls are those that publish the false version, look again, note the serial and mend the zone.
func TestAFalseIXFRIsMendedOnceWhicheverCallsAFailoverHits(t *testing.T) {
	for first := range int32(20) {
		for _, length := range []int32{1, 2, 5} {
			for _, lands := range []bool{false, true} {
				t.Run(fmt.Sprintf("%d from %d, lands=%v", length, first+1, lands), func(t *testing.T) {
					live(t, "7 a revoked", func(t *testing.T, p *livePrimary) {
						o := &failover{authority: p.authority, first: first + 1, last: first + length, lands: lands}
						config := p.follower(Config{}, p).Config
						config.Authority, config.Orders = Authority{o.Published, o}, o
						f := newFollower(config, p)
						f.copy = p.zone
						p.load("7 a")
						p.load("8 b")
						for _, job := range f.jobs() {
							go job(t.Context())
						}
						p.after(5*time.Minute, "9 b")
						if calls := o.calls.Load(); calls < o.last {
							t.Errorf("only %d calls were made", calls)
						}
					})
				})
			}
		}
	}
}
