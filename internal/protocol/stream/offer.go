package stream

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// batchRate is what a batch may always take of each witness's link, in bytes a second:
	// half of 100 Mbit/s. On a thinner link the window is the limit.
	batchRate = 6 << 20

	// A batch's window is minWindow blocks, and as many as arrived in the last horizon.
	// So it queues for less than horizon on any link, and it grows wherever the way to a
	// witness through a forwarder and back, about 350 ms, is shorter than that.
	// minWindow takes 0.4 s of a link of 5 Mbit/s.
	//
	// It would take 3 s to grow to 50 Mbit/s. So that of a large batch is doubled until the median witness first lags by horizon.
	minWindow = 3
	horizon   = 600 * time.Millisecond

	// Every offerStep the next few witnesses are offered the batch, and all within a second.
	offerStep = 25 * time.Millisecond
	// The window goes by the median of this many answers. With a quarter of the roster
	// lying, that is a liar's one time in 700, and only until the next few come.
	answersKept = 31

	// A batch of over leanAbove is dealt lean, until the median witness has had to ask for a fifth of its blocks, and
	// for minWindow more. A smaller one would have left before that was known.
	leanAbove = 4 << 20

	// slowestTrip is a round trip between two of the slowest able witnesses.
	slowestTrip = 1500 * time.Millisecond
)

// An offer is the sending of a batch, with what the witnesses say of it.
type offer struct {
	Transfer
	renewed time.Time // see [Sender.Offer]

	stepAt   time.Time   // when the next few witnesses are offered it
	turn     int         // the index of the first of them
	asked    cosign.Set  // were offered it and have not answered since
	askedAt  []time.Time // for each of those, when the first such offer left
	resumed  bool        // a witness has blocks that this leader has not sent
	kept     cosign.Set  // have said that it is applied and on their disks
	enoughAt time.Time   // when those became a threshold, or zero

	starting bool // its window is doubled

	answers median     // how many blocks the last to answer said they have
	aided   median     // for how many they had to ask
	arrived int        // the median of those
	history []progress // one for each step within the horizon, oldest first
}

type progress struct {
	at            time.Time
	sent, arrived int // blocks
}

// Offer sends a batch to the witnesses, for as long as it is called every second.
func (s *Sender) Offer(d cosign.Digest, data []byte) {
	o := s.offer(d)
	if o == nil {
		n := len(s.config.Roster.Witnesses)
		o = &offer{Transfer: Transfer{Digest: d, data: data, isBatch: true, parity: ample}, asked: cosign.NewSet(n), askedAt: make([]time.Time, n), kept: cosign.NewSet(n)}
		if d.Size > leanAbove {
			o.parity, o.starting = lean, true
		}
		s.offers = append(s.offers, o)
	}
	o.renewed = s.env.Clock.Now()
}

func (s *Sender) offer(d cosign.Digest) *offer {
	if i := slices.IndexFunc(s.offers, func(o *offer) bool { return o.Digest == d }); i >= 0 {
		return s.offers[i]
	}
	return nil
}

// Kept reports whether a statement may name the batch d. That cannot be taken back,
// and a quarter of the roster may claim the batch falsely, so a threshold of claims
// is not enough. Either so few live witnesses lack it that a threshold of any 3/4 has
// it, or the slowest able witness has had the time to get all of it from its neighbours.
func (s *Sender) Kept(d cosign.Digest) bool {
	o, r := s.offer(d), s.config.Roster
	if o == nil || o.enoughAt.IsZero() {
		return false
	}
	lacking := 0
	for i := range o.kept.Complement(len(r.Witnesses)).All() {
		if s.config.Alive(i) {
			lacking++
		}
	}
	if lacking <= max(divideUp(3*len(r.Witnesses), 4)-r.Threshold, 0) {
		return true
	}
	since := o.sentAt
	if !o.finished() {
		since = o.enoughAt
	}
	return s.env.Clock.Now().Sub(since) >= slowestTrip+timeToRepair(d)
}

// Progress returns how much of the batch d the median witness has, from 0 to 1, and
// how many witnesses have it on their disks.
func (s *Sender) Progress(d cosign.Digest) (arrived float64, kept int) {
	if o := s.offer(d); o != nil {
		return float64(o.arrived) / float64(blocksIn(d.Size)), o.kept.Count()
	}
	return 0, 0
}

// IsOnItsWay reports whether the witnesses answer the offer of d, and most say that they lack some of it.
func (s *Sender) IsOnItsWay(d cosign.Digest) bool {
	o := s.offer(d)
	return o != nil && len(o.answers) > 0 && o.arrived < blocksIn(d.Size) && o.enoughAt.IsZero()
}

// needless reports whether most witnesses have the batch although it has not all been
// sent: from an earlier leader, or from their operators. The others then fetch it from them.
func (o *offer) needless() bool {
	return !o.finished() && (o.arrived == blocksIn(o.Digest.Size) || !o.enoughAt.IsZero())
}

// hasRoom reports whether the next symbol of o is needed, and within the window.
func (o *offer) hasRoom() bool {
	if len(o.queue) > 0 {
		return true
	}
	if o.finished() || o.needless() {
		return false
	}
	arrived := min(o.arrived, o.coded)
	window := minWindow + max(arrived-o.history[0].arrived, 0)
	if o.starting {
		window *= 2
	}
	return o.coded-arrived < window
}

// sendOffers tells the witnesses that lack a batch how much of it has been sent. That is
// how those whose whole group is lying hear of it, and their answers move the window.
func (s *Sender) sendOffers(now time.Time) time.Time {
	s.offers = slices.DeleteFunc(s.offers, func(o *offer) bool { return now.Sub(o.renewed) > time.Second })
	next, n := core.Never, len(s.config.Roster.Witnesses)
	for _, o := range s.offers {
		if !now.Before(o.stepAt) {
			s.tendPace(o, now)
			lag := o.lagOf(o.arrived, now)
			o.starting = o.starting && lag < horizon
			if lag >= 2*slowestTrip {
				s.dealers.distrust(now)
			}
			o.history = slices.DeleteFunc(o.history, func(p progress) bool { return now.Sub(p.at) > horizon })
			o.history = append(o.history, progress{now, o.sent(), min(o.arrived, o.coded)})
			count := divideUp(n, int(time.Second/offerStep))
			o.stepAt = now.Add(offerStep)
			if !o.finished() {
				count = max(count, min(n, answersKept/4)) // so that the median is no older than 100 ms
			}
			var peers []core.Peer
			for range count {
				o.turn = (o.turn + 1) % n
				if o.kept.Has(o.turn) {
					o.hear(blocksIn(o.Digest.Size)) // or liars would soon be all who answer
				} else {
					o.ask(o.turn, now)
					peers = append(peers, core.Witness(s.config.Roster, o.turn))
				}
			}
			m := &wire.Offer{Batch: o.Digest, Sent: o.history[0].sent}
			if o.needless() {
				m.Sent = blocksIn(o.Digest.Size)
			}
			s.config.Pacer.Send(m, peers...)
		}
		next = core.Earliest(next, o.stepAt)
	}
	return next
}

func (s *Sender) onHave(from core.Peer, m *wire.Have) {
	o := s.offer(m.Batch)
	i, listed := s.config.Roster.Index(string(from))
	if o == nil || !listed {
		return
	}
	if m.Kept {
		o.kept.Add(i)
		if o.enoughAt.IsZero() && o.kept.Count() >= s.config.Roster.Threshold {
			o.enoughAt = s.env.Clock.Now()
		}
	}
	if o.asked.Has(i) { // each offer buys one say in the window
		o.asked.Remove(i)
		blocks := max(min(m.Blocks, blocksIn(o.Digest.Size)), 0)
		o.resumed = o.resumed || blocks > o.coded && blocks < blocksIn(o.Digest.Size)
		s.batchPace.heard = true
		now := s.env.Clock.Now()
		s.batchPace.noteLag(max(o.lagOf(blocks, now), now.Sub(o.askedAt[i])), now)
		o.hear(blocks)
		if o.aided.add(blocks-max(min(m.Unaided, blocks), 0)) > minWindow+o.arrived/5 && len(o.aided) == answersKept {
			o.parity = ample
		}
	}
}

func (o *offer) ask(witness int, now time.Time) {
	if !o.asked.Has(witness) {
		o.asked.Add(witness)
		o.askedAt[witness] = now
	}
}

func (o *offer) hear(blocks int) {
	o.arrived = o.answers.add(blocks)
	if len(o.answers) == answersKept {
		o.known = o.arrived
	}
}

// A median holds the last [answersKept] answers, oldest first.
type median []int

func (m *median) add(answer int) int {
	*m = append((*m)[max(len(*m)+1-answersKept, 0):], answer)
	return slices.Sorted(slices.Values(*m))[(len(*m)-1)/2]
}
