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

// Present returns the last roster of the [Line].
func Present(ctx context.Context, pinned *cosign.Roster, servers []string) (*cosign.Roster, error) {
	line, err := Line(ctx, pinned, servers)
	if err != nil {
		return nil, err
	}
	return line[len(line)-1], nil
}

// Line returns a pinned roster and all its successors, trusting no server.
func Line(ctx context.Context, pinned *cosign.Roster, servers []string) ([]*cosign.Roster, error) {
	// An old head will do, for operators need the roster most when the log has stopped.
	c, err := client.New(client.Config{Roster: pinned, Servers: servers})
	if err != nil {
		return nil, err
	}
	if _, err := c.Newest(ctx); err != nil {
		return nil, fmt.Errorf("following the log from roster %d: %w", pinned.Generation, err)
	}
	return c.Rosters(), nil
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
