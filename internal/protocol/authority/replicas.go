package authority

import (
	"fmt"
	"slices"

	"halden.example/halden/cosign"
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
// and has caught up. done is called as for [Replica.Submit].
func (r *Replica) AddReplica(address string, done func(error)) {
	peer, list := core.Replica(address), r.replicas()
	switch {
	case address == "" || len(peer) > wire.MaxName:
		done(fmt.Errorf("%w: an address has 1 to %d bytes", ErrInvalid, wire.MaxName-1))
	case len(list) >= fsm.MaxReplicas && !slices.Contains(list, peer):
		done(fmt.Errorf("%w: there can be at most %d replicas", ErrInvalid, fsm.MaxReplicas))
	default:
		r.setReplicas(append(slices.Clone(list), peer), peer, true, done)
	}
}

// RemoveReplica takes the replica at address out of the authority, unless the
// rest could not go on without it. done is called as for [Replica.Submit].
func (r *Replica) RemoveReplica(address string, done func(error)) {
	voters, inTouch := 0, 0
	for _, s := range r.Replicas() {
		if s.Address != address && s.Voter {
			if voters++; s.InTouch {
				inTouch++
			}
		}
	}
	peer := core.Replica(address)
	if r.Serving() && inTouch <= voters/2 && slices.Contains(r.replicas(), peer) {
		done(fmt.Errorf("%w: of the other replicas that vote, %d of %d are in touch, which is no majority", ErrConflict, inTouch, voters))
		return
	}
	if err := r.checkHistoryStays(peer); err != nil {
		done(err)
		return
	}
	r.setReplicas(slices.DeleteFunc(slices.Clone(r.replicas()), func(p core.Peer) bool { return p == peer }), peer, false, done)
}

func (r *Replica) setReplicas(list []core.Peer, peer core.Peer, listed bool, done func(error)) {
	if !r.Serving() {
		done(errCatchingUp)
		return
	}
	e := &fsm.SetReplicas{Revision: r.state.Revision, Replicas: list}
	r.request(e, cosign.Digest{}, nil, func() error {
		if slices.Contains(r.replicas(), peer) == listed {
			return nil
		}
		return r.overtaken(e.Revision)
	}, done)
}
