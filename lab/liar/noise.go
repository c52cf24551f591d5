package liar

import (
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A garbler damages every message. Most then fail to decode; the rest are well
// formed and say something absurd, which is the harder test.
type garbler struct{ honest }

func (g garbler) send(m wire.Message, to []core.Peer) {
	data, random := wire.Encode(m), g.env.Rand
	switch random.IntN(5) {
	case 0:
		data = data[:1+random.IntN(len(data))]
	case 1:
		data = append(data, byte(random.Uint32()))
	case 2:
		data[0] = byte(random.Uint32())
	case 3:
		data[random.IntN(len(data))] ^= 1 << random.IntN(8)
	default:
		for i := 1 + random.IntN(len(data)); i < len(data); i++ {
			data[i] = byte(random.Uint32())
		}
	}
	g.raw.SendRaw(wire.LaneOf(m), data, to...)
}

const (
	floodEvery    = 100 * time.Millisecond
	floodBurst    = 8  // old messages each time
	oversizeEvery = 20 // bursts
	floodMemory   = 64
)

// oversized is a message of a known kind, one byte over the limit.
var oversized = append(wire.Encode(new(wire.Proposal))[:1], make([]byte, wire.MaxSize)...)

// A flooder does its duty, and meanwhile repeats what it has sent and heard, at
// about ten times the rate of an honest relay, to those it has dealt with.
type flooder struct {
	honest
	old    []wire.Message
	peers  []core.Peer
	next   time.Time
	bursts int
}

// keep adds v to a bounded list, in which old and new values stay mixed.
func keep[T any](l *Liar, list []T, v T) []T {
	if len(list) < floodMemory {
		return append(list, v)
	}
	list[l.env.Rand.IntN(floodMemory)] = v
	return list
}

func (f *flooder) send(m wire.Message, to []core.Peer) {
	f.old = keep(f.Liar, f.old, m)
	f.honest.send(m, to)
}

func (f *flooder) receive(from core.Peer, m wire.Message) bool {
	if _, local := m.(*wire.Echo); !local {
		f.old, f.peers = keep(f.Liar, f.old, m), keep(f.Liar, f.peers, from)
	}
	return true
}

func (f *flooder) wake() time.Time {
	now, random := f.env.Clock.Now(), f.env.Rand
	if len(f.peers) == 0 {
		return core.Never
	}
	if now.Before(f.next) {
		return f.next
	}
	victim := f.peers[random.IntN(len(f.peers))]
	for range floodBurst {
		f.env.Net.Send(f.old[random.IntN(len(f.old))], victim)
	}
	if f.bursts++; f.bursts%oversizeEvery == 1 {
		f.raw.SendRaw(wire.Stream+wire.Lane(random.IntN(2)), oversized, victim)
	}
	f.next = now.Add(floodEvery)
	return f.next
}
