package oldfolder

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/snapshot"
)

// This file reads the entries and the state of the replicated log. Fields that mean nothing any more are passed over.
const (
	stateFormat = "halden-agenda/v2"
	// Two records had the form of tokens.
	markerName, lostName = "(ballot)", "(refusals)"
	// refusalLife is how long a refusal bound.
	refusalLife = 11 * time.Minute
)

// A state is what the entries so far come to.
type state struct {
	orders.Orders
	revision uint64
	chain
	tick     int64 // of the last statement
	average  wire.Average
	refusals []refusal
}

func newState() *state { return &state{chain: chain{known: map[[16]byte]bool{}}} }

type refusal struct {
	attempt wire.Attempt // zero if it stands for some that are not listed
	tick    int64
}

// coded makes a message of a function.
type coded func(*wire.Codec)

func (f coded) Code(c *wire.Codec) { f(c) }

func number(c *wire.Codec) (n uint64) {
	wire.Number(c, &n)
	return n
}

func text(c *wire.Codec) (data []byte) {
	c.Bytes(&data, math.MaxInt32)
	return data
}

func each(c *wire.Codec, element func()) {
	wire.List(c, new([]struct{}), math.MaxInt32, func(*struct{}) { element() })
}

func fingerprint(c *wire.Codec) (f wire.Fingerprint) {
	c.Fixed(f.ID[:])
	c.Fixed(f.Sum[:])
	return f
}

func (st *state) change(c *wire.Codec) (e wire.Change) {
	if e.Fingerprint, e.Data = fingerprint(c), text(c); len(e.Data) == 0 {
		c.Digest(&e.Stored)
	}
	text(c) // its token, which the gate has checked
	c.Bool(&e.Force)
	var average wire.Average
	average.Code(c)
	e.Attempt, st.average = intake.AttemptOf(e.Fingerprint, e.Force), cmp.Or(average, st.average)
	return e
}

func token(c *wire.Codec) *orders.Token {
	t := &orders.Token{Name: string(text(c))}
	c.Fixed(t.Hash[:])
	each(c, func() { t.Scope = append(t.Scope, snapshot.Name(text(c))) })
	t.Nonce = binary.BigEndian.Uint64(t.Hash[8:])
	return t
}

func replicas(c *wire.Codec) (peers []core.Peer) {
	each(c, func() { peers = append(peers, core.Peer(text(c))) })
	return peers
}

func proposal(c *wire.Codec) *orders.Proposal {
	p := new(orders.Proposal)
	c.Hash(&p.From)
	c.Hash(&p.Roster)
	if c.Digest(&p.File); p.File.Size == 0 {
		return nil
	}
	p.Nonce = binary.BigEndian.Uint64(p.Roster[:])
	return p
}

func readRefusal(c *wire.Codec) (r refusal, reason []byte) {
	f, force := fingerprint(c), false
	if c.Bool(&force); f != (wire.Fingerprint{}) {
		r.attempt = intake.AttemptOf(f, force)
	}
	return r, text(c)
}

// restore reads a whole state.
func (st *state) restore(c *wire.Codec) {
	changes := func() (all []wire.Change) {
		each(c, func() {
			seq, e := number(c), st.change(c)
			e.Seq, st.known[e.ID] = seq, true
			all = append(all, e)
		})
		return all
	}
	st.waiting, st.taken, st.released = changes(), number(c), number(c)
	each(c, func() {
		statement, _ := text(c), number(c)
		st.open = append(st.open, Statement{statement, changes(), changes()})
		each(c, func() { c.Digest(new(cosign.Digest)) })
		text(c)
	})
	st.tick, st.revision, st.Replicas = int64(number(c)), number(c), replicas(c)
	each(c, func() { number(c); st.Proposal = proposal(c) })
	wire.List(c, &st.Approvals, wire.MaxWitnesses, func(a *orders.Approve) { a.Code(c) })
	each(c, func() { st.Tokens = append(st.Tokens, token(c)) })
	st.average.Code(c)
	each(c, func() {
		r, _ := readRefusal(c)
		r.tick = int64(number(c))
		st.refusals = append(st.refusals, r)
	})
	each(c, func() {
		f, _ := fingerprint(c), number(c)
		st.published, st.known[f.ID] = append(st.published, f.ID), true
	})
}

// The kinds of entry.
const (
	changeEntry = 1 + iota
	issueEntry
	certifyEntry
	adoptEntry
	abandonEntry
	replicasEntry
	proposedEntry
	approveEntry
	refuseEntry
	tokenEntry
)

// apply takes the next entry. One of an escrow has no revision, and a refusal there has its tick for a reason.
func (st *state) apply(entry []byte, escrowed bool) error {
	if len(entry) == 0 || entry[0] < changeEntry || entry[0] > tokenEntry {
		return errors.New("an entry of unknown kind")
	}
	if entry[0] == certifyEntry {
		return nil
	}
	return wire.Unmarshal(entry[1:], coded(func(c *wire.Codec) {
		revises := func(revision uint64) bool {
			current := revision == st.revision
			if current {
				st.revision++
			}
			return current || escrowed
		}
		switch entry[0] {
		case changeEntry:
			st.add(st.change(c))
		case issueEntry:
			st.issue(c)
		case adoptEntry:
			n, statement, published := number(c), text(c), false
			var prints []wire.Fingerprint
			each(c, func() { prints = append(prints, fingerprint(c)) })
			c.Bool(&published)
			st.endProposal(st.adopt(n, statement, prints, published))
		case abandonEntry:
			st.abandon(number(c))
		case replicasEntry:
			if revision, list := number(c), replicas(c); len(list) > 0 && revises(revision) {
				st.Replicas = list
			}
		case proposedEntry:
			if revision, p := number(c), proposal(c); revises(revision) {
				st.Propose(p)
			}
		case approveEntry:
			a := new(orders.Approve)
			a.Code(c)
			a.Apply(&st.Orders, 0) // most are barriers, which name no proposal
		case refuseEntry:
			r, reason := readRefusal(c)
			if r.tick = st.tick; escrowed && len(reason) == 8 {
				r.tick = int64(binary.BigEndian.Uint64(reason))
			}
			st.refusals = append(st.refusals, r)
		case tokenEntry:
			if revision, t := number(c), token(c); revises(revision) {
				if st.Tokens = slices.DeleteFunc(st.Tokens, func(o *orders.Token) bool { return o.Name == t.Name }); t.Hash != [32]byte{} {
					st.Tokens = append(st.Tokens, t)
				}
			}
		}
	}))
}

func (st *state) issue(c *wire.Codec) {
	n, tick, statement := number(c), int64(number(c)), text(c)
	var batch, inline []uint64
	c.Runs(&batch)
	c.Runs(&inline)
	each(c, func() { c.Digest(new(cosign.Digest)) })
	if n == st.last()+1 {
		st.tick, st.open = tick, append(st.open, Statement{statement, st.takeInOrder(batch), st.takeInOrder(inline)})
	}
	st.endProposal(st.release(number(c)))
}

// endProposal does that if its handover is among some statements that are now published. It counts as a revision.
func (st *state) endProposal(published []Statement) {
	for _, p := range published {
		if s, err := cosign.ParseStatement(p.Bytes); err == nil && s.Handover != nil && st.Proposal != nil && s.Roster == st.Proposal.From {
			st.revision++
			st.Propose(nil)
		}
	}
}

// result returns the orders, and their rank by the marker. Refusals that may still bind at that time do so until number until.
func (st *state) result(now time.Time, until uint64) (*orders.Orders, wire.Rank) {
	o, rank := st.Clone(), wire.OldRank(0, 0, st.revision, 0)
	o.Tokens = nil
	for _, t := range st.Tokens {
		first, second := binary.BigEndian.Uint64(t.Hash[:]), binary.BigEndian.Uint64(t.Hash[8:])
		switch t.Name {
		case markerName:
			rank = wire.OldRank(first, second, st.revision, uint64(len(st.Approvals)))
		case lostName:
			st.refusals = append(st.refusals, refusal{tick: int64(max(first, second))})
		default:
			o.Tokens = append(o.Tokens, t)
		}
	}
	for _, r := range st.refusals {
		switch {
		case now.Sub(time.Unix(0, r.tick)) > refusalLife:
		case r.attempt == wire.Attempt{}:
			o.Unlisted = until
		default:
			o.Refusals = append(o.Refusals, orders.Refusal{Attempt: r.attempt, Until: until})
		}
	}
	return o, rank
}
