// Package pacer keeps a replica from queueing more on its link than the link can
// pass in a few tens of milliseconds.
//
// Asking every witness directly takes megabytes, and a batch takes hundreds. If they
// were sent at once, the leader's beats would wait behind them until another replica
// took over, and that one would begin by sending the same.
//
// Nobody configures the link's speed. The pacer assumes [leastRate], and learns of more
// from probes to the other replicas: a probe queues behind what was sent before it, so
// its echo proves that all of that has left. No witness has a say in this, unless all agree: see [Pacer.Assume].
//
// It also keeps a replica from asking faster than it reads (asks.go), or than the witnesses answer (lag.go).
package pacer

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A Priority is the longest queue behind which a kind of message is still sent. So
// what comes first always finds room, and a plan, which is not paced, waits about 50 ms.
type Priority time.Duration

// The priorities, first to last.
const (
	Draft  = Priority(60 * time.Millisecond) // drafts, which the asks of the round before must not hold up
	Ask    = Priority(50 * time.Millisecond) // proposals
	Change = Priority(35 * time.Millisecond) // small changes, certificates and addresses
	Batch  = Priority(20 * time.Millisecond) // and the stream's repairs
	Answer = Priority(10 * time.Millisecond) // chunks, and all else that a witness asks for to catch up
)

const (
	// leastRate, in bytes a second, is 100 Mbit/s less a tenth for what is not paced.
	leastRate = 11_250_000
	// probeEvery, in bytes, is half of what a [Batch] may queue at that rate, so that one
	// probe is on its way before the sender has to stop.
	probeEvery = leastRate * int64(Batch) / int64(time.Second) / 2
)

// A Pacer is a deterministic part of a replica. Its positions count bytes since it began.
type Pacer struct {
	env      core.Env
	replicas []core.Peer   // the others
	trip     time.Duration // the least round trip to any of them, or 0 before an echo

	sent   int64     // all that has been given to the link
	beside int64     // the network's count of what it sends beside the pacer, which sent includes
	gone   int64     // how much of sent had left by goneAt; never more than sent
	goneAt time.Time // when gone was last brought up to date
	probed position  // the last probe
	proved position  // the last probe that was echoed

	assumed      int64     // how many times [leastRate] the link is taken to pass
	assumedUntil time.Time // for so long

	probes []position // unanswered, oldest first: when each left, and its position
	echoes []position // recent, oldest first: when each came, and the position that it proved

	reading
	lags
}

// A position is how far the sending had got at one moment.
type position struct {
	at      time.Time // when a probe left, or its echo came
	bytes   int64     // all that had been sent before that probe
	written int64     // the network's count of what it had put on the link by then
}

// maxProbes bounds the probes that are remembered while no echo comes.
const maxProbes = 1024

// New returns a pacer whose link is idle.
func New(env core.Env) *Pacer {
	return &Pacer{env: env, beside: env.Net.Unpaced(), goneAt: env.Clock.Now()}
}

// SetReplicas names the other replicas.
func (p *Pacer) SetReplicas(others []core.Peer) { p.replicas, p.trip = others, 0 }

// ReadyAt returns when a message of that priority may be sent. That is the present if
// there is room, and an echo can bring it forward.
func (p *Pacer) ReadyAt(priority Priority) time.Time {
	now := p.drain()
	// What the link has just passed in a round trip and that queue, it can pass again.
	// The first echo in that time only starts the clock: what it proves may have taken longer.
	// An answer that its receiver holds back is charged, but shows nothing of the link's rate.
	var passed int64
	if i := slices.IndexFunc(p.echoes, func(e position) bool { return now.Sub(e.at) <= p.trip+time.Duration(priority) }); i >= 0 {
		passed = min(p.proved.bytes-p.echoes[i].bytes, p.proved.written-p.echoes[i].written)
	}
	excess := p.sent - p.gone - bytesIn(p.speedUp()*time.Duration(priority))
	if excess < 0 || p.sent-p.proved.bytes < passed {
		return now
	}
	return now.Add(time.Millisecond + time.Duration(excess)*time.Second/leastRate/p.speedUp())
}

// probe asks the other replicas whether all that has been sent has left.
func (p *Pacer) probe() {
	now := p.env.Clock.Now()
	p.probed = position{now, p.sent, p.env.Net.Written()}
	p.probes = append(p.probes[max(0, len(p.probes)-maxProbes):], p.probed)
	for _, replica := range p.replicas {
		p.env.Net.Probe(replica)
	}
}

// Ready reports whether a message of that priority may be sent now.
func (p *Pacer) Ready(priority Priority) bool { return p.ReadyAt(priority).Equal(p.goneAt) }

// Send sends m to each peer, whether or not there is room, and charges the link for all its packets.
func (p *Pacer) Send(m wire.Message, to ...core.Peer) {
	if len(to) == 0 {
		return
	}
	// Only a probe on an idle link shows the bare round trip. One in ten seconds will do.
	if now := p.drain(); p.gone == p.sent && now.Sub(p.probed.at) > 10*time.Second {
		p.probe()
	}
	p.noteAsk(m, to)
	p.env.Net.Send(m, to...)
	p.sent += int64(wire.CostOf(m)) * int64(len(to))
	if p.sent-p.probed.bytes >= probeEvery {
		p.probe()
	}
}

// SendBeside is [Pacer.Send] for what the replicas send each other all the time. It takes no probes.
func (p *Pacer) SendBeside(m wire.Message, to ...core.Peer) {
	p.drain()
	p.env.Net.Send(m, to...)
	p.sent += int64(wire.CostOf(m)) * int64(len(to))
}

// Echo takes the echo of a probe to another replica, whoever sent the probe. It proves only what was sent before
// that probe left, and counts from when it came, however long it has waited for a busy thread since.
func (p *Pacer) Echo(m *wire.Echo) {
	now := p.drain()
	if p.trip == 0 || m.RoundTrip < p.trip {
		p.trip = m.RoundTrip
	}
	before := p.proved.bytes
	for len(p.probes) > 0 && !p.probes[0].at.After(m.Left) {
		p.proved, p.probes = p.probes[0], p.probes[1:]
	}
	p.gone = max(p.gone, p.proved.bytes)
	p.echoes = slices.DeleteFunc(p.echoes, func(e position) bool { return now.Sub(e.at) > p.trip+time.Duration(Ask) })
	if p.proved.bytes > before {
		p.echoes = append(p.echoes, position{m.Left.Add(m.RoundTrip), p.proved.bytes, p.proved.written})
	}
}

// drain adds what has been sent beside the pacer, takes off what even the slowest link has passed
// since the last call, and returns the time.
func (p *Pacer) drain() time.Time {
	now, beside := p.env.Clock.Now(), p.env.Net.Unpaced()
	p.sent, p.beside = p.sent+beside-p.beside, beside
	p.gone, p.goneAt = min(p.sent, p.gone+bytesIn(p.speedUp()*now.Sub(p.goneAt))), now
	return now
}

// Assume takes the link to pass so many bytes a second, or a little more, for a while. It is for a caller to whom the witnesses have all just shown that.
func (p *Pacer) Assume(rate int64, lasting time.Duration) {
	p.assumed, p.assumedUntil = rate/leastRate+1, p.drain().Add(lasting)
}

func (p *Pacer) speedUp() time.Duration {
	if p.env.Clock.Now().Before(p.assumedUntil) {
		return time.Duration(p.assumed)
	}
	return 1
}

func bytesIn(d time.Duration) int64 { return int64(d.Seconds() * leastRate) }
