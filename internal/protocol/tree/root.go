package tree

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	tendEvery  = 250 * time.Millisecond
	rallyEvery = time.Second
	// The leader passes on no more than one of each replica in this time.
	rallyPassedEvery = 2500 * time.Millisecond
)

// RootConfig configures a [Root].
type RootConfig struct {
	Roster *cosign.Roster
	Shape  Shape
	// ReplicaTrip, if not nil, returns the round trip to the other replicas.
	ReplicaTrip func() time.Duration
}

// A Root is a replica's end of the tree. On a standby it only keeps in touch with
// the witnesses, which is all that it needs to take over: it asks them directly
// until it has relays of its own, or for a large proposal appoints some at once.
type Root struct {
	env      core.Env
	shape    Shape
	roster   *cosign.Roster
	next     *cosign.Roster
	replicas []core.Peer
	leading  bool

	replicaTrip func() time.Duration
	outlet      outlet

	witnesses []*witness // by roster index
	byPeer    map[core.Peer]*witness

	groups      []*group
	version     uint64    // of the last change to any group
	planAt      time.Time // no new plan before this
	planGap     time.Duration
	tendAt      time.Time
	settledAt   time.Time // when a survey last changed nothing
	rallyAt     time.Time
	rallied     map[core.Peer]time.Time // when the leader last passed one on
	rounds      []*round                // oldest first
	preview     *preview                // of the next round, or nil
	finished    []Result
	largeAsks   *rate.Limiter // see [largeAskRate]
	repeats     *rate.Limiter // see [repeatRate]
	restampedAt time.Time     // when a number last needed a second round
	strain      strain
	soundings   []time.Duration // the delays of the latest probes: see remote.go
	counters    Counters
}

// A Result is a verified aggregate of at least a threshold of witnesses.
type Result struct {
	Stamp     cosign.Stamp
	Aggregate cosign.Aggregate
}

// NewRoot returns the root for the replica env.Self, as a standby.
func NewRoot(env core.Env, config RootConfig) *Root {
	r := &Root{
		env:         env,
		shape:       config.Shape,
		replicaTrip: config.ReplicaTrip,
		version:     env.Rand.Uint64() >> 1,
		rallied:     map[core.Peer]time.Time{},
		largeAsks:   rate.NewLimiter(largeAskRate, largeAskBurst),
		repeats:     rate.NewLimiter(repeatRate, repeatBurst),
	}
	r.SetRoster(config.Roster, nil)
	return r
}

// SetReplicas names the other replicas.
func (r *Root) SetReplicas(peers []core.Peer) {
	r.replicas = slices.DeleteFunc(slices.Clone(peers), func(p core.Peer) bool { return p == r.env.Self })
	r.env.Net.Keep(r.replicas)
}

// SetRoster names the roster that signs, and the one that is about to, if any.
func (r *Root) SetRoster(current, next *cosign.Roster) {
	if current == r.roster && next == r.next {
		return
	}
	old := r.byPeer
	r.byPeer = map[core.Peer]*witness{}
	enrol := func(p core.Peer) *witness {
		w := old[p]
		if w == nil {
			w = &witness{peer: p}
		}
		w.index, r.byPeer[p] = -1, w
		return w
	}
	if next != nil {
		for i := range next.Witnesses {
			enrol(core.Witness(next, i))
		}
	}
	r.witnesses = make([]*witness, len(current.Witnesses))
	for i := range r.witnesses {
		r.witnesses[i] = enrol(core.Witness(current, i))
		r.witnesses[i].index = i
	}
	if r.roster == nil || current.ID() != r.roster.ID() {
		r.disband()
		r.rounds, r.finished = nil, nil
	}
	r.roster, r.next = current, next
}

// Lead says whether this replica leads.
func (r *Root) Lead(leading bool) {
	if leading == r.leading {
		return
	}
	r.leading, r.rounds, r.finished = leading, nil, nil
	r.disband()
	for _, w := range r.witnesses {
		w.misses = 0
	}
	// The first statement is late already, and must not share the machines with
	// thousands of witnesses meeting their relays, unless it is large: see [Root.planAtOnce].
	r.tendAt, r.planAt, r.planGap = r.env.Clock.Now().Add(firstPlanGap/2), time.Time{}, firstPlanGap
}

// Receive reports whether it has dealt with a message.
func (r *Root) Receive(from core.Peer, m wire.Message) bool {
	w := r.byPeer[from]
	switch m := m.(type) {
	case *wire.Piece:
		if round := r.findRound(m.Round); round != nil && w != nil && w.index >= 0 {
			r.onPiece(round, w, m)
		}
	case *wire.Report:
		if round := r.findRound(m.Round); round != nil && w != nil && w.index >= 0 {
			r.onReport(round, w, m)
		}
	case *wire.Hello:
		if w != nil && m.Contact.Name == string(from) && m.Contact.Address != "" {
			r.onHello(w, m)
		}
	case *wire.Where:
		r.onWhere(from, m)
	case *wire.Assigned:
		if w != nil && w.relay != nil && m.Version == w.relay.sent {
			w.relay.confirmed = m.Version
		}
	case *wire.Previewed:
		if w != nil && w.relay != nil {
			r.onPreviewed(w.relay, m.Number)
		}
	case *wire.Echo:
		if from.IsReplica() {
			r.outlet.echo(r.env.Clock.Now(), m.RoundTrip)
		} else if w != nil {
			r.onEcho(w, m.RoundTrip)
		}
	case *wire.Rally:
		if from.IsReplica() {
			r.onRally(from)
		}
	default:
		return false
	}
	return true
}

func (r *Root) onHello(w *witness, h *wire.Hello) {
	if h.Boot == w.boot && h.Serial < w.serial {
		return // it was overtaken, and what it says may no longer be true
	}
	now := r.env.Clock.Now()
	if rekeyed := h.Boot == w.boot && h.Contact != w.contact; rekeyed || h.Contact.Address != w.contact.Address {
		r.env.Net.Locate(w.peer, h.Contact.Address)
		if w.group != nil {
			r.changed(w.group)
		}
	}
	if h.Boot != w.boot {
		if w.relay != nil {
			w.relay.restarted()
		}
		w.greeted = 0
	}
	returned := h.Able && !w.expected(now)
	w.hear(h, now)
	if h.Unheard || w.group != nil && w.greeted != w.group.staffed {
		r.welcome(w)
	}
	if returned && w.index >= 0 {
		r.askLatecomer(w)
	}
}

func (r *Root) welcome(w *witness) {
	var relays []*witness
	if g := w.group; g != nil {
		relays, w.greeted = g.relayWitnesses(), g.staffed
	}
	r.env.Net.Send(&wire.Welcome{Relays: contactsOf(relays)}, w.peer)
}

func (r *Root) onWhere(from core.Peer, m *wire.Where) {
	var found []wire.Contact
	for _, name := range m.Names {
		if w := r.byPeer[core.Peer(name)]; w != nil && w.contact.Address != "" {
			found = append(found, w.contact)
		}
	}
	if len(found) > 0 {
		r.env.Net.Send(&wire.Addresses{Contacts: found}, from)
	}
}

func (r *Root) onRally(lost core.Peer) {
	now := r.env.Clock.Now()
	maps.DeleteFunc(r.rallied, func(_ core.Peer, at time.Time) bool { return now.Sub(at) >= rallyPassedEvery })
	if _, lately := r.rallied[lost]; lately || !r.leading {
		return
	}
	r.rallied[lost] = now
	reachable := those(r.witnesses, func(w *witness) bool { return w.reachable(now) })
	r.env.Net.Send(&wire.Rally{Replica: string(lost)}, peersOf(reachable)...)
}

// Announce sends a certificate down the tree. One relay a group will do: nothing
// waits for it, and a witness that misses it fetches it.
func (r *Root) Announce(certificate []byte) {
	now := r.env.Clock.Now()
	var relays []core.Peer
	for _, g := range r.groups {
		if i := slices.IndexFunc(g.relays, func(y *relay) bool { return y.proven }); i >= 0 {
			// Twice, since this one packet stands for the whole group.
			relays = append(relays, g.relays[i].peer, g.relays[i].peer)
		}
	}
	r.env.Net.Send(&wire.Published{Certificate: certificate, Relay: true}, relays...)
	direct := those(r.witnesses, func(w *witness) bool { return w.reachable(now) && !w.group.trusted() })
	r.env.Net.Send(&wire.Published{Certificate: certificate}, peersOf(direct)...)
	r.Sent(len(certificate) * (len(relays) + len(direct)))
}

// Nearest returns up to k of the nearest witnesses that are in among, or if
// that is nil, that are likely to answer. Known liars come last.
func (r *Root) Nearest(k int, among cosign.Set) []core.Peer {
	now := r.env.Clock.Now()
	cost := func(w *witness) time.Duration {
		if w.shunned(now) {
			return w.trip() + longestRoundTrip
		}
		return w.trip()
	}
	var nearest []*witness
	for _, w := range r.witnesses {
		if among == nil && !w.expected(now) || among != nil && !among.Has(w.index) {
			continue
		}
		at, _ := slices.BinarySearchFunc(nearest, cost(w), func(v *witness, c time.Duration) int { return cmp.Compare(cost(v), c) })
		if at < k {
			nearest = slices.Insert(nearest, at, w)
			nearest = nearest[:min(k, len(nearest))]
		}
	}
	return peersOf(nearest)
}

// Nearby draws k witnesses from among, each the nearest of a few. What has struck
// all the nearest is unlikely to have struck these as well.
func (r *Root) Nearby(k int, among cosign.Set) []core.Peer {
	const few = 6
	candidates := slices.Collect(among.All())
	nearby := make([]*witness, k)
	for i := range k * few {
		w := r.witnesses[candidates[r.env.Rand.IntN(len(candidates))]]
		if best := &nearby[i/few]; *best == nil || w.trip() < (*best).trip() {
			*best = w
		}
	}
	return peersOf(nearby)
}

// AddressOf returns the address that a witness last announced, or "".
func (r *Root) AddressOf(p core.Peer) string {
	if w := r.byPeer[p]; w != nil {
		return w.contact.Address
	}
	return ""
}

// Reachable counts the witnesses that this replica has lately heard from, and
// that have not ignored it since.
func (r *Root) Reachable() int {
	now, n := r.env.Clock.Now(), 0
	for _, w := range r.witnesses {
		if w.reachable(now) && w.misses < missesUntilGone {
			n++
		}
	}
	return n
}

// Ready counts the witnesses of roster that are reachable, about at head, and in
// possession of the keys that it lists.
func (r *Root) Ready(roster *cosign.Roster, head uint64) int {
	now, n := r.env.Clock.Now(), 0
	for i, listing := range roster.Witnesses {
		w := r.byPeer[core.Witness(roster, i)]
		if w == nil || !w.reachable(now) {
			continue
		}
		// A hello is up to helloEvery old, and so is the head in it.
		ready := w.head > 0 && w.head+32*cosign.Window >= head
		switch {
		case w.index < 0: // it could not have connected without its key
		case listing.TransportKey.Equal(r.roster.Witnesses[w.index].TransportKey):
			ready = w.expected(now)
		default:
			ready = bytes.Equal(w.nextKey, listing.TransportKey) && (w.expected(now) || ready && !w.able)
		}
		if ready {
			n++
		}
	}
	return n
}

// Wake does what is due, and returns when there will be more.
func (r *Root) Wake() time.Time {
	next := r.wakeRounds()
	now := r.env.Clock.Now()
	if !now.Before(r.tendAt) {
		r.tendAt = now.Add(tendEvery)
		if r.leading {
			r.tend(now)
		} else if !now.Before(r.rallyAt) && len(r.replicas) > 0 && r.Reachable() < r.roster.Threshold {
			r.rallyAt = now.Add(rallyEvery)
			r.env.Net.Send(&wire.Rally{Replica: string(r.env.Self)}, r.replicas...)
		}
	}
	return core.Earliest(next, r.wakePreview(now), r.tendAt)
}
