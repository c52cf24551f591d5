package readapi

import (
	"errors"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/ledger"
)

const (
	// followerWait is under the 5 s after which nginx gives up collapsing requests.
	followerWait = 4 * time.Second
	// A follower's statement should arrive by itself. It is overdue after this long.
	followerAskAfter = 1500 * time.Millisecond
	// askingWait is how long others get to supply what this node lacks.
	askingWait = 2 * time.Second
	askAgain   = 500 * time.Millisecond
)

// fetch returns what read returns, having first asked other nodes if it concerns
// a number that is missing from the ledger, or that this node may have signed.
func fetch[T any](a *api, r *request, number uint64, read func(uint64) (T, error)) (T, error) {
	return await(a, r, number, 0, askingWait, read)
}

// reach returns nil if the ledger has got to a number, having first asked other nodes as [fetch] does.
func (a *api) reach(r *request, number uint64) error {
	_, err := fetch(a, r, number, func(uint64) (none struct{}, err error) {
		if number > a.Ledger.Head().Number {
			err = ledger.ErrUnpublished
		}
		return none, err
	})
	return err
}

// reachGeneration is [api.reach] for the generation in the path, which it returns. Any statement past the head may be the handover to it.
func (a *api) reachGeneration(r *request) (uint64, error) {
	generation, err := r.number("g")
	if err != nil {
		return 0, err
	}
	next := func() uint64 { return a.Ledger.Head().Number + 1 }
	_, err = awaitAt(a, r, next, 0, askingWait, func(uint64) (none struct{}, err error) {
		if generation > a.Ledger.Head().Roster.Generation {
			err = ledger.ErrUnpublished
		}
		return none, err
	})
	return generation, err
}

// await calls read whenever the ledger changes, until it finds the number or the
// time is up. If askAfter is positive, it also waits for a number that is yet to be published.
func await[T any](a *api, r *request, number uint64, askAfter, limit time.Duration, read func(uint64) (T, error)) (T, error) {
	return awaitAt(a, r, func() uint64 { return number }, askAfter, limit, read)
}

// awaitAt is [await] for a number that may move.
func awaitAt[T any](a *api, r *request, at func() uint64, askAfter, limit time.Duration, read func(uint64) (T, error)) (T, error) {
	start, hasNews, mayDeny := time.Now(), a.hasNews(), a.mayDeny()
	for {
		changed, told, number := a.Ledger.Changed(), a.isTold(r), at() // all before the read
		value, err := read(number)
		r.readWhenTold = told
		if errors.Is(err, ledger.ErrUnpublished) && a.Published != nil && 0 < number && number <= a.Published() {
			err = ledger.ErrMissing
		}
		missing, unpublished := errors.Is(err, ledger.ErrMissing), errors.Is(err, ledger.ErrUnpublished)
		signed := unpublished && a.MayHaveSigned != nil && a.MayHaveSigned(number)
		waited := time.Since(start)
		if waited >= limit && signed && askAfter == 0 {
			return value, errUnconfirmed
		}
		// The leader's word is due, or the statement itself may be.
		due := unpublished && askAfter == 0 && !told && (mayDeny || hasNews && number <= a.Ledger.Head().Number+cosign.Window)
		if waited >= limit && due {
			return value, a.noDenial()
		}
		if waited >= limit || !missing && !signed && !due && !(unpublished && askAfter > 0) {
			return value, err
		}
		if (missing || signed && waited >= askAfter) && a.wants.Allow() {
			a.Want(number)
		}
		pause := max(askAfter-waited, askAgain)
		var word <-chan struct{}
		if due && a.ConfirmHead != nil {
			if _, err := a.askLeader(r).Poll(); err != nil {
				return value, a.noDenial()
			}
			word = r.word.Done()
		}
		select {
		case <-word:
		case <-changed:
		case <-time.After(min(pause, limit-waited)):
		case <-r.Context().Done():
			return value, r.Context().Err() // a node that stops knows no more than it did
		}
		a.owe(readCost)
	}
}
