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
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

// Name selects this tree in the lab.
const Name = "cosi"

// Inside returns the shape that the nodes are told, when the lab is asked for tree.
func Inside(tree string) string {
	if tree == Name {
		return "star"
	}
	return tree
}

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

	missing cosign.Set    // as of the newest round
	misses  []int         // at the leader: the rounds that each witness has missed in a row
	hellos  []*wire.Hello // and its last hello
	rounds  []*round
	replica core.Peer // the last to have spoken, which can be asked for addresses
	askAt   time.Time
}

type round struct {
	id      wire.Round
	message []byte
	missing cosign.Set
	parent  core.Peer
	awaited []core.Peer // the children, and a witness itself
	parts   []cosign.Aggregate
	due     time.Time
	done    bool // reported, or at the leader, handed to the machine
}

// If returns a node that is to wrap an environment and the machine made with it.
// If it is not wanted, that is the nil Node, which leaves both as they are.
func If(wanted bool, roster *cosign.Roster) *Node {
	if !wanted {
		return nil
	}
	n := len(roster.Witnesses)
	return &Node{roster: roster, missing: cosign.NewSet(n), misses: make([]int, n), hellos: make([]*wire.Hello, n)}
}

// WrapEnv returns the environment to make the machine with.
func (n *Node) WrapEnv(env core.Env) core.Env {
	if n == nil {
		return env
	}
	n.env, n.Net, n.place = env, env.Net, top
	if i, ok := n.roster.Index(string(env.Self)); ok {
		n.place = i
	}
	env.Net = n
	return env
}

// WrapMachine returns the machine to drive.
func (n *Node) WrapMachine(m core.Machine) core.Machine {
	if n == nil {
		return m
	}
	n.machine = m
	return n
}

// Ledger returns the wrapped machine's ledger, which a liar around this node needs.
func (n *Node) Ledger() *ledger.Ledger {
	return n.machine.(interface{ Ledger() *ledger.Ledger }).Ledger()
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

// Probe keeps the leader from sounding witnesses, which is no part of this tree.
func (n *Node) Probe(p core.Peer) {
	if n.place != top || p.IsReplica() {
		n.Net.Probe(p)
	}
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
			again := *m
			again.Unheard = false
			n.hellos[i], n.misses[i] = &again, 0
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
	now, next := n.env.Clock.Now(), core.Never
	if n.place == top {
		n.reassure(now)
	} else {
		n.locate(now)
	}
	n.machine.Wake() // it may sign, which completes a round
	n.rounds = slices.DeleteFunc(n.rounds, func(r *round) bool { return now.Sub(r.due) > 5*levelWait })
	for _, r := range n.rounds {
		if n.conclude(r, len(r.awaited) == 0 || !now.Before(r.due)); now.Before(r.due) {
			next = core.Earliest(next, r.due)
		}
	}
	return core.Earliest(next, n.machine.Wake())
}

// reassure repeats the witnesses' hellos to the leader, which expects answers
// far sooner than this tree gives them, and would take everyone for dead.
func (n *Node) reassure(now time.Time) {
	if now.Before(n.askAt) {
		return
	}
	n.askAt = now.Add(50 * time.Millisecond)
	for i, hello := range n.hellos {
		if hello != nil && len(n.rounds) > 0 && !n.missing.Has(i) {
			n.machine.Receive(core.Witness(n.roster, i), hello)
		}
	}
}

// locate asks for the addresses of all that a witness might have to adopt.
func (n *Node) locate(now time.Time) {
	if n.replica == "" || now.Before(n.askAt) {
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
