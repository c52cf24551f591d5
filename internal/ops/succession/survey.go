package succession

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/protocol/authority"
)

// Present returns the roster in office, trusting no server. Only a fresh head shows which
// that is. With an old one, the error is [client.ErrStale], and the last roster of the [Line]
// comes with it, for operators need that most when the log has stopped.
func Present(ctx context.Context, pinned *cosign.Roster, servers []string) (*cosign.Roster, error) {
	c, head, err := follow(ctx, pinned, servers)
	if err != nil {
		return nil, err
	}
	if err := c.CheckFresh(head); err != nil {
		return c.Roster(), fmt.Errorf("roster %d is the last that these servers know of, but a later one may be in office: %w", c.Roster().Generation, err)
	}
	return c.Roster(), nil
}

// Line returns a pinned roster and all its successors that the servers know of.
func Line(ctx context.Context, pinned *cosign.Roster, servers []string) ([]*cosign.Roster, error) {
	c, _, err := follow(ctx, pinned, servers)
	if err != nil {
		return nil, err
	}
	return c.Rosters(), nil
}

func follow(ctx context.Context, pinned *cosign.Roster, servers []string) (*client.Client, *client.Entry, error) {
	c, err := client.New(client.Config{Roster: pinned, Servers: servers})
	if err != nil {
		return nil, nil, err
	}
	head, err := c.Newest(ctx)
	if err != nil {
		return nil, nil, fmt.Errorf("following the log from roster %d: %w", pinned.Generation, err)
	}
	return c, head, nil
}

// ErrNoProposal means that no roster is up for approval.
var ErrNoProposal = errors.New("no roster is proposed")

// Proposed returns the valid successor of present that the authority proposes.
// How far that has got is only the authority's word.
func Proposed(ctx context.Context, present *cosign.Roster, replicas *writeapi.Client) (*cosign.Roster, authority.Handover, error) {
	progress, err := replicas.Handover(ctx)
	var file []byte
	if err == nil {
		file, err = replicas.ProposedRoster(ctx)
	}
	if refusal, ok := errors.AsType[*writeapi.Refusal](err); ok && refusal.Status == http.StatusNotFound {
		err = ErrNoProposal
	}
	if err != nil {
		return nil, progress, err
	}
	next, err := present.ParseSuccessor(file)
	if err != nil {
		return nil, progress, fmt.Errorf("the proposed roster: %w", err)
	}
	if progress.From != present.ID() || progress.Roster != next.ID() {
		return nil, progress, errors.New("the proposal changed while it was being read: try again")
	}
	return next, progress, nil
}
