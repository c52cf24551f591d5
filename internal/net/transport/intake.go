package transport

import (
	"time"

	"golang.org/x/time/rate"

	"halden.example/halden/internal/protocol/wire"
)

const (
	// The messages and pings a second that are taken from one peer. Each 8 KiB of a
	// message counts as one more, and as many receipts are taken besides. The machine's budget then holds each kind to its own rate.
	witnessAllowance, replicaAllowance = 1000, 50_000

	// The bytes that one peer's messages may take while they are unfinished or wait for
	// the machine. A witness has bareRoom of its own, and a whole message more for invitedFor
	// after this node has asked it for one. It may borrow up to ampleRoom, while all witnesses
	// together have borrowed under allRoom. A replica always has replicaRoom.
	// So liars can crowd out neither the authority nor an answer.
	ampleRoom, bareRoom, allRoom = 4 * wire.MaxSize, 32 << 10, 4 << 20
	replicaRoom                  = 8 << 20
	invitedFor                   = 10 * time.Second // by when a message has gone stale at its sender
	// When there is no more to borrow, a message that has been unfinished for loanLasts gives its room back.
	loanLasts = 2 * time.Second

	messageCost = 512 // bytes that a message takes besides its own, roughly
)

// An intake is the part of a [peer] that bounds what its messages can cost.
type intake struct {
	allowance    *rate.Limiter
	receipts     *rate.Limiter
	earned       int       // bytes of free replies (upkeep.go)
	invitedUntil time.Time // see invitedFor
	held         int       // bytes, of assemblies and backlog
	borrowed     int       // those of them beyond a witness's bareRoom
	backlog      []waiting // for room in the inbox, oldest first
	shutOutUntil time.Time
}

type waiting struct {
	message wire.Message
	bytes   int
}

func newIntake(isReplica bool) intake {
	perSecond := witnessAllowance
	if isReplica {
		perSecond = replicaAllowance
	}
	return intake{allowance: rate.NewLimiter(rate.Limit(perSecond), perSecond), receipts: rate.NewLimiter(rate.Limit(perSecond), perSecond)}
}

// allows charges the peer for a message of that length, and reports whether it could pay.
func (p *peer) allows(length int, now time.Time) bool {
	return p.allowance.AllowN(now, 1+length>>13) || 0 < length && length <= wire.OnePacket && p.t.takeExpected()
}

// expectSymbols follows a symbol that a replica has dealt to this node. In a small roster, the others pass theirs on faster than their allowances.
func (t *Transport) expectSymbols() {
	if t.expected.Load() < wire.MaxExpected {
		t.expected.Add(t.others.Load())
	}
}

func (t *Transport) takeExpected() bool { return t.expected.Load() > 0 && t.expected.Add(-1) >= 0 }

// fits reports whether the peer may hold so many bytes.
func (p *peer) fits(bytes int, now time.Time) bool {
	switch {
	case p.name.IsReplica():
		return bytes <= replicaRoom
	case bytes <= bareRoom || bytes <= bareRoom+wire.MaxSize && now.Before(p.invitedUntil):
		return true
	case p.t.borrowed.Load() <= allRoom:
		return bytes <= ampleRoom
	}
	if p.t.recalls.AllowN(now, 1) {
		go p.t.recallLoans(now)
	}
	return false
}

// recallLoans takes the peers' locks itself.
func (t *Transport) recallLoans(now time.Time) {
	t.withEach(func(p *peer) {
		if p.borrowed > 0 && !now.Before(p.invitedUntil) {
			p.expireAssemblies(now.Add(-loanLasts))
		}
	})
}

// hold counts bytes that are taken, or if negative, freed.
func (p *peer) hold(bytes int) {
	p.held += bytes
	p.t.held.Add(int64(bytes))
	if borrowed := max(0, p.held-bareRoom); borrowed != p.borrowed && !p.name.IsReplica() {
		p.t.borrowed.Add(int64(borrowed - p.borrowed))
		p.borrowed = borrowed
	}
}

func (p *peer) inbox() chan<- Delivery {
	if p.name.IsReplica() {
		return p.t.urgent
	}
	return p.t.inbox
}

// hand passes m, which was encoded in that many bytes, to the machine without waiting.
// When the inbox is full, each peer's messages wait apart, so that a flood loses only its own.
func (p *peer) hand(m wire.Message, length int) {
	if symbol, is := m.(*wire.Symbol); is && symbol.Pass && p.name.IsReplica() {
		p.t.expectSymbols()
	}
	if len(p.backlog) == 0 {
		select {
		case p.inbox() <- Delivery{p.name, m}:
			return
		default:
			go p.handBacklog(m)
		}
	}
	p.backlog = append(p.backlog, waiting{m, length + messageCost})
	p.hold(length + messageCost)
}

// handBacklog, whose first message is m, takes the lock itself.
func (p *peer) handBacklog(m wire.Message) {
	for m != nil {
		select {
		case p.inbox() <- Delivery{p.name, m}:
		case <-p.t.closed:
			return
		}
		p.mu.Lock()
		p.hold(-p.backlog[0].bytes)
		p.backlog[0] = waiting{}
		if m, p.backlog = nil, p.backlog[1:]; len(p.backlog) > 0 {
			m = p.backlog[0].message
		} else {
			p.backlog = nil
		}
		p.mu.Unlock()
	}
}

// shutOut stops listening, for a while, to a peer that has broken the protocol.
func (p *peer) shutOut(err error, now time.Time) {
	p.t.warn("shutting out a peer for a malformed message", "peer", p.name, "error", err)
	p.t.malformed.Add(1)
	p.forgetAssemblies()
	if p.shutOutUntil = now.Add(wire.ShutOut); p.name.IsReplica() {
		p.shutOutUntil = now.Add(time.Second) // there is no doing without them
	}
}
