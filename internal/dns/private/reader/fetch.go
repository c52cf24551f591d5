package reader

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"halden.example/halden/internal/dns/private"
	"halden.example/halden/snapshot"
)

const (
	fetchAtOnce = 16
	// An oracle that rations is asked again this often, until it has given this reader no pass at all for rationedFor.
	rationPause, rationedFor = 250 * time.Millisecond, 10 * time.Second
)

// A WithheldError says that no oracle has given a name's true pass.
type WithheldError struct {
	Name snapshot.Name
	Key  private.Key
	Err  error
}

func (e *WithheldError) Error() string {
	return fmt.Sprintf("no oracle gives the pass of %v under key %s: %v", e.Name, e.Key.ID(), e.Err)
}

func (e *WithheldError) Unwrap() error { return e.Err }

// oracleState is how the requests for passes have gone.
type oracleState struct {
	mu      sync.Mutex
	gaveAt  time.Time // the last pass
	failure error     // of the last request, or nil
	given   uint64
	refused uint64
}

func (o *oracleState) note(err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.failure = err
	if err != nil {
		o.refused++
		return
	}
	o.given++
	o.gaveAt = time.Now()
}

// A Status is how a reader's requests for passes have gone.
type Status struct {
	Given, Refused uint64    // passes
	GaveAt         time.Time // the last one
	Failure        error     // of the last request, or nil
}

// Status returns that of the present.
func (r *Reader) Status() Status {
	o := &r.oracle
	o.mu.Lock()
	defer o.mu.Unlock()
	return Status{o.given, o.refused, o.gaveAt, o.failure}
}

// Fetch gets and checks the passes that r lacks of some names. It stops at the first [*WithheldError].
func (r *Reader) Fetch(ctx context.Context, key private.Key, names []snapshot.Name) error {
	checker, err := key.Checker()
	if err != nil {
		return err
	}
	passes := r.passes.under(key)
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(fetchAtOnce)
	for _, name := range names {
		_, known := passes.Get(name)
		if known {
			continue
		}
		group.Go(func() error {
			pass, err := r.ask(running, checker, name)
			r.oracle.note(err)
			if err != nil {
				return &WithheldError{name, key, err}
			}
			passes.add(name, pass)
			return nil
		})
		if running.Err() != nil {
			break
		}
	}
	return group.Wait()
}

func (r *Reader) ask(ctx context.Context, checker *private.Checker, name snapshot.Name) (private.Pass, error) {
	began := time.Now()
	for {
		pass, err := r.config.Oracle.Pass(ctx, checker, name)
		if !errors.Is(err, private.ErrRationed) || min(time.Since(began), time.Since(r.Status().GaveAt)) > rationedFor {
			return pass, err
		}
		select {
		case <-ctx.Done():
			return pass, err
		case <-time.After(rationPause):
		}
	}
}
