package writeapi

import (
	"context"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/net/shared"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/rosterdiff"
)

// Anyone may read the proposal, and thousands of operators may do so at once. So all who wait share one look
// on the machine's thread, and each can take the roster as its difference from the present one.

// Handover returns the state of the proposal. If there is none, the refusal's status is 404.
func (c *Client) Handover(ctx context.Context) (h authority.Handover, err error) {
	err = c.call(ctx, request{method: "GET", path: "/handover"}, &h)
	return h, err
}

func (s Server) getHandover(r *http.Request) (any, error) {
	p, err := s.proposals.read(r.Context())
	if err != nil {
		return nil, err
	}
	return p.state, nil
}

// ProposedRoster returns the proposed roster's file, unchecked. It comes whole unless present is in office at the replica.
func (c *Client) ProposedRoster(ctx context.Context, present *cosign.Roster) ([]byte, error) {
	answer, err := c.Read(ctx, "/handover/roster?from="+url.QueryEscape(present.ID().String()))
	if err != nil {
		return nil, err
	}
	file, _, err := rosterdiff.Apply(present.Bytes(), answer)
	if err != nil {
		return answer, nil
	}
	return file, nil
}

func (s Server) getProposedRoster(r *http.Request) (any, error) {
	p, err := s.proposals.read(r.Context())
	if err != nil {
		return nil, err
	}
	if r.URL.Query().Get("from") == p.inOffice.ID().String() {
		return p.difference(), nil
	}
	return p.next.Bytes(), nil
}

var errNoProposal = &Refusal{http.StatusNotFound, "no roster is proposed"}

// A proposal is what one look has found. It never changes.
type proposal struct {
	inOffice, next *cosign.Roster      // next is nil if none is proposed
	state          *authority.Handover // likewise
	approvers      []Approvers
	difference     func() []byte // of next from inOffice
}

// proposals has the looks at the proposal.
type proposals struct {
	looks *shared.Question
	last  atomic.Pointer[proposal] // is set on the machine's thread, and so is never older than one that was answered
}

func (s Server) newProposals() *proposals {
	all := new(proposals)
	all.looks = shared.New(catchUpEvery, func() error {
		ctx, cancel := context.WithTimeout(context.Background(), attemptLimit)
		defer cancel()
		if err := s.catchUpOnRoster(ctx); err != nil {
			return err
		}
		return s.await(ctx, func(done func(error)) { done(all.look(s.Replica)) })
	})
	return all
}

// look runs on the machine's thread, and leaves the difference to the first reader.
func (all *proposals) look(replica *authority.Replica) error {
	state, next, err := replica.Handover()
	if err != nil {
		return err
	}
	inOffice, shelved := replica.Shelved()
	p := &proposal{
		inOffice: inOffice, next: next, state: state, approvers: approversOf(state, inOffice, shelved),
		difference: sync.OnceValue(func() []byte { return rosterdiff.Make(inOffice.Bytes(), next.Bytes()) }),
	}
	if last := all.last.Load(); last != nil && last.inOffice == inOffice && last.next == next {
		p.difference = last.difference
	}
	all.last.Store(p)
	return nil
}

// fresh returns what a look has found that began after the call.
func (all *proposals) fresh(ctx context.Context) (*proposal, error) {
	if err := all.looks.Next().Wait(ctx); err != nil {
		return nil, err
	}
	return all.last.Load(), nil
}

// read is like [proposals.fresh], but fails if no roster is proposed.
func (all *proposals) read(ctx context.Context) (*proposal, error) {
	p, err := all.fresh(ctx)
	if err == nil && p.next == nil {
		return nil, errNoProposal
	}
	return p, err
}
