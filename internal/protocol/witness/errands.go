package witness

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const maxErrands = 2 * cosign.Window

// An errand is a leader's request to pass a draft or a claim on to witnesses that it cannot reach.
type errand struct {
	question wire.Message
	subject  any // the draft's tag, or the claim's nonce
	leader   core.Peer
	unsent   []core.Peer // those whose addresses are being looked up
	awaited  []core.Peer // those whose answers have yet to be passed back; one each
	until    time.Time
}

func (w *Witness) receivePassOn(from core.Peer, m *wire.PassOn) {
	w.beginErrand(from, &m.Lodge, m.Tag(), m.To)
}

func (w *Witness) receivePassClaim(from core.Peer, m *wire.PassClaim) {
	if from.IsReplica() {
		w.beginErrand(from, &wire.PassClaim{Claim: m.Claim}, m.Nonce, m.To)
		return
	}
	self, listed := w.roster.Index(string(w.env.Self))
	bill, covered := w.answers.Open(from, w.env.Clock.Now())
	if !listed || !covered {
		return
	}
	answer := &wire.Pledged{Witness: self}
	if !w.promise.Admits(m.Ballot) && !w.promise.warrant.Ballot.IsOld() {
		answer.Nonce, answer.Outbid = m.Nonce, w.promise.warrant
	} else if p := w.promiseTo(from, &m.Claim); p != nil {
		answer.Promise = *p
	} else {
		return
	}
	copy(answer.Signature[:], w.directory.Sign(answer.Signed(w.roster, &m.Claim)))
	bill.Pay(wire.CostOf(answer))
	w.env.Net.Send(answer, from)
}

func (w *Witness) beginErrand(leader core.Peer, question wire.Message, subject any, to []int) {
	now := w.env.Clock.Now()
	e := &errand{question: question, subject: subject, leader: leader, until: now.Add(cosign.Freshness)}
	for _, i := range to {
		if i >= 0 && i < len(w.roster.Witnesses) {
			e.awaited = append(e.awaited, core.Witness(w.roster, i))
		}
	}
	e.unsent = slices.Clone(e.awaited)
	w.errands = append(slices.Delete(w.errands, 0, max(0, len(w.errands)+1-maxErrands)), e)
	w.tendErrands(now)
	w.directory.Locate(e.unsent...)
}

func (w *Witness) tendErrands(now time.Time) {
	w.errands = slices.DeleteFunc(w.errands, func(e *errand) bool { return len(e.awaited) == 0 || now.After(e.until) })
	for _, e := range w.errands {
		e.unsent = slices.DeleteFunc(e.unsent, func(p core.Peer) bool {
			known := w.directory.Known(p)
			if known {
				w.env.Net.Send(e.question, p)
			}
			return known
		})
	}
}

// passBack takes an answer to the leader, who checks it.
func (w *Witness) passBack(from core.Peer, m wire.Message, maker int, subject any) {
	if i, listed := w.roster.Index(string(from)); !listed || i != maker {
		return
	}
	for _, e := range w.errands {
		if i := slices.Index(e.awaited, from); i >= 0 && e.subject == subject {
			e.awaited = slices.Delete(e.awaited, i, i+1)
			w.env.Net.Send(m, e.leader)
			return
		}
	}
}
