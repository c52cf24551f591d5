package writeapi

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"halden.example/halden/internal/net/transport"
)

// A Reach is how a witness looks from outside, which it cannot find out alone.
type Reach struct {
	Replica  string `json:"replica"` // the address of the one that looked
	Address  string `json:"address"` // that it announced; empty if it has not been heard from
	Answered bool   `json:"answered"`
	// Answerer is the name of the node at that address, which may be another. Replicas up to 0.8.0 do not ask for it.
	Answerer string `json:"answerer,omitempty"`

	// By the replica's clock, the request came at Began and was answered at Ended.
	Began time.Time `json:"began"`
	Ended time.Time `json:"ended"`
}

// Reach has a replica probe a witness. It also returns how far this machine's
// clock is ahead of that replica's, and by how much that may be wrong.
func (c *Client) Reach(ctx context.Context, witness string) (r Reach, ahead, doubt time.Duration, err error) {
	sent := time.Now()
	if err := c.call(ctx, request{method: "GET", path: "/reach/" + url.PathEscape(witness)}, &r); err != nil {
		return r, 0, 0, err
	}
	doubt = (time.Since(sent) - r.Ended.Sub(r.Began)) / 2
	return r, sent.Add(doubt).Sub(r.Began), doubt, nil
}

// getReach probes only addresses that witnesses have announced, so that strangers
// cannot aim it.
func (s Server) getReach(turns *pacer) handler {
	return func(r *http.Request) (any, error) {
		reach, name := Reach{Replica: s.Replica.Address(), Began: time.Now()}, r.PathValue("witness")
		err := turns.wait(r.Context())
		if err != nil {
			return nil, err
		}
		if reach.Address, err = ask(r.Context(), s, func() string { return s.Replica.AddressOf(name) }); err != nil {
			return nil, err
		}
		if reach.Address != "" {
			answerer, _ := transport.NodeAt(r.Context(), reach.Address) // silence is an outcome
			reach.Answerer = string(answerer)
			reach.Answered = reach.Answerer == name
		}
		reach.Ended = time.Now()
		return reach, nil
	}
}
