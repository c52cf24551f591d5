package succession

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/protocol/authority"
)

// Present returns the roster in office, trusting no server: see [client.Client.InOffice]. If no new
// statement shows which that is, the error is [client.ErrStale], and the last roster of the [Line]
// comes with it, for operators need that most when the log has stopped.
func Present(ctx context.Context, pinned *cosign.Roster, servers []string) (*cosign.Roster, error) {
	return follow(pinned, servers, func(c *client.Client) error {
		_, err := c.InOffice(ctx)
		return err
	})
}

// Recent is [Present] without the wait: its roster was in office within the last minute.
func Recent(ctx context.Context, pinned *cosign.Roster, servers []string) (*cosign.Roster, error) {
	return follow(pinned, servers, func(c *client.Client) error {
		head, err := c.Newest(ctx)
		if err != nil {
			return err
		}
		return c.CheckFresh(head)
	})
}

// Stopped is [Recent] for a log that has stopped. Replicas then may give no head, since witnesses may hold a later
// certificate. The last statement that they serve by number does as well as a head of any age.
func Stopped(ctx context.Context, pinned *cosign.Roster, servers []string) (*cosign.Roster, error) {
	last, err := Recent(ctx, pinned, servers)
	if _, forked := errors.AsType[*client.ForkError](err); last != nil || forked || errors.Is(err, client.ErrBehind) {
		return last, err
	}
	claim := furthest(ctx, servers)
	if claim.Head == 0 {
		return nil, err
	}
	return follow(pinned, servers, func(c *client.Client) error {
		_, err := c.FollowFrom(claim.Head).Next(ctx)
		if err == nil && c.Roster().Generation < claim.Generation {
			return fmt.Errorf("a server knows of roster %d, and none has shown the handover to it", claim.Generation)
		}
		return err
	})
}

// A position is how far a node says that its ledger goes.
type position struct{ Head, Generation uint64 }

func furthest(ctx context.Context, servers []string) (most position) {
	for _, server := range servers {
		var p position
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		data, err := (&writeapi.Client{Servers: []string{server}}).Read(ctx, "/status")
		if cancel(); err == nil && json.Unmarshal(data, &p) == nil && p.Head > most.Head {
			most = p
		}
	}
	return most
}

// Lately qualifies what is said of a roster from [Recent].
const Lately = " (as of the last minute)"

// follow returns the roster to which ask leads a client.
func follow(pinned *cosign.Roster, servers []string, ask func(*client.Client) error) (*cosign.Roster, error) {
	c, err := client.New(client.Config{Roster: pinned, Servers: servers})
	if err != nil {
		return nil, err
	}
	switch err := ask(c); {
	case err == nil:
		return c.Roster(), nil
	case errors.Is(err, client.ErrStale) && !errors.Is(err, client.ErrBehind):
		return c.Roster(), fmt.Errorf("roster %d is the last that these servers know of, but a later one may be in office: %w", c.Roster().Generation, err)
	default:
		return nil, fmt.Errorf("following the log from roster %d: %w", pinned.Generation, err)
	}
}

// Line returns a pinned roster and all its successors that the servers know of. If
// none gives a head, those that they do show come with the error.
func Line(ctx context.Context, pinned *cosign.Roster, servers []string) (line []*cosign.Roster, err error) {
	_, err = follow(pinned, servers, func(c *client.Client) error {
		_, err := c.Newest(ctx)
		if err != nil {
			c.FollowHandovers(ctx)
		}
		line = c.Rosters()
		return err
	})
	return line, err
}

// ErrNoProposal means that no roster is up for approval.
var ErrNoProposal = errors.New("no roster is proposed")

// Proposed returns the valid successor of present that the authority proposes.
func Proposed(ctx context.Context, present *cosign.Roster, replicas *writeapi.Client) (*cosign.Roster, error) {
	file, err := replicas.ProposedRoster(ctx, present)
	if err != nil {
		return nil, orNoProposal(err)
	}
	next, err := present.ParseSuccessor(file)
	if err != nil {
		return nil, fmt.Errorf("the proposed roster: %w", err)
	}
	return next, nil
}

// Progress is [Proposed], and also returns how far that has got, which is only the authority's word.
func Progress(ctx context.Context, present *cosign.Roster, replicas *writeapi.Client) (*cosign.Roster, authority.Handover, error) {
	progress, err := replicas.Handover(ctx)
	if err != nil {
		return nil, progress, orNoProposal(err)
	}
	next, err := Proposed(ctx, present, replicas)
	if err == nil && (progress.From != present.ID() || progress.Roster != next.ID()) {
		return nil, progress, errors.New("the proposal changed while it was being read: try again")
	}
	return next, progress, err
}

func orNoProposal(err error) error {
	if refusal, ok := errors.AsType[*writeapi.Refusal](err); ok && refusal.Status == http.StatusNotFound {
		return ErrNoProposal
	}
	return err
}
