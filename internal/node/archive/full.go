package archive

import (
	"context"
	"slices"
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
	fuller  *full.Store // those that came later than the one in Store, with more signers
	adding  sync.Mutex
	ledger  *ledger.Ledger
	outside []*outsideWitness
}

// Certificate implements [readapi.Full].
func (f *fullCertificates) Certificate(number uint64) []byte {
	certificate := f.fuller.Certificate(number)
	if certificate == nil {
		certificate = f.Store.Certificate(number)
	}
	if certificate == nil {
		return nil
	}
	return slices.Concat(certificate, f.cosignatures(number))
}

// cosignatures returns the outside witnesses' lines for a statement.
func (f *fullCertificates) cosignatures(number uint64) (lines []byte) {
	for _, w := range f.outside {
		lines = append(lines, w.cosignatures(number)...)
	}
	return lines
}

// Newest implements [readapi.Full].
func (f *fullCertificates) Newest() (uint64, []byte) {
	number, _ := f.Store.Newest()
	return number, f.Certificate(number)
}

func (f *fullCertificates) add(to *full.Store, c *cosign.Certificate) {
	f.adding.Lock()
	defer f.adding.Unlock()
	to.Add(c)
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

// copyFull returns the full certificate of a statement, or nil if no server had it.
func (a *Archive) copyFull(ctx context.Context, number uint64) *cosign.Certificate {
	c, err := a.fetch(ctx, number, a.client.FullCertificate)
	if err != nil {
		return nil // the client has logged why
	}
	waiting, cancel := context.WithTimeout(ctx, outsideWait)
	defer cancel()
	for _, w := range a.full.outside {
		w.await(waiting, number)
	}
	a.full.add(a.full.Store, c)
	return c
}

// secondLook is how long after taking a certificate that lacks a witness the archive asks again.
const secondLook = 5 * time.Second

// improveFull asks once more, for nothing shows a certificate to be full, and the honest server may have been late.
func (a *Archive) improveFull(ctx context.Context, taken *cosign.Certificate) {
	select {
	case <-time.After(secondLook):
	case <-ctx.Done():
		return
	}
	if c, err := a.client.FullCertificate(ctx, taken.Checkpoint); err == nil && signers(c) > signers(taken) {
		a.full.add(a.full.fuller, c)
	}
}

func signers(c *cosign.Certificate) int { return c.Aggregate.Signers.Count() }

// followFull asks for each new statement's full certificate at once. The server answers as soon as that is closed.
func (a *Archive) followFull(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(atOnce)
	var improving sync.WaitGroup
	defer improving.Wait()
	for asked := uint64(0); ; {
		changed := a.ledger.Changed()
		if head, mark := a.ledger.Head().Number, a.client.Mark(); mark != nil && head+cosign.Window > mark.Number {
			for n := max(asked, head-min(head, cosign.Window)) + 1; n <= head; n++ {
				group.Go(func() error {
					if c := a.copyFull(ctx, n); c != nil && signers(c) < len(c.Roster().Witnesses) {
						improving.Go(func() { a.improveFull(ctx, c) })
					}
					return nil
				})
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
			if a.copyFull(ctx, n) != nil {
				misses.Add(-1)
			} else {
				misses.Add(1)
			}
			return nil
		})
	}
	return group.Wait()
}
