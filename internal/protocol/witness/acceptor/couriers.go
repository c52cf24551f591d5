package acceptor

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const maxCourierTasks = 2 * cosign.Window

// A courierTask is a leader's request to pass a draft or a claim on to witnesses that it cannot reach.
type courierTask struct {
	question wire.Message
	subject  any // the draft's tag, or the claim's nonce
	leader   core.Peer
	unsent   []core.Peer // those whose addresses are being looked up
	awaited  []core.Peer // those whose answers have yet to be passed back; one each
	until    time.Time
}

func (a *Acceptor) receivePassClaim(from core.Peer, m *wire.PassClaim) {
	if from.IsReplica() {
		a.beginCourierTask(from, &wire.PassClaim{Claim: m.Claim}, m.Nonce, m.To)
		return
	}
	self, listed := a.roster.Index(string(a.env.Self))
	bill, covered := a.config.Answers.Open(from, a.env.Clock.Now())
	if !listed || !covered {
		return
	}
	answer := &wire.Pledged{Witness: self}
	if !a.promise.Admits(m.Ballot) && !a.promise.warrant.Ballot.IsOld() {
		answer.Nonce, answer.Outbid = m.Nonce, a.promise.warrant
	} else if p := a.promiseTo(from, &m.Claim); p != nil {
		answer.Promise = *p
	} else {
		return
	}
	copy(answer.Signature[:], a.config.Directory.Sign(answer.Signed(a.roster, &m.Claim)))
	bill.Pay(wire.CostOf(answer))
	a.env.Net.Send(answer, from)
}

func (a *Acceptor) beginCourierTask(leader core.Peer, question wire.Message, subject any, to []int) {
	now := a.env.Clock.Now()
	e := &courierTask{question: question, subject: subject, leader: leader, until: now.Add(cosign.Freshness)}
	for _, i := range to {
		if i >= 0 && i < len(a.roster.Witnesses) {
			e.awaited = append(e.awaited, core.Witness(a.roster, i))
		}
	}
	e.unsent = slices.Clone(e.awaited)
	a.courierTasks = append(slices.Delete(a.courierTasks, 0, max(0, len(a.courierTasks)+1-maxCourierTasks)), e)
	a.tendCourierTasks(now)
	a.config.Directory.Locate(e.unsent...)
}

func (a *Acceptor) tendCourierTasks(now time.Time) {
	a.courierTasks = slices.DeleteFunc(a.courierTasks, func(e *courierTask) bool { return len(e.awaited) == 0 || now.After(e.until) })
	for _, e := range a.courierTasks {
		e.unsent = slices.DeleteFunc(e.unsent, func(p core.Peer) bool {
			known := a.config.Directory.Known(p)
			if known {
				a.env.Net.Send(e.question, p)
			}
			return known
		})
	}
}

// passBack takes an answer to the leader, who checks it.
func (a *Acceptor) passBack(from core.Peer, m wire.Message, maker int, subject any) {
	if i, listed := a.roster.Index(string(from)); !listed || i != maker {
		return
	}
	for _, e := range a.courierTasks {
		if i := slices.Index(e.awaited, from); i >= 0 && e.subject == subject {
			e.awaited = slices.Delete(e.awaited, i, i+1)
			a.env.Net.Send(m, e.leader)
			return
		}
	}
}
