package readapi

import (
	"errors"
	"math"
	"sort"
	"time"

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
	// lookAgain is how often a request looks whether the leader has spoken.
	lookAgain = 100 * time.Millisecond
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

// reachGeneration returns nil if the ledger can tell whether there is such a generation. Any statement past
// the head may be the handover to it. So the ledger must first [api.reach] all that the node may have
// signed, or knows to be published, and all that is due.
func (a *api) reachGeneration(r *request, generation uint64) error {
	head := a.Ledger.Head()
	if generation <= head.Roster.Generation {
		return nil
	}
	last := head.Number
	if a.MayHaveSigned != nil {
		last += uint64(sort.Search(math.MaxInt32, func(i int) bool { return !a.MayHaveSigned(head.Number + 1 + uint64(i)) }))
	}
	if a.Published != nil {
		last = max(last, a.Published())
	}
	if a.mayDeny() {
		last = max(last, a.horizon(0))
	}
	if err := a.reach(r, last); generation > a.Ledger.Head().Roster.Generation {
		return err
	}
	return nil
}

// await calls read whenever the ledger changes, until it finds the number or the
// time is up. If askAfter is positive, it also waits for a number that is yet to be published.
func await[T any](a *api, r *request, number uint64, askAfter, limit time.Duration, read func(uint64) (T, error)) (T, error) {
	start, mayDeny := time.Now(), a.mayDeny() // a node that denies nothing anyway need not wait for news
	for {
		changed := a.Ledger.Changed()
		value, err := read(number)
		if errors.Is(err, ledger.ErrUnpublished) && a.Published != nil && 0 < number && number <= a.Published() {
			err = ledger.ErrMissing
		}
		missing, unpublished := errors.Is(err, ledger.ErrMissing), errors.Is(err, ledger.ErrUnpublished)
		signed := unpublished && a.MayHaveSigned != nil && a.MayHaveSigned(number)
		waited := time.Since(start)
		if waited >= limit && signed && askAfter == 0 {
			return value, errUnconfirmed
		}
		due := unpublished && askAfter == 0 && mayDeny && number <= a.horizon(waited)
		if waited >= limit && due {
			return value, errUnsure
		}
		if waited >= limit || !missing && !signed && !due && !(unpublished && askAfter > 0) {
			return value, err
		}
		if (missing || signed && waited >= askAfter) && a.wants.Allow() {
			a.Want(number)
		}
		pause := max(askAfter-waited, askAgain)
		if due && !signed {
			pause = lookAgain
		}
		select {
		case <-changed:
		case <-time.After(min(pause, limit-waited)):
		case <-r.Context().Done():
			return value, err
		}
		a.owe(readCost)
	}
}
