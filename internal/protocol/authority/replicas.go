package authority

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"halden.example/halden/internal/protocol/authority/inbox"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/authority/peers"
	"halden.example/halden/internal/protocol/authority/signer"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// replicas lists the replicas that there should be.
func (r *Replica) replicas() []core.Peer {
	if listed := r.orders().Replicas; len(listed) > 0 && !r.rebuilds() {
		return listed
	}
	return r.config.Replicas
}

// rebuilds reports whether the configuration is to replace the list: see [Config.Rebuild].
func (r *Replica) rebuilds() bool { return r.config.Rebuild && !r.standby.Followed && r.leading == nil }

// configured returns the list with which a rebuild replaces that of o. A configuration may be older than a removal,
// so one that was removed stays out, unless no other is named.
func (r *Replica) configured(o *orders.Orders) []core.Peer {
	list := slices.DeleteFunc(slices.Clone(r.config.Replicas), func(p core.Peer) bool {
		return slices.Contains(o.Removed, string(p[1:])) && !slices.Contains(o.Replicas, p)
	})
	if len(list) == 0 {
		return r.config.Replicas
	}
	return list
}

func (r *Replica) otherReplicas() []core.Peer {
	return slices.DeleteFunc(slices.Clone(r.replicas()), func(p core.Peer) bool { return p == r.env.Self })
}

// addresses lists replicas for people.
func addresses(replicas []core.Peer) string {
	var all []string
	for _, p := range replicas {
		all = append(all, string(p[1:]))
	}
	return strings.Join(all, ", ")
}

// A ReplicaInfo is one replica's place in the authority, as another sees it.
type ReplicaInfo struct {
	Address string `json:"address"`
	Leader  bool   `json:"leader"`
	// Voter says that its process is of the leader's set, has copied the waiting changes, and signs. So it can take over at once.
	Voter   bool   `json:"voter"`
	InTouch bool   `json:"in_touch"`
	Head    uint64 `json:"head"`

	Release wire.Release `json:"release,omitzero"` // zero until it has been heard
}

// Replicas describes the replicas that there should be.
func (r *Replica) Replicas() (all []ReplicaInfo) {
	for _, p := range r.replicas() {
		n, inTouch := r.peers.Last(p)
		s := ReplicaInfo{Address: string(p[1:]), Leader: p == r.leader(), InTouch: inTouch, Release: n.Release}
		member, lacking := n.Member(), n.Lacking || !signer.Signs(n.Signing)
		if p == r.env.Self {
			s.InTouch = true
			s.Head = r.head.Number
			s.Release = wire.ReleaseCalled(r.env.Release)
			member = r.peers.Member()
			lacking = r.lacksWaiting() || !signer.Signs(r.signer.Reported(r.head.Roster))
		} else if inTouch {
			s.Head = n.Head
		}
		s.Voter = slices.Contains(r.standby.Plan.Set, member) && !lacking
		all = append(all, s)
	}
	return all
}

// Removed lists the addresses of the replicas that were removed last, oldest first.
func (r *Replica) Removed() []string { return r.orders().Removed }

// AddReplica lets the replica at address join. It is an order.
func (r *Replica) AddReplica(address string, done func(error)) {
	if peer := core.Replica(address); address == "" || len(peer) > wire.MaxName {
		done(errAddress)
	} else {
		r.order(&orders.AddReplica{Peer: peer}, nil, done)
	}
}

var errAddress = fmt.Errorf("%w: an address has 1 to %d bytes", ErrInvalid, wire.MaxName-1)

// RemoveReplica takes the replica at address out of the authority, unless the
// rest could not go on without it, or history might be lost. It is an order.
func (r *Replica) RemoveReplica(address string, done func(error)) {
	r.removeReplica(address, false, done)
}

// ExpelReplica is [Replica.RemoveReplica] whatever becomes of history. Without it, a stolen replica
// could stay for good: it need only claim the whole log, and serve none of it.
func (r *Replica) ExpelReplica(address string, done func(error)) {
	r.removeReplica(address, true, done)
}

func (r *Replica) removeReplica(address string, force bool, done func(error)) {
	if peer := core.Replica(address); len(peer) > wire.MaxName {
		done(errAddress)
	} else {
		r.order(&orders.RemoveReplica{Peer: peer, Force: force}, nil, done)
	}
}

// admitsChangeOfList is part of rule 14: only a firm ballot changes the list, by one replica in a write.
// So most of one list and most of the next have a replica in common.
func (r *Replica) admitsChangeOfList(changes bool) error {
	g := r.leading
	if changes && (!g.term.Firm || !g.orderBook.KeepsList(r.replicas())) {
		return inbox.ErrWaiting
	}
	return nil
}

// admitsRemoval judges by what the other replicas have said since the order came, which is not from a process that has ended.
func (r *Replica) admitsRemoval(e *orders.RemoveReplica, since time.Time) error {
	if !slices.Contains(r.replicas(), e.Peer) {
		return nil
	}
	others := r.inTouch()
	if !e.Force && slices.ContainsFunc(others, func(n peers.Neighbour) bool { return n.AsOf.Before(since) }) {
		return inbox.ErrWaiting
	}
	stays := e.Peer != r.env.Self && slices.Contains(r.replicas(), r.env.Self)
	if !stays && !slices.ContainsFunc(others, func(n peers.Neighbour) bool { return n.Peer != e.Peer }) {
		return fmt.Errorf("%w: no other replica is in touch", ErrConflict)
	}
	staysGreeted := stays && r.directory.Greeted() || slices.ContainsFunc(others, func(n peers.Neighbour) bool { return n.Peer != e.Peer && n.Greeted })
	if leaving, inTouch := r.peers.Last(e.Peer); !staysGreeted && (e.Peer == r.env.Self || inTouch && leaving.Greeted && !e.Force) {
		return fmt.Errorf("%w: no other replica hears enough of the witnesses to go on without it: check their firewalls", ErrUnavailable)
	}
	staysSigning := stays && signer.Signs(r.signer.Reported(r.head.Roster)) || slices.ContainsFunc(others, func(n peers.Neighbour) bool { return n.Peer != e.Peer && signer.Signs(n.Signing) })
	if !staysSigning && !e.Force {
		return fmt.Errorf("%w: no other replica can sign with the authority's key: check their keys and ssh-agents", ErrUnavailable)
	}
	if err := r.checkHistoryStays(e.Peer); err != nil && !e.Force {
		return err
	}
	return r.admitsChangeOfList(true)
}
