package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"halden.example/halden/cosign"
)

// A View is what one server shows. A server may be a moment behind the others and
// have no error, so only Fresh says whether its head is known to be fresh.
type View struct {
	Server   string
	Head     *Entry             // nil unless it is valid, and of the same log as the mark
	Evidence []*cosign.Evidence // checked
	Err      error              // what is wrong with the server, such as [ErrStale] or a [ForkError]

	Fresh bool // its head passed [Client.CheckFresh] as of when it came, however long other servers then took
	Whole bool // its evidence was read to the end
	// Unread, if not nil, is a statement that the authority has stamped and that is not in
	// the log, against which the server has evidence that could not be fetched.
	Unread *cosign.Statement
	// Unjoined, if not nil, is the server's valid certificate past the mark, which no server has proved
	// to be of the mark's log, or of another. The client keeps one such until a later survey can tell.
	Unjoined *cosign.Certificate

	came time.Time // when its head did
}

// Survey asks every server for its head and its evidence, and proves all the
// heads to be of one log. The mark moves to the highest.
func (c *Client) Survey(ctx context.Context) []View {
	views, readings, known := make([]View, len(c.servers)), make([]reading, len(c.servers)), c.Roster()
	c.askAll(ctx, func(i int, s server) {
		views[i].Server = s.url
		views[i].Head, _, views[i].Err = s.head("/head")
		views[i].came = c.config.Now()
		readings[i] = s.readEvidence(ordinaryEvidence)
	})

	// From the lowest up, each server can prove that it extends those before it.
	var answered []*View
	for i := range views {
		if views[i].Head != nil {
			answered = append(answered, &views[i])
		}
	}
	slices.SortStableFunc(answered, func(a, b *View) int { return cmp.Compare(a.Head.Number, b.Head.Number) })
	for _, view := range answered {
		c.compare(ctx, view)
	}
	c.settleUnjoined(ctx, views)

	// A file that did not hold may accuse a roster of which the heads have only now told.
	if c.Roster() != known {
		c.askAll(ctx, func(i int, s server) {
			if had := readings[i].found; readings[i].problem != nil {
				if readings[i] = s.readEvidence(ordinaryEvidence); readings[i].failure != nil {
					readings[i].found = append(readings[i].found, had...)
				}
			}
		})
	}
	proved := false // one large file is proof enough
	for i, r := range readings {
		view := &views[i]
		view.Evidence, view.Whole = append(r.found, view.Evidence...), r.failure == nil
		if view.Head != nil {
			view.Err = errors.Join(cmp.Or(r.failure, r.problem), view.Err)
		}
		if accused := c.accused(ctx, r.cut); accused != nil && !proved {
			if proved = c.addLargeEvidence(ctx, view, accused); !proved {
				view.Unread = accused
			}
		}
	}
	return views
}

// askAll calls ask for every server, 16 at a time, and gives each 10 s.
func (c *Client) askAll(ctx context.Context, ask func(index int, s server)) {
	slots := make(chan struct{}, 16)
	var asking sync.WaitGroup
	for i, url := range c.servers {
		slots <- struct{}{}
		asking.Go(func() {
			defer func() { <-slots }()
			ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
			defer cancel()
			ask(i, server{Client: c, ctx: ctx, url: url})
		})
	}
	asking.Wait()
}

// compare holds a server's head against the mark. The proof may come from any
// server, since one that is behind the mark cannot make it.
func (c *Client) compare(ctx context.Context, view *View) {
	head, p := view.Head, c.quick()
	p.tries = 1
	accepted, err := race(ctx, c, p, func(s server) (*Entry, error) {
		own := *head // a policy may give it another certificate
		return &own, s.accept(&own)
	})
	if err == nil {
		stamped := time.UnixMilli(min(head.Certificate.Time, accepted.Certificate.Time))
		view.Head, view.Err = accepted, c.checkAge(head.Number, stamped, view.came)
		view.Fresh = c.checkFreshAt(accepted, view.came) == nil
		return
	}
	view.Head = nil
	if view.blame(err); !isFork(err) && !errors.Is(err, cosign.ErrPolicy) {
		view.Unjoined = head.Certificate
	}
}

// blame adds an error to the view, with its evidence.
func (view *View) blame(err error) {
	view.Err = errors.Join(view.Err, err)
	if fork, ok := errors.AsType[*ForkError](err); ok && fork.Evidence != nil {
		view.Evidence = append(view.Evidence, fork.Evidence)
	}
}
