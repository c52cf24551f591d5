package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"halden.example/halden/cosign"
)

// A View is what one server shows. A server may be a moment behind the others and
// have no error, so only [Client.CheckFresh] says whether its head is known to be fresh.
type View struct {
	Server   string
	Head     *Entry             // nil unless it is valid, and of the same log as the mark
	Evidence []*cosign.Evidence // checked
	Err      error              // what is wrong with the server, such as [ErrStale] or a [ForkError]
}

// Survey asks every server for its head and its evidence, and proves all the
// heads to be of one log. The mark moves to the highest.
func (c *Client) Survey(ctx context.Context) []View {
	views := make([]View, len(c.servers))
	cut := make([][]byte, len(c.servers)) // the beginning of a file of evidence that was too long
	slots := make(chan struct{}, 16)
	var asking sync.WaitGroup
	for i, url := range c.servers {
		slots <- struct{}{}
		asking.Go(func() {
			defer func() { <-slots }()
			ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
			defer cancel()
			s, view := server{Client: c, ctx: ctx, url: url}, &views[i]
			view.Server = url
			view.Head, _, view.Err = s.head("/head")
			files, rest, err := s.evidence(ordinaryEvidence)
			var problem error
			view.Evidence, problem = c.checkEvidence(files)
			view.Err, cut[i] = cmp.Or(view.Err, err, problem), bytes.Clone(rest)
		})
	}
	asking.Wait()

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

	// One large file is proof enough.
	for i, beginning := range cut {
		if limit := c.allowance(ctx, beginning); limit > 0 && c.addLargeEvidence(ctx, &views[i], limit) {
			break
		}
	}
	return views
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
		view.Head, view.Err = accepted, errors.Join(view.Err, c.checkAge(head.Number, stamped))
		return
	}
	view.Head, view.Err = nil, err
	if fork, ok := errors.AsType[*ForkError](err); ok && fork.Evidence != nil {
		view.Evidence = append(view.Evidence, fork.Evidence)
	}
}
