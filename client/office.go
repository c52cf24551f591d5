package client

import (
	"context"
	"fmt"
	"sync"
	"time"

	"halden.example/halden/cosign"
)

// Newest is [Client.Head] for a caller that needs the log's last statement even if the log has
// stopped. Even a young head may have missed a handover, so it waits until every server has answered
// or failed. After 10 s a fresh head will do, unless a server has shown a handover that it has not passed:
// such a head is never returned. Servers that lag look like a log that has stopped, so only
// [Client.CheckFresh] shows it to be recent, and only [Client.InOffice] that it has missed no handover.
func (c *Client) Newest(ctx context.Context) (*Entry, error) {
	floor, err := c.floor()
	if err != nil {
		return nil, err
	}
	var fresh sync.Map // the numbers of the heads that were fresh when they came
	p := c.quick()
	p.compare, p.tries, p.giveUp = p.patience, 0, time.Now().Add(2*time.Second)
	p.retry = p.patience // giveUp comes first
	p.suffices = func(number uint64) bool {
		_, ok := fresh.Load(number)
		return ok && number > c.lastHandover()
	}
	head, err := race(ctx, c, p, func(s server) (*Entry, error) {
		head, err := s.anyHead()
		if err != nil {
			return nil, err
		}
		if head.Number < floor.number {
			return nil, behind(head.Number, floor.number)
		}
		if s.CheckFresh(head) == nil {
			fresh.Store(head.Number, nil)
		}
		return head, laggingResult(head.Number)
	})
	if err != nil {
		return nil, err
	}
	return head, c.checkPastHandovers(head)
}

// anyHead fetches and accepts a head, however old.
func (s server) anyHead() (*Entry, error) {
	head, _, err := s.head("/head")
	if err != nil {
		return nil, err
	}
	return head, s.accept(head)
}

// checkPastHandovers refuses a head below a certified handover.
func (c *Client) checkPastHandovers(head *Entry) error {
	if handover := c.lastHandover(); head.Number < handover {
		return fmt.Errorf("%w: statement %d is a handover, and the server that showed it has failed since: try again, or name another", ErrBehind, handover)
	}
	return nil
}

// InOffice returns a roster that had not retired when it was called. That takes about 6 s.
//
// No head that is already there can show it, for a handover may have followed. But witnesses sign
// nothing below a handover that they have signed, and no stamp that is over [cosign.Freshness] ahead of
// their clocks. So it waits for a statement with a stamp that far ahead of the call. That must also be
// a new one, so that a server which is cut off cannot pass because this machine's clock is slow.
//
// Stamps may also lag by as much, and the log may pause. If none comes within 20 s, it fails, and
// [Client.Roster] is the last that is known.
func (c *Client) InOffice(ctx context.Context) (*cosign.Roster, error) {
	p, least := c.quick(), c.config.Now().Add(cosign.Freshness)
	p.parallel, p.tries, p.giveUp = len(c.servers), 0, time.Now().Add(4*cosign.Freshness)
	first, err := c.Newest(ctx)
	if err == nil {
		err = c.CheckFresh(first)
	}
	if err != nil {
		return nil, err
	}
	_, err = race(ctx, c, p, func(s server) (*Entry, error) {
		head, err := s.anyHead()
		if err == nil && (head.Number <= first.Number || head.AsOf.Before(least)) {
			err = fmt.Errorf("%w: it shows nothing that is stamped after %s", ErrStale, least.UTC().Format(time.TimeOnly+" MST"))
		}
		if err != nil {
			return nil, err
		}
		return head, c.checkPastHandovers(head)
	})
	if err != nil {
		return nil, err
	}
	return c.Roster(), nil
}
