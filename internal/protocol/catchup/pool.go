package catchup

import (
	"cmp"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
)

const (
	maxSources   = 64
	recruitEvery = 200 * time.Millisecond

	// Anyone can claim a head. So at most maxClaimants sources are there on their own word,
	// and a new one can take only the place of such another, once in replaceEvery.
	maxClaimants = 16
	replaceEvery = time.Second

	// What a source is expected to take until it has answered once.
	replicaTrip    = 20 * time.Millisecond // between two replicas
	nearTrip       = 60 * time.Millisecond
	heardTrip      = 150 * time.Millisecond
	unmeasuredTrip = 300 * time.Millisecond // until it has been measured

	shortestRest = 100 * time.Millisecond
	liarRestsFor = time.Minute
	// Strikes are forgiven at this pace, so that a peer that was down gets another turn.
	forgiveEvery = 10 * time.Second
	maxStrikes   = 5
)

// A source is a peer that can be asked.
type source struct {
	peer         core.Peer
	unknown      bool          // its address is being looked up
	claimant     bool          // it has only offered itself: this node has neither chosen it, nor had an answer of use
	trip         time.Duration // from question to answer, smoothed
	head         uint64        // what it last claimed
	owed         int           // questions that it has not answered
	strikes      int           // for answers that were late or of no use
	lastStrikeAt time.Time     // when it last got one
	restUntil    time.Time     // it is not asked before this
	seen         time.Time     // when it was last named or asked; the oldest is dropped first
}

func (s *source) strike(now time.Time) {
	s.strikes, s.lastStrikeAt = min(s.strikesAt(now)+1, maxStrikes), now
}

// strikesAt returns the strikes that are left, after one has been forgiven every 10 s.
func (s *source) strikesAt(now time.Time) int {
	return max(0, s.strikes-int(min(now.Sub(s.lastStrikeAt)/forgiveEvery, maxStrikes)))
}

// cost ranks sources for a question about a number: the round trip, times one more than the
// questions open, times four for each strike, and halved if the source claims to have it.
func (s *source) cost(now time.Time, number uint64) time.Duration {
	cost := s.trip * time.Duration(1+s.owed) << (2 * s.strikesAt(now))
	if s.head >= number {
		cost /= 2
	}
	return cost
}

// timeout is how long to wait for s before asking another too.
func (s *source) timeout() time.Duration { return min(2*s.trip+100*time.Millisecond, 2*time.Second) }

// A peerPool is the peers that a node has in mind for catching up.
type peerPool struct {
	env       core.Env
	config    *Config
	sources   []*source // at most maxSources
	recruited time.Time // when Near was last called
	drafted   time.Time // when random witnesses were last looked up
	replaced  time.Time // when a claimant last took the place of another
}

// add returns the source p, new if need be, or nil if p cannot be one.
func (p *peerPool) add(peer core.Peer, trip time.Duration) *source {
	if peer == "" || peer == p.env.Self {
		return nil
	}
	now := p.env.Clock.Now()
	if i := slices.IndexFunc(p.sources, func(s *source) bool { return s.peer == peer }); i >= 0 {
		return p.sources[i]
	}
	if len(p.sources) >= maxSources {
		oldest := slices.MinFunc(p.sources, func(a, b *source) int { return a.seen.Compare(b.seen) })
		p.sources = slices.DeleteFunc(p.sources, func(s *source) bool { return s == oldest })
	}
	if peer.IsReplica() && p.env.Self.IsReplica() {
		trip = replicaTrip
	}
	s := &source{peer: peer, trip: trip, seen: now}
	p.sources = append(p.sources, s)
	return s
}

// heard notes that a peer, which is therefore connected, claims a head.
func (p *peerPool) heard(peer core.Peer, head uint64) {
	isNew := !peer.IsReplica() && !slices.ContainsFunc(p.sources, func(s *source) bool { return s.peer == peer })
	if isNew && (peer == "" || peer == p.env.Self || !p.roomForClaimant()) {
		return
	}
	if s := p.add(peer, heardTrip); s != nil {
		s.head = head
		s.unknown = false
		s.claimant = s.claimant || isNew
	}
}

// roomForClaimant reports whether there is room for one more, and may make it.
func (p *peerPool) roomForClaimant() bool {
	now := p.env.Clock.Now()
	var oldest *source
	claimants := 0
	for _, s := range p.sources {
		if !s.claimant {
			continue
		}
		claimants++
		if oldest == nil || s.seen.Before(oldest.seen) {
			oldest = s
		}
	}
	if claimants < maxClaimants && len(p.sources) < maxSources {
		return true
	}
	if oldest == nil || now.Sub(p.replaced) < replaceEvery {
		return false
	}
	p.sources, p.replaced = slices.DeleteFunc(p.sources, func(s *source) bool { return s == oldest }), now
	return true
}

// scarce reports whether s is to be spared while others can help.
func (p *peerPool) scarce(s *source) bool { return s.peer.IsReplica() && !p.env.Self.IsReplica() }

// ready returns the sources that can be asked about a number now, best first.
// If fewer than want of them look sound, it finds more for next time.
func (p *peerPool) ready(now time.Time, number uint64, want int, replicas bool) []*source {
	if now.Sub(p.recruited) >= recruitEvery {
		p.recruited = now
		for _, peer := range p.config.Near() {
			if s := p.add(peer, nearTrip); s != nil {
				s.seen = now
				s.unknown = false
				s.claimant = false
			}
		}
		for _, peer := range p.config.Replicas {
			if s := p.add(peer, heardTrip); s != nil {
				s.seen = now
			}
		}
	}
	var ready []*source
	for _, s := range p.sources {
		s.unknown = s.unknown && !p.config.Known(s.peer)
		if !s.unknown && !now.Before(s.restUntil) && (replicas || !p.scarce(s)) {
			ready = append(ready, s)
		}
		// A dead witness may have no address, so a lookup counts only for a while.
		if !p.scarce(s) && s.strikesAt(now) == 0 && (!s.unknown || now.Sub(s.seen) < time.Second) {
			want--
		}
	}
	slices.SortStableFunc(ready, func(a, b *source) int { return cmp.Compare(a.cost(now, number), b.cost(now, number)) })
	if want > 0 && p.config.Locate != nil && now.Sub(p.drafted) >= recruitEvery {
		p.drafted = now
		p.draft(max(want, 3))
	}
	return ready
}

// draft adds up to n witnesses at random.
func (p *peerPool) draft(n int) {
	roster := p.config.Ledger.Head().Roster
	var drafted []core.Peer
	for range n {
		peer := core.Witness(roster, p.env.Rand.IntN(len(roster.Witnesses)))
		if slices.ContainsFunc(p.sources, func(s *source) bool { return s.peer == peer }) {
			continue
		}
		if s := p.add(peer, unmeasuredTrip); s != nil && !p.config.Known(peer) {
			s.unknown, drafted = true, append(drafted, peer)
		}
	}
	if len(drafted) > 0 {
		p.config.Locate(drafted...)
	}
}
