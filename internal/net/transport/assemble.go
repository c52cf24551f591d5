package transport

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/wire"
)

// A receipt for part of a message waits this long for shards that were overtaken.
const receiptDelay = 20 * time.Millisecond

// assemblies is the part of a [peer] that puts its messages together.
type assemblies struct {
	partial []*assembly // oldest first
	whole   []uint32    // the serials of the last few that may have shards to come
}

// An assembly takes memory only as its shards arrive, so a false length costs nothing.
type assembly struct {
	shape
	began   time.Time
	arrived []byte // the shards, in the order in which they came
	order   []byte // their indices
	has     shardSet
	receipt bool // one is owed
}

// receiveShard must not keep frame.
func (p *peer) receiveShard(frame []byte, now time.Time) error {
	s, err := parseShard(frame)
	if err != nil {
		return err
	}
	if slices.Contains(p.whole, s.serial) {
		if s.lane.Resent() && p.allows(0, now) {
			p.confirm(s.shape, now) // the first receipt may have been lost
		}
		return nil
	}
	// What is refused gets no receipt, and so comes again later.
	i := slices.IndexFunc(p.partial, func(a *assembly) bool { return a.serial == s.serial })
	switch {
	case i >= 0 && p.partial[i].shape != s.shape:
		return errFrame
	case i >= 0 && p.partial[i].has.has(s.index):
	case i < 0 && (!p.fits(s.length, now) || !p.allows(s.length, now)):
		return nil
	case !p.makeRoom(len(s.data), s.serial, now):
		return nil
	case s.shards == 1:
		return p.finish(s.shape, bytes.Clone(s.data), now)
	}
	a := p.assemblyOf(s.shape, now)
	if p.hold(a.add(s)); len(a.order) == a.shards {
		p.dropAssembly(slices.Index(p.partial, a))
		return p.finish(a.shape, a.message(), now)
	}
	if a.receipt = a.lane.Resent(); a.receipt {
		p.remind(now.Add(receiptDelay), now)
	}
	return nil
}

// makeRoom reports whether the peer may hold so many more bytes, if need be without
// its oldest unfinished messages. That of the given serial stays.
func (p *peer) makeRoom(bytes int, serial uint32, now time.Time) bool {
	for !p.fits(p.held+bytes, now) {
		i := slices.IndexFunc(p.partial, func(a *assembly) bool { return a.serial != serial })
		if i < 0 {
			return false
		}
		p.dropAssembly(i)
	}
	return true
}

// assemblyOf begins one if there is none.
func (p *peer) assemblyOf(s shape, now time.Time) *assembly {
	if i := slices.IndexFunc(p.partial, func(a *assembly) bool { return a.shape == s }); i >= 0 {
		return p.partial[i]
	}
	if len(p.partial) == p.mostInTransit() {
		p.dropAssembly(0)
	}
	p.partial = append(p.partial, &assembly{shape: s, began: now})
	return p.partial[len(p.partial)-1]
}

func (p *peer) mostInTransit() int {
	if p.name.IsReplica() && p.t.self.IsReplica() {
		return wire.MaxFromReplica
	}
	return wire.MaxInTransit
}

func (p *peer) dropAssembly(i int) {
	p.hold(-len(p.partial[i].arrived))
	p.partial = slices.Delete(p.partial, i, i+1)
}

// expireAssemblies drops those that began before that time.
func (p *peer) expireAssemblies(before time.Time) {
	for len(p.partial) > 0 && p.partial[0].began.Before(before) {
		p.dropAssembly(0)
	}
}

// forgetAssemblies is for a peer's new life.
func (p *peer) forgetAssemblies() {
	p.expireAssemblies(forever)
	p.whole = nil
}

// add returns the bytes that it took.
func (a *assembly) add(s shard) int {
	if a.has.has(s.index) {
		return 0
	}
	a.has.add(s.index)
	a.arrived, a.order = append(a.arrived, s.data...), append(a.order, byte(s.index))
	return len(s.data)
}

// message needs as many frames as there are shards.
func (a *assembly) message() []byte {
	size := a.shardSize()
	data := make([]byte, a.shards*size)
	for i, index := range a.order {
		if int(index) < a.shards {
			copy(data[int(index)*size:], a.arrived[i*size:][:size])
		}
	}
	for i := range a.shards {
		if missing := data[i*size:][:size]; !a.has.has(i) { // it is the sum of all that came
			for shard := range slices.Chunk(a.arrived, max(size, 1)) {
				subtle.XORBytes(missing, missing, shard)
			}
		}
	}
	return data[:a.length:a.length]
}

// finish deals with a whole message.
func (p *peer) finish(s shape, data []byte, now time.Time) error {
	if s.lane.Resent() || s.shards > 1 {
		p.whole = append(p.whole[max(0, len(p.whole)+1-2*p.mostInTransit()):], s.serial)
	}
	p.confirm(s, now)
	p.rest()
	m, err := wire.Decode(data)
	switch {
	case err == nil:
		if p.hand(m, len(data)); !p.t.self.IsReplica() { // then there is one socket, and this is its reader
			p.t.socket.port.note(m, now)
		}
	case errors.Is(err, wire.ErrUnknown): // it has been charged for like any other
		p.t.unknown.Add(1)
		return nil
	}
	return err
}

// confirm tells the peer, if it cares, that all of a message is here.
func (p *peer) confirm(s shape, now time.Time) {
	if s.lane.Resent() {
		p.sendReceipt(s.serial, bytes.Repeat([]byte{0xff}, (s.shards+7)/8), now)
	}
}

func (p *peer) owesReceipts() bool {
	return slices.ContainsFunc(p.partial, func(a *assembly) bool { return a.receipt })
}

func (p *peer) sendReceipts(now time.Time) {
	for _, a := range p.partial {
		if a.receipt {
			a.receipt = false
			p.sendReceipt(a.serial, a.has[:(a.shards+7)/8], now)
		}
	}
}

func (p *peer) sendReceipt(serial uint32, has []byte, now time.Time) {
	if frame := append(binary.BigEndian.AppendUint32([]byte{receiptFrame}, serial), has...); p.mayReply(len(frame), now) {
		p.emit(p.route(), now, frame)
	}
}
