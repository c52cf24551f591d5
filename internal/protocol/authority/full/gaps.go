package full

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// A replica with gaps asks one other each second, and gets as many as can be in transit.
	askEvery  = time.Second
	perAnswer = wire.MaxInTransit
	// A leader stands in only for the last minute's statements. An older gap is most likely a certificate
	// that was served, and that a replica which is away still has.
	standsInFor = time.Minute
	// It waits until so long has brought no missing certificate.
	quietFor = 2 * askEvery
	// Then it asks all the others, and gives them so long to show a vote, which its own would split.
	votesComeIn = 500 * time.Millisecond
)

// A seeker is a replica's state for filling its gaps.
type seeker struct {
	head    uint64    // the ledger's, at the last Tend
	movedAt time.Time // when that last changed
	gained  time.Time // when it last filled a gap, or its ledger was behind
	askAt   time.Time // no gap is asked for before this
	asked   int       // counts the questions, so that the other replicas take turns

	inherited uint64 // the head when it last stood by; no leader closes a certificate up to there any more
	asking    uint64 // the gaps up to here were in the last question
	sought    uint64 // and up to here in the one before, so their rounds are over too

	polled   uint64    // the leader has asked all the others for the recent gaps up to here
	polledAt time.Time // when it last did
}

func (k *Collector) tendGaps(now time.Time, s ReplicaState) {
	if head := k.ledger.Head().Number; head != k.head {
		k.head, k.movedAt = head, now
		k.oldest.Store(head - min(head, uint64(Kept/k.interval)) + 1)
	}
	if !s.CaughtUp {
		k.gained = now
	}
	// It has all that there is once each of the others has been asked twice in vain.
	k.filling.Store(now.Sub(k.gained) < time.Duration(2*len(k.others))*askEvery)
	if !now.Before(k.askAt) {
		k.sought = k.asking
		k.asking = k.lastOverdue(now)
		k.askAt = now.Add(askEvery)
		if ask := k.gaps(now); ask != nil && len(k.others) > 0 {
			k.asked++
			k.env.Net.Send(ask, k.others[k.asked%len(k.others)])
		}
	}
	if !s.Leading {
		k.inherited = k.head
	}
	if !s.Leading || now.Sub(k.gained) < quietFor {
		k.polled = 0
	} else if now.Sub(k.polledAt) >= votesComeIn {
		k.standIn(now)
	}
}

// lastClosed returns the newest statement that has no round open, as far as a leader knows.
func (k *Collector) lastClosed() uint64 { return max(k.sought, k.inherited) }

// Missing lists the last hour's statements that have neither a candidate nor an open round, the newest first.
func (k *Collector) Missing() (numbers []uint64) {
	for n := k.lastClosed(); n >= k.oldest.Load(); n-- {
		if k.lacks(n) {
			numbers = append(numbers, n)
		}
	}
	return numbers
}

// standIn makes the first certificate the candidate for each recent statement that has none.
// Its leader died before it closed one, and no witness signs a statement again once it is published.
func (k *Collector) standIn(now time.Time) {
	recent := min(max(uint64(standsInFor/k.interval), 2*cosign.Window), wire.MaxAskFull, k.head)
	poll := &wire.AskFull{First: k.head - recent + 1, Wanted: cosign.NewSet(int(recent))}
	for n := k.lastClosed(); n >= poll.First && len(k.coming) < maxComing; n-- {
		if _, waits := k.waitingAt(n); waits || !k.lacks(n) {
			continue
		}
		if n > k.polled {
			poll.Wanted.Add(int(n - poll.First))
		} else if c, err := k.first(n); err == nil {
			k.coming = append(k.coming, &coming{held: heldOf(c)})
		}
	}
	if poll.Wanted.Count() > 0 {
		k.polled, k.polledAt = k.lastClosed(), now
		k.env.Net.Send(poll, k.others...)
	}
}

// lastOverdue returns the newest statement whose full certificate should be here: the one of
// 4 s before the head, or the head itself once the log has stood still that long.
func (k *Collector) lastOverdue(now time.Time) uint64 {
	if now.Sub(k.movedAt) >= overdue {
		return k.head
	}
	return k.head - min(k.head, uint64(overdue/k.interval))
}

// gaps returns a request for the overdue certificates of the last hour, or nil.
func (k *Collector) gaps(now time.Time) *wire.AskFull {
	end := k.lastOverdue(now) + 1
	first := end - min(end-1, uint64(Kept/k.interval), wire.MaxAskFull)
	wanted := cosign.Set(nil).Complement(int(end - first))
	for _, c := range k.since(first) {
		if c.number < end {
			wanted.Remove(int(c.number - first))
		}
	}
	for len(wanted) > 0 && wanted[0] == 0 {
		first, wanted = first+8, wanted[1:]
	}
	if len(wanted) == 0 {
		return nil
	}
	return &wire.AskFull{First: first, Wanted: wanted}
}

// answer sends the newest of those that it serves, and any vote of which the asker may not know.
func (k *Collector) answer(to core.Peer, ask *wire.AskFull) {
	wants := func(h *held) bool {
		i := h.number - ask.First
		return i < wire.MaxAskFull && ask.Wanted.Has(int(i))
	}
	var answers []*wire.Full
	for _, c := range k.comingIn(voted) {
		if wants(c.held) && !slices.Contains(c.voters, to) {
			answers = append(answers, &wire.Full{Certificate: c.bytes, Vote: true})
		}
	}
	for _, h := range slices.Backward(k.since(ask.First)) {
		if wants(h) && len(answers) < perAnswer {
			answers = append(answers, &wire.Full{Certificate: h.bytes})
		}
	}
	for _, m := range answers[:min(len(answers), perAnswer)] {
		k.env.Net.Send(m, to)
	}
}
