package authority

import (
	"fmt"
	"slices"

	"halden.example/halden/internal/protocol/authority/consensus"
	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// replicas lists the replicas that there should be.
func (r *Replica) replicas() []core.Peer {
	if len(r.state.Replicas) > 0 {
		return r.state.Replicas
	}
	if len(r.log.Members()) > 0 {
		// The founders, whatever this replica's configuration has come to say.
		var founders []core.Peer
		for _, m := range r.log.Members() {
			if !slices.Contains(founders, m.Peer) {
				founders = append(founders, m.Peer)
			}
		}
		return founders
	}
	return r.config.Replicas
}

// escrowFounders reports whether a rebuild may end: the witnesses hold its replicas, and can tell a disk from before
// it that its own are out of date. There is no escrow before the first order, so if need be the founders are made one.
// A leader that lacks the key to which the log is being handed over can make none, and only publishes that handover.
func (r *Replica) escrowFounders() bool {
	o := &r.leading.orders
	rebuilt := r.config.Rebuild && r.head.Number > 0 && (r.log.InNewGroup() || r.leading.depth.from != 0)
	if !rebuilt || r.keyFor(r.top().Roster) == nil {
		return true
	}
	if r.state.Revision == 0 {
		e := &fsm.SetReplicas{Replicas: slices.Clone(r.replicas())}
		r.proposeOnce(fsm.Encode(e), e)
		return false
	}
	return !o.marked || o.writer.Safe(r.head.Roster) > 0
}

// A ReplicaInfo is one replica's place in the authority, as another sees it.
type ReplicaInfo struct {
	Address string `json:"address"`
	Leader  bool   `json:"leader"`
	Voter   bool   `json:"voter"`
	InTouch bool   `json:"in_touch"`
	Head    uint64 `json:"head"`

	Release wire.Release `json:"release,omitzero"` // zero until it has been heard
}

// Replicas describes the replicas that there should be.
func (r *Replica) Replicas() []ReplicaInfo {
	var all []ReplicaInfo
	for _, p := range r.replicas() {
		s := ReplicaInfo{Address: string(p[1:]), Leader: p == r.log.Leader(), Release: r.log.ReleaseOf(p)}
		s.Voter = slices.ContainsFunc(r.log.Members(), func(m consensus.Member) bool { return m.Peer == p && m.Voter })
		if p == r.env.Self {
			s.InTouch, s.Head, s.Release = true, r.head.Number, wire.ReleaseCalled(r.env.Release)
		}
		for _, n := range r.log.Neighbours() {
			if n.Peer == p {
				s.InTouch, s.Head, s.Voter = true, n.Head, n.Voter
			}
		}
		all = append(all, s)
	}
	return all
}

// AddReplica lets the replica at address join. It gets a vote once it is running
// and has caught up. It is an [order].
func (r *Replica) AddReplica(address string, done func(error)) {
	peer := core.Replica(address)
	if address == "" || len(peer) > wire.MaxName {
		done(fmt.Errorf("%w: an address has 1 to %d bytes", ErrInvalid, wire.MaxName-1))
		return
	}
	r.order(order{
		alone: len(r.voters()) == 1,
		judge: func() error {
			listed := slices.Contains(r.replicas(), peer)
			if !listed && len(r.replicas()) >= fsm.MaxReplicas {
				return fmt.Errorf("%w: there can be at most %d replicas", ErrInvalid, fsm.MaxReplicas)
			}
			return waitUntil(listed)
		},
		entry: func(revision uint64) fsm.Entry {
			return &fsm.SetReplicas{Revision: revision, Replicas: append(slices.Clone(r.replicas()), peer)}
		},
	}, done)
}

// RemoveReplica takes the replica at address out of the authority, unless the
// rest could not go on without it, or history might be lost. It is an [order].
func (r *Replica) RemoveReplica(address string, done func(error)) {
	r.removeReplica(address, false, done)
}

// ExpelReplica is [Replica.RemoveReplica] whatever becomes of history. Without it, a stolen replica
// could stay for good: it need only claim the whole log, and serve none of it.
func (r *Replica) ExpelReplica(address string, done func(error)) {
	r.removeReplica(address, true, done)
}

func (r *Replica) removeReplica(address string, force bool, done func(error)) {
	peer, checked := core.Replica(address), false
	r.order(order{
		cancels: true, asksAll: !force,
		judge: func() error {
			listed := slices.Contains(r.replicas(), peer)
			if listed && !checked { // only before the entry is sent, since a refusal is final
				checked = true
				if err := r.canSpare(address); err != nil {
					return err
				}
				if err := r.checkHistoryStays(peer); err != nil && !force {
					return err
				}
			}
			return waitUntil(!listed)
		},
		entry: func(revision uint64) fsm.Entry {
			return &fsm.SetReplicas{Revision: revision, Replicas: slices.DeleteFunc(slices.Clone(r.replicas()), func(p core.Peer) bool { return p == peer })}
		},
	}, done)
}

// NeedsVoteOf reports whether a removed replica still runs with its vote, and the rest have no majority without it.
// They need that vote to take over, and to strike it off. It knows that they have when they stop talking to it.
func (r *Replica) NeedsVoteOf(address string) bool {
	peer, voters, neighbours := core.Replica(address), r.voters(), r.log.Neighbours()
	runs, rest := peer == r.env.Self && len(neighbours) > 0, 0
	if peer != r.env.Self && slices.Contains(voters, r.env.Self) {
		rest++
	}
	for _, n := range neighbours {
		if n.Peer == peer {
			runs = true
		} else if n.Voter {
			rest++
		}
	}
	return runs && rest <= len(voters)/2 && slices.Contains(voters, peer) && !slices.Contains(r.replicas(), peer)
}

func (r *Replica) canSpare(address string) error {
	voters, inTouch := 0, 0
	for _, s := range r.Replicas() {
		// A lost disk keeps its vote for a while, and the new one cannot cast it.
		if s.Address != address && slices.Contains(r.voters(), core.Replica(s.Address)) {
			if voters++; s.InTouch && s.Voter {
				inTouch++
			}
		}
	}
	if inTouch <= voters/2 {
		return fmt.Errorf("%w: of the other replicas that vote, %d of %d are in touch, which is no majority", ErrConflict, inTouch, voters)
	}
	return nil
}
