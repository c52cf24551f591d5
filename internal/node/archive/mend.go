package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/ledger"
)

// A run of statements comes with the certificate of its last alone, and a disk may damage anything. Both leave holes.

const (
	// atOnce is how many certificates are fetched together: 2,500 a second from 50 ms away, whose pairings fill three cores.
	atOnce = 128
	// A hole is filled and synced in steps of so many numbers.
	mendStep = 16 * atOnce
)

func (a *Archive) want(number uint64) {
	select {
	case a.wanted <- number:
	default: // the reader asks again
	}
}

// scrub looks for damage, and mends what readers have found.
func (a *Archive) scrub(ctx context.Context) (err error) {
	a.writing.Lock()
	a.ledger.Scrub(time.Now())
	a.writing.Unlock()
	for range len(a.wanted) {
		n := <-a.wanted
		err = cmp.Or(a.fillStatements(ctx, n, 1), a.fillCertificates(ctx, n, 1), err)
	}
	return err
}

// mend goes once through the ledger's holes, the newest first. One that nobody can fill holds up no other.
func (a *Archive) mend(ctx context.Context) (err error) {
	for lack, fill := range []func(context.Context, uint64, int) error{ledger.Statements: a.fillStatements, ledger.Certificates: a.fillCertificates} {
		for from := uint64(math.MaxUint64); from > 0 && ctx.Err() == nil; {
			a.writing.Lock()
			first, count, next := a.ledger.Hole(ledger.Lack(lack), from, mendStep)
			a.writing.Unlock()
			if from = next; count > 0 {
				err = cmp.Or(fill(ctx, first, count), a.write(a.ledger.Sync), err)
			}
		}
	}
	return err
}

func (a *Archive) fillStatements(ctx context.Context, first uint64, count int) error {
	statements := a.client.FollowFrom(first) // which proves them to be of the mark's log
	statements.Patience = time.Second
	for range count {
		e, err := statements.Next(ctx)
		if err != nil {
			return err
		}
		fill := func() error {
			return a.ledger.Fill(e.Before(), []ledger.Entry{{Statement: e.Bytes, Payload: e.Payload}})
		}
		for err = a.write(fill); errors.Is(err, ledger.ErrStoring) && ctx.Err() == nil; err = a.write(fill) {
			time.Sleep(10 * time.Millisecond)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *Archive) fillCertificates(ctx context.Context, first uint64, count int) error {
	var group errgroup.Group
	group.SetLimit(atOnce)
	for n := first; n < first+uint64(count); n++ {
		group.Go(func() error {
			c, err := a.fetch(ctx, n, a.client.Certificate)
			if err != nil {
				return err
			}
			return a.write(func() error { return a.ledger.AddCertificate(c) })
		})
	}
	return group.Wait()
}

// fetch asks the servers for one kind of certificate of a statement that the ledger has.
func (a *Archive) fetch(ctx context.Context, n uint64, ask func(context.Context, cosign.Checkpoint) (*cosign.Certificate, error)) (*cosign.Certificate, error) {
	root, err := a.ledger.RootAt(n)
	if err != nil {
		return nil, fmt.Errorf("statement %d: %w", n, err)
	}
	return ask(ctx, cosign.Checkpoint{Origin: a.ledger.Head().Origin, Number: n, Root: root})
}
