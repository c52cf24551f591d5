package archive

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/full"
	"halden.example/halden/internal/store/ledger"
)

// Both count statements, at one a second.
const (
	fullKept = uint64(full.Kept / time.Second)
	fullLag  = 4 // as far behind its head as a replica's newest full certificate may be
)

// fullCertificates are those of the last hour. They are not stored: the servers have them for as long.
type fullCertificates struct {
	*full.Store
	adding sync.Mutex
	ledger *ledger.Ledger
}

// Outdated implements [readapi.Full].
func (f *fullCertificates) Outdated(head uint64) bool {
	newest, _ := f.Newest()
	return newest+fullLag < head
}

// MayCome implements [readapi.Full].
func (f *fullCertificates) MayCome(number uint64) bool {
	return number+fullKept >= f.ledger.Head().Number
}

// copyFull reports whether a server had the full certificate of a statement.
func (a *Archive) copyFull(ctx context.Context, number uint64) bool {
	c, err := a.fetch(ctx, number, a.client.FullCertificate)
	if err != nil {
		return false // the client has logged why
	}
	a.full.adding.Lock()
	defer a.full.adding.Unlock()
	a.full.Add(c)
	return true
}

// followFull asks for each new statement's full certificate at once. The server answers as soon as that is closed.
func (a *Archive) followFull(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(atOnce)
	for asked := uint64(0); ; {
		changed := a.ledger.Changed()
		if head, mark := a.ledger.Head().Number, a.client.Mark(); mark != nil && head+cosign.Window > mark.Number {
			for n := max(asked, head-min(head, cosign.Window)) + 1; n <= head; n++ {
				group.Go(func() error { a.copyFull(ctx, n); return nil })
			}
			asked = head
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return group.Wait()
		}
	}
}

// mendFull asks for the earlier ones that are missing, the newest first. It ends once atOnce
// more have failed than have come: none of the servers may have any.
func (a *Archive) mendFull(ctx context.Context) error {
	var group errgroup.Group
	var misses atomic.Int64
	group.SetLimit(atOnce)
	head := a.ledger.Head().Number
	for n := head - min(head, 1); n > 0 && a.caughtUp.Load() && a.full.MayCome(n) && misses.Load() < atOnce && ctx.Err() == nil; n-- {
		if a.full.Certificate(n) != nil {
			continue
		}
		group.Go(func() error {
			if a.copyFull(ctx, n) {
				misses.Add(-1)
			} else {
				misses.Add(1)
			}
			return nil
		})
	}
	return group.Wait()
}
