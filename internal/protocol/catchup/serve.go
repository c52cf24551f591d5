package catchup

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/fetch"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/snapshot"
)

const (
	// Bytes a second that a node spends on answers: a third of the link that each role
	// is expected to have. It can save up for only a moment, or a burst of answers would
	// hold up a round.
	witnessRate, replicaRate = 4 << 20, 40 << 20
	answerBurst              = 60 * time.Millisecond
	leastCharge              = 4 << 10 // any answer takes reads and a message

	// answerSize is where a run is cut short. The rest can come from another peer.
	answerSize = 24 << 10
	// Old runs are asked for one at a time, so each holds as much as a fragment of a snapshot.
	oldAnswerSize = snapshot.PieceSize
	// Shards wait for no congestion window, so a run in shards is cut only at shardedSize, and holds payloads up to that size.
	shardedSize = 176 << 10
	// A replica for which many wait cuts it at crowdedSize. Those who have missed larger statements are about to jump.
	crowdedSize = 48 << 10
)

// A server answers questions from the ledger, within a budget.
type server struct {
	env    core.Env
	ledger *ledger.Ledger // the only source of answers, but for unserved
	pacer  *pacer.Pacer   // or nil
	status *Status        // the Catchup's
	budget *budget.Share  // bytes of answers
	pins   []pin          // by number: see pins.go

	waiting  map[core.Peer][]waiting // oldest first; never empty
	turns    []core.Peer             // those in waiting, whoever is next first
	turnAt   time.Time               // they get no turn before this
	linkFull bool                    // the pacer has had no room since the last turns began, so nobody may pass those who wait

	unserved func(uint64) (cosign.Frontier, *ledger.Tip, []byte) // see [Config]
}

func newServer(env core.Env, l *ledger.Ledger, p *pacer.Pacer, status *Status) server {
	bytes := float64(witnessRate)
	if env.Self.IsReplica() {
		bytes = replicaRate
	}
	return server{env: env, ledger: l, pacer: p, status: status, budget: budget.Capped(bytes, answerBurst), waiting: map[core.Peer][]waiting{}}
}

// tryAnswer answers a question if the link has room and the peer can pay, and reports whether it has.
func (v *server) tryAnswer(now time.Time, from core.Peer, question message) bool {
	if v.paces(from) && (v.linkFull || !v.pacer.Ready(pacer.Answer)) {
		v.linkFull = true
		return false
	}
	bill, ok := v.budget.Open(from, now)
	if !ok {
		return false
	}
	answer, size := v.answer(now, question)
	var shards []*wire.Shard
	if answer == nil {
		answer = v.headed(new(wire.Unavailable), question)
	} else {
		v.headed(answer, question)
		if sharded(question) {
			shards = shardsOf(v.env.Work, answer)
		}
	}
	for _, shard := range shards {
		v.send(shard, from)
	}
	if shards == nil {
		v.send(answer, from)
	}
	each := wire.ShardSize
	if v.env.Self.IsReplica() {
		each = leastCharge // or at its rate, so many messages would take most of its thread
	}
	bill.Pay(max(size, len(shards)*each, leastCharge))
	v.status.Served++

	// A witness replays from a replica only if its peers are as far behind, and then none of them can
	// prove to it how long the log is. Without that it would fetch one run at a time.
	if m, ok := answer.(*wire.Entries); ok && v.env.Self.IsReplica() && !from.IsReplica() {
		if q := question.(*wire.AskEntries); q.First == q.Head+1 && q.Head+uint64(len(m.List)) < m.Head {
			v.send(&wire.Published{Certificate: v.ledger.Certificate()}, from)
		}
	}
	return true
}

// headed makes answer the answer to a question, and returns it.
func (v *server) headed(answer, question message) message {
	*answer.Header() = wire.Call{ID: question.Header().ID, Head: v.ledger.Head().Number}
	return answer
}

func (v *server) paces(to core.Peer) bool { return v.pacer != nil && !to.IsReplica() }

func (v *server) send(m wire.Message, to core.Peer) {
	if v.paces(to) {
		v.pacer.Send(m, to)
	} else {
		v.env.Net.Send(m, to)
	}
}

// answer returns nil if the ledger cannot help, and the bytes that it read.
func (v *server) answer(now time.Time, question message) (message, int) {
	switch m := question.(type) {
	case *wire.AskEntries:
		return v.entries(m)
	case *wire.AskCertificates:
		return v.certificates(m)
	case *wire.AskAnchor:
		return v.anchor(now, m), answerSize // for the many small reads
	case *wire.AskPart:
		return v.part(now, m)
	}
	return nil, 0
}

func (v *server) entries(m *wire.AskEntries) (message, int) {
	head := v.ledger.Head().Number
	if m.First > head && m.Old && m.Count == 1 && v.unserved != nil {
		return v.unservedEntry(m.First)
	}
	if m.First == 0 || m.First > head || m.Count == 0 {
		return nil, 0
	}
	last := min(m.First+uint64(min(m.Count, wire.MaxEntries))-1, head)
	if m.Old && last-m.First+1 != uint64(m.Count) {
		return nil, 0
	}
	answer := new(wire.Entries)
	size := 0
	inline := largePayload
	if m.Sharded && v.env.Self.IsReplica() && len(v.turns) > maxWaiting {
		inline = crowdedSize
	} else if m.Sharded {
		inline = shardedSize
	}
	enough := answerSize
	if m.Old {
		enough = oldAnswerSize
	}
	for i, full := uint64(0), false; i <= last-m.First && !full; i++ {
		n := m.First + i
		if m.Old {
			n = last - i
		}
		entry, s := v.entry(n, inline)
		if s == nil || m.Sharded && i > 0 && size+len(entry.Payload) > inline {
			break
		}
		answer.List, size = append(answer.List, entry), size+len(entry.Statement)+len(entry.Payload)
		full = size >= enough && !m.Sharded || s.PayloadSize() > inline || s.Handover != nil && !m.Old
	}

	first := m.First
	if m.Old {
		slices.Reverse(answer.List)
		first = last + 1 - uint64(len(answer.List))
		answer.Certificate, _ = v.ledger.CertificateAt(last)
	}
	// Thinning leaves a few statements just below a share, without the hashes that lead to them.
	for m.Old && len(answer.List) > 1 && v.isPrunedBefore(first) {
		answer.List, first = answer.List[1:], first+1
	}
	for !m.Old && len(answer.List) > 0 && answer.Certificate == nil {
		var err error
		answer.Certificate, err = v.ledger.CertificateAt(first + uint64(len(answer.List)) - 1)
		if err != nil {
			answer.List = answer.List[:len(answer.List)-1]
		}
	}
	if len(answer.List) == 0 {
		return nil, size
	}
	before, err := v.ledger.FrontierAt(first - 1)
	if err != nil {
		return nil, size
	}
	answer.Before = before.Bytes()
	return answer, size
}

func (v *server) isPrunedBefore(n uint64) bool {
	if n >= v.ledger.Floor() {
		return false
	}
	_, err := v.ledger.FrontierAt(n - 1)
	return err != nil
}

// unservedEntry answers a peer that is filling a hole above this node's head.
func (v *server) unservedEntry(n uint64) (message, int) {
	before, tip, certificate := v.unserved(n)
	if tip == nil {
		return nil, 0
	}
	e := wire.Entry{Statement: tip.Bytes}
	if tip.Statement.PayloadSize() <= largePayload {
		e.Payload = slices.Concat(tip.Batch, tip.Changes)
	}
	return &wire.Entries{Before: before.Bytes(), List: []wire.Entry{e}, Certificate: certificate}, len(e.Statement) + len(e.Payload)
}

// entry leaves out a payload of over inline bytes. It returns no statement if the ledger lacks something.
func (v *server) entry(n uint64, inline int) (e wire.Entry, s *cosign.Statement) {
	var err error
	e.Statement, err = v.ledger.Statement(n)
	if err == nil {
		s, err = cosign.ParseStatement(e.Statement)
	}
	if err == nil && s.PayloadSize() > 0 && s.PayloadSize() <= inline {
		e.Payload, err = v.ledger.Payload(n)
	}
	if err != nil {
		return e, nil
	}
	return e, s
}

func (v *server) certificates(m *wire.AskCertificates) (message, int) {
	answer, size := new(wire.Certificates), 0
	for i := range uint64(min(m.Count, wire.MaxCertificates)) {
		if certificate, err := v.ledger.CertificateAt(m.First + i); err == nil {
			answer.List, size = append(answer.List, certificate), size+len(certificate)
		}
	}
	return answer, size
}

func (v *server) anchor(now time.Time, m *wire.AskAnchor) message {
	head := v.ledger.Head()
	n := head.Number
	if m.Generation < head.Roster.Generation {
		n, _ = v.ledger.Handover(m.Generation + 1)
	}
	if n <= m.From || m.Generation > head.Roster.Generation {
		return nil
	}
	answer := new(wire.Anchor)
	before, err := v.ledger.FrontierAt(n - 1)
	if err == nil {
		answer.Statement, err = v.ledger.Statement(n)
	}
	if err == nil {
		answer.Certificate, err = v.ledger.CertificateAt(n)
	}
	if err == nil {
		answer.Proof, err = v.ledger.ProveTree(n, m.From)
	}
	if err != nil {
		return nil
	}
	answer.Before = before.Bytes()
	if n == head.Number {
		answer.Parts = v.pin(now, n).Parts()
	}
	return answer
}

func (v *server) part(now time.Time, m *wire.AskPart) (message, int) {
	snap := v.pin(now, m.Number)
	prefix, ok := snapshot.PrefixOf(m.Index, m.Parts)
	if snap == nil || !ok {
		return nil, 0
	}
	size := wire.MaxPart // so that only a whole part is sent
	if m.Piece {
		prefix, size = snapshot.Prefix{Path: m.Path, Bits: m.Bits}, snapshot.PieceSize
	}
	data := snap.Piece(prefix, size)
	if len(data) > wire.MaxPart {
		return new(wire.Part), len(data)
	}
	answer := new(wire.Part)
	answer.Data, answer.Packed = fetch.Pack(v.env.Work, data, m.Accept)
	return answer, len(data)
}

func (v *server) wake(now time.Time) time.Time {
	v.unpin(now)
	next := v.takeTurns(now)
	for _, p := range v.pins {
		next = core.Earliest(next, p.until)
	}
	return next
}
