package authority

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/gate"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/pages"
)

// custody is a replica's last word on a blob. To have it in memory is enough for a plan.
type custody struct {
	at  time.Time // zero if it has said nothing lately
	has bool
}

func (s *blobStore) heard(from core.Peer, d cosign.Digest, c custody) {
	if it := s.find(d); it != nil {
		c.at = s.env.Clock.Now()
		it.others[from] = c
	}
}

// forget is for a replica that has restarted, perhaps on another disk.
func (s *blobStore) forget(p core.Peer) {
	for _, it := range s.all {
		delete(it.others, p)
	}
}

func (r *Replica) custodyAt(p core.Peer, it *blob) custody {
	if p == r.env.Self {
		return custody{r.now, it.tried()}
	}
	if c := it.others[p]; r.now.Sub(c.at) < 3*remindEvery {
		return c
	}
	return custody{}
}

// holds reports whether a replica is known to have a blob, and to have tried to save it.
func (r *Replica) holds(p core.Peer, it *blob) bool { return r.custodyAt(p, it).has }

// mostHold reports whether most of the replicas in touch have a blob. Otherwise none of the others could lead once it is in the queue.
func (r *Replica) mostHold(it *blob) bool {
	replicas := append(r.neighbours(), r.env.Self)
	all := len(replicas)
	return paxos.IsMost(len(slices.DeleteFunc(replicas, func(p core.Peer) bool { return !r.holds(p, it) })), all)
}

// mayJudgeEarly reports whether the leader may examine a change, and deal it out, while the standbys still copy it. That takes
// seconds for a whole zone. It is only for the authority's own, and ends once the copies are overdue or the gate has put it off for them.
func (r *Replica) mayJudgeEarly(c *wire.Change, it *blob) bool {
	return r.leading != nil && isZoneSized(c) && !it.putOff && r.now.Sub(it.since) < time.Duration(c.Stored.Size)*earlyPerByte
}

// earlyPerByte is the time of a copy at 8 Mbit/s.
const earlyPerByte = time.Microsecond

func isZoneSized(c *wire.Change) bool { return c.Token == "" && c.Stored.Size > pages.Large }

// Copying is [gate.Log.Copying].
func (r gated) Copying(c *intake.Change) gate.Copying {
	switch it := r.blobs.find(c.Stored); {
	case it == nil || !isZoneSized(&c.Change) || r.mostHold(it):
		return gate.Copied
	case r.mayJudgeEarly(&c.Change, it):
		return gate.BeingCopied
	}
	return gate.NotCopied
}

// denies reports whether another replica has lately said that it lacks a blob.
func (r *Replica) denies(p core.Peer, it *blob) bool {
	c := it.others[p]
	return !c.has && r.now.Sub(c.at) <= 2*remindEvery
}

// spread asks the other replicas to store a blob, for as long as it is called. Each answers whether it has it.
func (r *Replica) spread(it *blob) {
	if r.now.Before(it.remindAt) {
		return
	}
	if it.remindAt = r.now.Add(remindEvery); slices.ContainsFunc(r.neighbours(), func(p core.Peer) bool { return !r.holds(p, it) }) {
		it.remindAt = r.now.Add(choresEvery)
	}
	to := r.others
	if r.leading != nil {
		to = r.followers()
	}
	if r.claim != nil {
		to = union(to, r.peers.Speaking()) // an old disk may not list them
	}
	r.env.Net.Send(&wire.Store{Digest: it.digest}, to...)
}

// setHas reports whether most of the leader's set have stored a blob. A plan that named it sooner would hold up the ticks.
func (r *Replica) setHas(d cosign.Digest) bool {
	it := r.blobs.find(d)
	return it != nil && r.leading.term.MostOfSet(func(c *paxos.Copy) bool { return r.holds(c.Peer, it) })
}

// isLost reports whether a blob has been missing for some seconds, and every replica in touch lacks it too.
func (r *Replica) isLost(d cosign.Digest, after time.Duration) bool {
	it := r.blobs.name(d)
	if it.data != nil {
		return false
	}
	if r.spread(it); len(r.neighbours()) < len(r.others) {
		after = blobLife // one that is silent may have it
	}
	return r.now.Sub(it.since) > after && !slices.ContainsFunc(r.neighbours(), func(p core.Peer) bool { return !r.denies(p, it) })
}

func (r source) Denied(o *paxos.Report, by []paxos.Standing) bool {
	it := r.blobs.find(o.Statement.Batch)
	if it == nil || it.data != nil {
		return false // the rest of a payload is in the journal, before its plan
	}
	r.spread(it)
	return !slices.ContainsFunc(by, func(s paxos.Standing) bool { return s.Peer != r.env.Self && !r.denies(s.Peer, it) })
}
