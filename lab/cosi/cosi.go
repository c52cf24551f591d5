// Package cosi is the plain CoSi tree, kept as a yardstick for Halden's own.
//
// The witnesses form a 16-way tree in the order of the roster. Each waits for
// all its children, a second for every level below it, and then reports once.
// Nothing is rerouted within a round. Between rounds the leader learns who is
// missing, and a missing witness's children are adopted by its parent.
//
// The tree wraps nodes that believe that they are in a star, so the released
// program holds none of it.
package cosi

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/core"
	"halden.example/halden/internal/wire"
)

// Name selects this tree in the lab.
const Name = "cosi"

const (
	fanOut    = 16
	levelWait = time.Second
	top       = -1 // the leader's place
)

// A Node puts one witness or replica into the tree.
type Node struct {
	core.Net // the real one
	env      core.Env
	machine  core.Machine
	roster   *cosign.Roster
	place    int

	missing cosign.Set // as of the newest round
	rounds  []*round
	replica core.Peer // the last to have spoken, which can be asked for addresses
	askAt   time.Time
}

type round struct {
	id      wire.Round
	message []byte
	parent  core.Peer
	awaited []core.Peer // the children, and a witness itself
	parts   []cosign.Aggregate
	due     time.Time
	done    bool // reported, or at the leader, handed to the machine
}

// New returns a node that does nothing until it has wrapped an environment and
// the machine made with it.
func New(roster *cosign.Roster) *Node {
	return &Node{roster: roster, missing: cosign.NewSet(len(roster.Witnesses))}
}

// WrapEnv returns the environment to make the machine with.
func (n *Node) WrapEnv(env core.Env) core.Env {
	n.env, n.Net, n.place = env, env.Net, top
	if i, ok := n.roster.Index(string(env.Self)); ok {
		n.place = i
	}
	env.Net = n
	return env
}

// WrapMachine returns the machine to drive.
func (n *Node) WrapMachine(m core.Machine) core.Machine {
	n.machine = m
	return n
}

// below lists the nearest descendants of place that are not in skip, and
// returns how many levels there are under it.
func (n *Node) below(place int, skip cosign.Set) (children []core.Peer, levels int) {
	first := (place + 1) * fanOut
	for i := first; i < min(first+fanOut, len(n.roster.Witnesses)); i++ {
		grandchildren, deeper := n.below(i, skip)
		if levels = max(levels, deeper+1); skip.Has(i) {
			children = append(children, grandchildren...)
		} else {
			children = append(children, core.Witness(n.roster, i))
		}
	}
	return children, levels
}

// Send takes the star's messages off the network and puts them into the tree.
func (n *Node) Send(m wire.Message, to ...core.Peer) {
	switch m := m.(type) {
	case *wire.Proposal:
		if n.place == top {
			n.begin(m, "")
			return
		}
	case *wire.Piece:
		n.gather(n.env.Self, &wire.Report{Round: m.Round, Signers: []int{n.place}, Signature: m.Signature})
		return
	case *wire.Published:
		if n.place == top && len(to) > fanOut {
			to, _ = n.below(top, n.missing)
		}
	}
	n.Net.Send(m, to...)
}

// Receive implements [core.Machine].
func (n *Node) Receive(from core.Peer, m wire.Message) {
	if from.IsReplica() {
		n.replica = from
	}
	switch m := m.(type) {
	case *wire.Report:
		n.gather(from, m)
		return
	case *wire.Hello:
		if i, ok := n.roster.Index(string(from)); ok && m.Able {
			n.missing[i/8] &^= 1 << (i % 8)
		}
	case *wire.Proposal:
		// In the tree, a proposal's changes begin with the set of the missing.
		if size := len(n.missing); m.Relay && len(m.Changes) >= size {
			n.missing = slices.Clone(m.Changes[:size])
			plain := &wire.Proposal{Stamp: m.Stamp, Statement: m.Statement, Changes: m.Changes[size:]}
			n.begin(plain, from)
			n.machine.Receive(from, plain)
			return
		}
	case *wire.Published:
		if last := len(n.rounds) - 1; last >= 0 && from == n.rounds[last].parent && !m.Hold {
			children, _ := n.below(n.place, n.missing)
			n.Net.Send(m, children...)
		}
	}
	n.machine.Receive(from, m)
}

// Wake implements [core.Machine].
func (n *Node) Wake() time.Time {
	n.machine.Wake() // it may sign, which completes a round
	now, next := n.env.Clock.Now(), core.Never
	n.locate(now)
	n.rounds = slices.DeleteFunc(n.rounds, func(r *round) bool { return now.Sub(r.due) > 5*levelWait })
	for _, r := range n.rounds {
		if n.conclude(r, len(r.awaited) == 0 || !now.Before(r.due)); now.Before(r.due) {
			next = core.Earliest(next, r.due)
		}
	}
	return core.Earliest(next, n.machine.Wake())
}

// locate asks for the addresses of all that a witness might have to adopt.
func (n *Node) locate(now time.Time) {
	if n.place == top || n.replica == "" || now.Before(n.askAt) {
		return
	}
	n.askAt = now.Add(3 * time.Second)
	var names []string
	for places := []int{n.place}; len(places) > 0; places = places[1:] {
		first := (places[0] + 1) * fanOut
		for i := first; i < min(first+fanOut, len(n.roster.Witnesses)); i++ {
			if names = append(names, n.roster.Witnesses[i].Name); n.missing.Has(i) {
				places = append(places, i)
			}
		}
	}
	for page := range slices.Chunk(names, wire.MaxContacts) {
		n.Net.Send(&wire.Where{Names: page}, n.replica)
	}
}
