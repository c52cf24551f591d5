package readapi

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"halden.example/halden/internal/net/shared"
	"halden.example/halden/internal/store/ledger"
)

// A replica gives its head, or denies a number, only on a word of its leader that it has asked for since the request came.
// No pause of its machine can then make an old head pass for the newest. All readers who wait share one question.

// confirmEvery bounds the questions that readers can have a replica ask.
const confirmEvery = 5 * time.Millisecond

type confirmations struct {
	question *shared.Question // nil unless [Config.ConfirmHead] is set
	failing  atomic.Bool      // the last question that has ended got no answer
}

func (c *confirmations) open(confirm func(context.Context) error) {
	if confirm == nil {
		return
	}
	c.question = shared.New(confirmEvery, func() error {
		ctx, cancel := context.WithTimeout(context.Background(), followerWait)
		defer cancel()
		err := confirm(ctx)
		c.failing.Store(err != nil)
		return err
	})
}

// askLeader returns the request's own answer, and asks for that the first time.
func (a *api) askLeader(r *request) *shared.Answer {
	if r.word == nil {
		r.word = a.confirmations.question.Next()
	}
	return r.word
}

// isTold reports whether the ledger has all that was published when the request came.
func (a *api) isTold(r *request) bool {
	if a.ConfirmHead == nil {
		return a.mayDeny()
	}
	if r.word == nil {
		return false
	}
	come, err := r.word.Poll()
	return come && err == nil
}

// awaitLeader returns nil once [api.isTold] holds. A replica that is cut off sends its readers elsewhere at once.
func (a *api) awaitLeader(r *request) error {
	word := a.askLeader(r)
	if a.confirmations.failing.Load() && !a.hasNews() || word.Wait(r.Context()) != nil {
		return errCatchingUp
	}
	return nil
}

// confirmed has an endpoint's denial, and with always its every answer, rest on the leader's word.
func (a *api) confirmed(e endpoint, always bool) endpoint {
	if a.ConfirmHead == nil {
		return e
	}
	return func(r *request) (response, error) {
		if !always {
			answer, err := e(r)
			if !errors.Is(err, ledger.ErrUnpublished) || r.readWhenTold {
				return answer, err
			}
		}
		if err := a.awaitLeader(r); err != nil {
			return response{}, err
		}
		return e(r)
	}
}
