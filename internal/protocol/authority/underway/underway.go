// Package underway lets a successor finish the deliveries and rounds that its leader has begun.
//
// A leader tells its standbys of each. A successor then finishes that work from what the relays have, and goes on
// with the same tree: see successor.go in package tree. Without the message it begins anew.
package underway

import (
	"encoding/binary"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/tree"
	"halden.example/halden/internal/protocol/wire"
)

// resumeWithin leaves a stamp most of its [timing.Restamp].
const resumeWithin = 900 * time.Millisecond

// Work is a deterministic part of a [core.Machine].
type Work struct {
	env  core.Env
	root *tree.Root

	// What leaders have told this replica. Each may be nil.
	newest *wire.Underway
	draft  *wire.Underway // the last that is of a delivery
	round  *wire.Underway // the last that is of a round

	secret tagSecret // of this replica's last lead
}

// A tagSecret is the one from which the witnesses' keys come.
type tagSecret struct {
	wire.TagKey
	replicas  []core.Peer // no others have been told it; nil before it is drawn
	authority string      // the key of the ballot's roster when it was drawn
}

// New is for a replica that has been told nothing yet.
func New(env core.Env, root *tree.Root) *Work { return &Work{env: env, root: root} }

// TendSecret has a leader draw a new one whenever the replicas or the authority's key change, so that
// neither a replica that has been removed nor a thief of the old key can make up tags.
func (w *Work) TendSecret(term *paxos.Term, replicas []core.Peer) {
	s := &w.secret
	if s.authority != term.Roster.Authority || !slices.Equal(s.replicas, replicas) {
		s.replicas = slices.Clone(replicas)
		s.authority = term.Roster.Authority
		binary.LittleEndian.PutUint64(s.TagKey[:8], w.env.Rand.Uint64())
		binary.LittleEndian.PutUint64(s.TagKey[8:], w.env.Rand.Uint64())
	}
	w.root.UseSecret(s.TagKey)
}

// Tell fills in the leader's part of m, and sends it to the replicas that may know the secret.
func (w *Work) Tell(b wire.Ballot, m *wire.Underway) {
	others := slices.DeleteFunc(slices.Clone(w.secret.replicas), func(p core.Peer) bool { return p == w.env.Self })
	if len(others) == 0 {
		return
	}
	m.Ballot = b
	m.Tree = w.root.Describe()
	m.Secret = w.secret.TagKey
	for _, p := range w.secret.replicas {
		m.Replicas = append(m.Replicas, string(p))
	}
	w.env.Net.Send(m, others...)
}

// Hear takes the word of the leader that the replica follows.
func (w *Work) Hear(m *wire.Underway) {
	w.newest = m
	if m.Number > 0 {
		w.draft = m
	} else {
		w.round = m
	}
}

// InheritTree is for a new leader. It has one only from a leader of the same claim, and of the roster in office.
func (w *Work) InheritTree(term *paxos.Term, inOffice *cosign.Roster) {
	u := w.newest
	if u == nil || u.Ballot.Claim() != term.Ballot.Claim() || inOffice != term.Roster {
		*w = Work{env: w.env, root: w.root}
		return
	}
	w.secret = tagSecret{TagKey: u.Secret, authority: term.Roster.Authority}
	for _, name := range u.Replicas {
		w.secret.replicas = append(w.secret.replicas, core.Peer(name))
	}
	w.root.UseSecret(u.Secret)
	w.root.Inherit(&u.Tree)
	w.newest = nil
}

// Stamped returns a statement up to top that the last leader of b's claim has stamped, or 0. Its plan that says so may have been lost.
func (w *Work) Stamped(b wire.Ballot, top uint64) uint64 {
	u := w.round
	if u == nil || u.Ballot.Claim() != b.Claim() || u.Round.Number > top {
		return 0
	}
	return u.Round.Number
}

// ResumeLodging is for a new leader whose first draft the last leader has sent to the relays. statement returns a draft by its number.
func (w *Work) ResumeLodging(term *paxos.Term, statement func(number uint64) []byte) {
	u := w.draft
	w.draft = nil
	if u == nil || u.Secret != w.secret.TagKey || !term.MayResume(u.Ballot, u.Number) {
		return
	}
	draft := wire.Draft{Ballot: u.Ballot, Statement: statement(u.Number)}
	term.Resume(w.root.ResumeDelivery(wire.Lodge{Draft: draft, Nonce: u.Nonce}, &u.Tree))
}

// Round returns the last leader's round for a statement, if that is recent, or nil.
func (w *Work) Round(number uint64, wall time.Time) *wire.Underway {
	u := w.round
	if u == nil || u.Round.Number != number {
		return nil
	}
	if age := wall.Sub(time.UnixMilli(u.Round.Time)); age < 0 || age > resumeWithin {
		return nil
	}
	return u
}
