package writeapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority"
)

// This file has both ends of the operators' requests: for the roster, then for the replicas.

// ProposeRoster puts a roster's file up for approval, in place of any other.
func (c *Client) ProposeRoster(ctx context.Context, file []byte) error {
	return c.call(ctx, request{method: "PUT", path: "/handover", body: file}, nil)
}

func (s Server) putHandover(r *http.Request) (any, error) {
	file, err := readBody(r, cosign.MaxRoster)
	if err != nil {
		return nil, err
	}
	if !s.Replica.Serving() {
		return nil, fmt.Errorf("%w: this replica is catching up", authority.ErrUnavailable)
	}
	return s.byRoster(r.Context(), func(present *cosign.Roster) (any, error) {
		next, err := present.ParseSuccessor(file)
		if err != nil {
			return nil, &Refusal{http.StatusUnprocessableEntity, err.Error()}
		}
		s.orderLog(r).Info("a roster is to be proposed", "generation", next.Generation, "id", next.ID())
		return s.order(r, func(done func(error)) { s.Replica.ProposeRoster(next, done) })
	})
}

// byRoster tries a request by the roster in office, and again if the replica that has refused it had missed a handover.
func (s Server) byRoster(ctx context.Context, try func(present *cosign.Roster) (any, error)) (any, error) {
	for {
		present := s.Replica.Ledger().Head().Roster
		answer, err := try(present)
		if status := statusOf(err); status != http.StatusConflict && status != http.StatusUnprocessableEntity {
			return answer, err
		}
		if err := s.catchUpOnRoster(ctx); err != nil {
			return nil, err
		}
		if s.Replica.Ledger().Head().Roster.ID() == present.ID() {
			return nil, err
		}
	}
}

// WithdrawRoster drops the proposal.
func (c *Client) WithdrawRoster(ctx context.Context) error {
	return c.call(ctx, request{method: "DELETE", path: "/handover"}, nil)
}

func (s Server) deleteHandover(r *http.Request) (any, error) {
	return s.byRoster(r.Context(), func(*cosign.Roster) (any, error) {
		return s.order(r, func(done func(error)) { s.Replica.ProposeRoster(nil, done) })
	})
}

// AbandonHistory lets the proposed roster, which has that id, take office though no replica has the log's whole history.
func (c *Client) AbandonHistory(ctx context.Context, roster cosign.Hash) error {
	return c.call(ctx, request{method: "DELETE", path: "/handover/history?roster=" + url.QueryEscape(roster.String())}, nil)
}

func (s Server) deleteHistory(r *http.Request) (any, error) {
	roster, err := tlog.ParseHash(r.URL.Query().Get("roster"))
	if err != nil {
		return nil, &Refusal{http.StatusBadRequest, "give the proposed roster's id, percent-encoded, as ?roster="}
	}
	return s.order(r, func(done func(error)) { s.Replica.AbandonHistory(roster, done) })
}

// catchUpOnRoster needs no leader once a theft is declared, since the replica's own key file then names the proposal.
func (s Server) catchUpOnRoster(ctx context.Context) error {
	if s.Replica.TheftIsDeclared() {
		return nil
	}
	return s.catchUp(ctx)
}

// approvalTakes is how long one may wait for the next write of the orders, with 2,000 witnesses. A copy to another replica is no quicker.
const approvalTakes = 6 * time.Second

// Approve sends an operator's approval of the proposed roster. It needs no token.
func (c *Client) Approve(ctx context.Context, witness string, signature cosign.Signature) error {
	body, err := json.Marshal(Approval{witness, signature[:]})
	if err != nil {
		return err
	}
	return c.call(ctx, request{method: "POST", path: "/handover/approvals", body: body, patience: approvalTakes}, nil)
}

// postApproval takes a turn for each check of a signature. Anyone may send one,
// and 500 a second take half a processor.
func (s Server) postApproval(turns *pacer) handler {
	return func(r *http.Request) (any, error) {
		body, err := readBody(r, 1<<10)
		if err != nil {
			return nil, err
		}
		var a Approval
		if json.Unmarshal(body, &a) != nil || len(a.Signature) != len(cosign.Signature{}) {
			return nil, &Refusal{http.StatusBadRequest, `an approval is {"witness": NAME, "signature": 48 BYTES IN BASE64}`}
		}
		if err := errors.Join(s.catchUpOnRoster(r.Context()), turns.wait(r.Context())); err != nil {
			return nil, err
		}
		return struct{}{}, s.await(r.Context(), func(done func(error)) { s.Replica.Approve(a.Witness, cosign.Signature(a.Signature), done) })
	}
}

// A pacer lets one caller through in each gap.
type pacer struct {
	gap  time.Duration
	turn chan struct{}
}

func newPacer(gap time.Duration) *pacer { return &pacer{gap, make(chan struct{}, 1)} }

func (p *pacer) wait(ctx context.Context) error {
	select {
	case p.turn <- struct{}{}:
		time.AfterFunc(p.gap, func() { <-p.turn })
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// paced bounds the share of the machine's thread that strangers can take through h.
func paced(h handler) handler {
	turns := newPacer(20 * time.Millisecond)
	return func(r *http.Request) (any, error) {
		if err := turns.wait(r.Context()); err != nil {
			return nil, err
		}
		return h(r)
	}
}

// Replicas lists the replicas.
func (c *Client) Replicas(ctx context.Context) (all []authority.ReplicaInfo, err error) {
	err = c.call(ctx, request{method: "GET", path: "/replicas"}, &all)
	return all, err
}

// Removed lists the addresses of the last replicas that were removed.
func (c *Client) Removed(ctx context.Context) (addresses []string, err error) {
	err = c.call(ctx, request{method: "GET", path: "/replicas?removed=1"}, &addresses)
	return addresses, err
}

func (s Server) getReplicas(r *http.Request) (any, error) {
	if err := s.catchUp(r.Context()); err != nil {
		return nil, err
	}
	if r.URL.Query().Get("removed") == "1" {
		return ask(r.Context(), s, func() []string { return append([]string{}, s.Replica.Removed()...) })
	}
	return ask(r.Context(), s, s.Replica.Replicas)
}

// AddReplica lets the replica at address join. It can take over once it has caught up.
func (c *Client) AddReplica(ctx context.Context, address string) error {
	return c.call(ctx, request{method: "PUT", path: "/replicas/" + url.PathEscape(address)}, nil)
}

func (s Server) putReplica(r *http.Request) (any, error) {
	address := r.PathValue("address")
	return s.order(r, func(done func(error)) { s.Replica.AddReplica(address, done) })
}

// RemoveReplica takes the replica at address out of the authority.
func (c *Client) RemoveReplica(ctx context.Context, address string) error {
	return c.call(ctx, request{method: "DELETE", path: "/replicas/" + url.PathEscape(address)}, nil)
}

// ExpelReplica is [Client.RemoveReplica] even if history may be lost.
func (c *Client) ExpelReplica(ctx context.Context, address string) error {
	return c.call(ctx, request{method: "DELETE", path: "/replicas/" + url.PathEscape(address) + "?force=true"}, nil)
}

func (s Server) deleteReplica(r *http.Request) (any, error) {
	address, remove := r.PathValue("address"), s.Replica.RemoveReplica
	if r.URL.Query().Get("force") == "true" {
		remove = s.Replica.ExpelReplica
	}
	return s.order(r, func(done func(error)) { remove(address, done) })
}
