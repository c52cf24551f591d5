package witness

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// A witness gossips with a few peers, one at each turn, because a new peer
	// costs a lookup and a key. It replaces the oldest peer
	// every rotateEvery turns, so that dead and dishonest ones do not last.
	gossipPeers = 4
	rotateEvery = 20

	// alarmAfter is how long a statement may be pending before the operator hears.
	alarmAfter = 10 * time.Second

	clockReadings = 15
)

// gossip is the state of the witness's one timer.
type gossip struct {
	next   time.Time   // when the chores are next due; zero before the first Wake
	turn   int         // counts the rounds of chores, from a random start
	head   uint64      // at the last turn
	peers  []core.Peer // oldest first
	cursor int         // in the sample, where the next peer is looked for
	toured int         // counts the calls of [Witness.tour]
	heirs  []core.Peer // see [Witness.bequeath]

	offsets []clockReading // the latest of each of a few peers, oldest first
	shared  bool           // evidence has been sent to a peer in this turn

	sharedWith map[core.Peer]int // see [Witness.shareEvidence]
}

type clockReading struct {
	peer  core.Peer     // whose clock was read
	ahead time.Duration // of this witness's clock over the peer's
}

// doChores does all that is not urgent: every second, or every other while all is well. It
// runs 650 to 900 ms into the second, between the end of one round and the next tick.
func (w *Witness) doChores(now time.Time) time.Time {
	g := &w.gossip
	if now.Before(g.next) {
		return g.next
	}
	first := g.next.IsZero()
	phase := 650*time.Millisecond + time.Duration(w.env.Rand.Int64N(int64(250*time.Millisecond)))
	g.next = now.Add(time.Second + phase - time.Duration(w.env.Clock.Wall().Nanosecond()))
	if g.next.Sub(now) > 1500*time.Millisecond {
		g.next = g.next.Add(-time.Second)
	}
	if first {
		g.turn = w.env.Rand.IntN(rotateEvery) // so that not all change peers at once
		return g.next
	}
	if w.allIsWell() {
		g.next = g.next.Add(time.Second) // waking up twice to gossip is a tenth of a statement's cost
	}
	g.turn++
	w.watchSilence(now)
	g.shared, g.head = false, w.head.Number

	w.sendGossip()
	w.tour(now)
	w.bequeath()
	w.askReplicas()
	w.tendPeerCache()
	w.retire(now)
	w.recheckClocks()
	w.askCircle()
	w.soundAlarm(now)
	w.retryDisk(now)
	w.tendSuspects()
	w.settle()
	w.tendPrepared(now)
	w.stream.Tidy()
	w.ledger.ScrubSlowly(now)
	w.complain(w.evidence.save())
	return g.next
}

// allIsWell reports whether gossip can slow down: the head has moved, nothing is pending, and
// there is no evidence. One side of a split view gets no certificates, and so keeps the full
// pace.
func (w *Witness) allIsWell() bool {
	return w.head.Number > w.gossip.head && len(w.pool) == 0 && len(w.gossip.peers) == gossipPeers &&
		w.obstacle() == "" && w.evidence.fingerprint == 0
}

func (w *Witness) sendGossip() {
	w.chooseGossipPeers()
	if g := &w.gossip; len(g.peers) > 0 {
		peer := g.peers[g.turn%len(g.peers)]
		if !w.directory.Known(peer) {
			w.directory.Locate(peer)
		}
		w.env.Net.Send(w.view(), peer)
		w.showRival(peer)
		if len(w.hearsay) > 0 {
			w.show(peer, w.hearsay[g.turn/len(g.peers)%len(w.hearsay)])
		}
	}
}

func (w *Witness) view() *wire.Gossip {
	return &wire.Gossip{
		Wall: w.env.Clock.Wall().UnixMilli(), Published: w.head.Number, Root: w.head.Root,
		Stamp: w.lastStamp, Evidence: w.evidence.fingerprint,
	}
}

// chooseGossipPeers takes peers in turn from those who answered the sample. They
// were drawn by the witness's own chance, and their addresses are known: if each
// new peer were looked up, the authority could veto those on the far side of a
// split until none was left.
func (w *Witness) chooseGossipPeers() {
	g := &w.gossip
	if _, listed := w.roster.Index(string(w.env.Self)); !listed || !w.sampled() {
		return
	}
	if len(g.peers) == gossipPeers && g.turn%rotateEvery == 0 {
		g.peers = slices.Delete(g.peers, 0, 1)
	}
	// One at a time, to spare the replicas after a restart of everything.
	had := len(g.peers)
	want := min(had+1, gossipPeers, len(w.roster.Witnesses)-1)
	add := func(p core.Peer) {
		if _, listed := w.roster.Index(string(p)); listed && p != w.env.Self && !slices.Contains(g.peers, p) {
			g.peers = append(g.peers, p)
		}
	}
	for i, members := 0, w.sample.members; i < len(members) && len(g.peers) < want; i++ {
		if m := members[g.cursor%len(members)]; m.answered {
			add(m.peer)
		}
		g.cursor++
	}
	for len(g.peers) < want { // too few have answered
		add(core.Witness(w.roster, w.env.Rand.IntN(len(w.roster.Witnesses))))
	}
	if len(g.peers) > had {
		w.directory.Locate(g.peers[had:]...) // they may have moved
		w.directory.SetGossipPeers(g.peers)
	}
}

// askReplicas is for a witness that no peer will talk to: the roster that it
// knows is long retired, or does not list it yet. It also repeats evidence to
// the replicas, from a few witnesses each second, for any that was down.
func (w *Witness) askReplicas() {
	replicas := w.directory.Replicas()
	if len(replicas) == 0 {
		return
	}
	replica := replicas[w.gossip.turn%len(replicas)]
	if w.sample == nil || !w.sample.complete && w.sample.answers == 0 && w.sinceStart() > 3*time.Second {
		w.catchup.Hint(w.head.Number+1, replica)
	}
	if w.evidence.fingerprint != 0 && w.env.Rand.IntN(len(w.roster.Witnesses)) < gossipPeers {
		w.shareEvidence(replica)
	}
}

func (w *Witness) receiveGossip(from core.Peer, m *wire.Gossip) {
	w.noteClock(from, m.Wall)
	if !w.contradict(&m.Stamp) {
		w.budget.Fine(from, budget.Forgery)
	}
	w.noteHearsay(from, &m.Stamp)
	switch root, known := w.rootAt(m.Published); {
	case m.Published > w.head.Number:
		// The peer will see that this witness is behind, and send its certificate.
		if m.Published > w.published && !m.Reply {
			reply := w.view()
			reply.Reply = true
			w.env.Net.Send(reply, from)
		}
	case known && root != m.Root && m.Published > 0:
		w.sendCertificate(from, m.Published) // with its own, that makes evidence
	case m.Published < w.head.Number:
		w.sendCertificate(from, w.head.Number)
	}
	if m.Evidence != w.evidence.fingerprint && !w.gossip.shared {
		w.gossip.shared = w.shareEvidence(from)
	}
}

func (w *Witness) noteClock(from core.Peer, wall int64) {
	offsets := slices.DeleteFunc(w.gossip.offsets, func(r clockReading) bool { return r.peer == from })
	if len(offsets) == clockReadings {
		offsets = slices.Delete(offsets, 0, 1)
	}
	w.gossip.offsets = append(offsets, clockReading{from, w.env.Clock.Wall().Sub(time.UnixMilli(wall))})
}

// clockOffset returns how far the witness's clock is ahead of the median of its
// peers', counting the way here. It is for the operator, and decides nothing.
func (w *Witness) clockOffset() time.Duration {
	var offsets []time.Duration
	for _, r := range w.gossip.offsets {
		offsets = append(offsets, r.ahead)
	}
	if len(offsets) == 0 {
		return 0
	}
	slices.Sort(offsets)
	return offsets[len(offsets)/2]
}

// pendingFor returns how long the oldest valid statement has been uncertified. One that
// too few keep is never stamped, so a draft counts too.
func (w *Witness) pendingFor(now time.Time) time.Duration {
	for _, c := range w.pool {
		if c.tip != nil && c.number() > w.published {
			return now.Sub(c.since)
		}
	}
	for _, d := range w.drafts.kept {
		if d.statement.Number == w.published+1 {
			return now.Sub(d.since)
		}
	}
	return 0
}

// soundAlarm warns once for each time that the log stands still. That is an
// outage, or an authority that holds back certificates to show an old head.
func (w *Witness) soundAlarm(now time.Time) {
	alarm := w.pendingFor(now) >= alarmAfter
	if alarm && !w.counters.alarm {
		w.env.Log.Warn("a statement has been pending for too long", "number", w.published+1, "for", w.pendingFor(now).Round(time.Second))
	} else if !alarm && w.counters.alarm {
		w.env.Log.Info("the log is moving again", "head", w.head.Number)
	}
	w.counters.alarm = alarm
}
