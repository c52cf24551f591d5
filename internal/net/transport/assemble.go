package transport

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/wire"
)

const (
	// What one peer's unfinished messages may take: the first while all peers'
	// together take less than the last, and else the second. Replicas always have
	// the first, so liars cannot keep a node from catching up.
	amplyAssembled  = 4 * wire.MaxSize
	barelyAssembled = 64 << 10
	allAssembled    = 32 << 20

	// A receipt for part of a message waits this long for shards that were overtaken.
	receiptDelay = 20 * time.Millisecond
)

// assemblies is the part of a [peer] that puts its messages together.
type assemblies struct {
	partial []*assembly // oldest first
	held    int         // their bytes
	whole   []uint32    // the serials of the last few that may have shards to come
}

type assembly struct {
	shape
	began   time.Time
	data    []byte // every frame's shard, in order
	has     shardSet
	count   int
	receipt bool // one is owed
}

// receiveShard must not keep frame.
func (p *peer) receiveShard(frame []byte, now time.Time) error {
	s, err := parseShard(frame)
	if err != nil {
		return err
	}
	if slices.Contains(p.whole, s.serial) {
		p.confirm(s.shape, now) // the first receipt may have been lost
		return nil
	}
	i := slices.IndexFunc(p.partial, func(a *assembly) bool { return a.serial == s.serial })
	if i < 0 && (s.frames()*s.shardSize() > p.room() || !p.allows(s.length, now)) {
		return nil // without a receipt it comes again, later
	}
	if s.shards == 1 {
		return p.finish(s.shape, bytes.Clone(s.data), now)
	}
	if i < 0 {
		i = p.beginAssembly(s.shape, now)
	}
	a := p.partial[i]
	if a.shape != s.shape {
		return errFrame
	}
	if a.add(s); a.count == a.shards {
		p.dropAssembly(i)
		return p.finish(a.shape, a.message(), now)
	}
	if a.receipt = a.lane.Resent(); a.receipt {
		p.remind(now.Add(receiptDelay), now)
	}
	return nil
}

// awaitsShards reports whether frame is of a message that lacks several more.
func (p *peer) awaitsShards(frame []byte) bool {
	s, err := parseShard(frame)
	return err == nil && slices.ContainsFunc(p.partial, func(a *assembly) bool { return a.shape == s.shape && a.count+1 < a.shards })
}

func (p *peer) room() int {
	if p.t.assembling.Load() > allAssembled && !p.name.IsReplica() {
		return barelyAssembled
	}
	return amplyAssembled
}

func (p *peer) beginAssembly(s shape, now time.Time) int {
	a := &assembly{shape: s, began: now, data: make([]byte, s.frames()*s.shardSize())}
	for len(p.partial) >= wire.MaxInTransit || len(p.partial) > 0 && p.held+len(a.data) > p.room() {
		p.dropAssembly(0)
	}
	p.partial, p.held = append(p.partial, a), p.held+len(a.data)
	p.t.assembling.Add(int64(len(a.data)))
	return len(p.partial) - 1
}

func (p *peer) dropAssembly(i int) {
	size := len(p.partial[i].data)
	p.partial, p.held = slices.Delete(p.partial, i, i+1), p.held-size
	p.t.assembling.Add(-int64(size))
}

// expireAssemblies drops those that began before that time.
func (p *peer) expireAssemblies(before time.Time) {
	for len(p.partial) > 0 && p.partial[0].began.Before(before) {
		p.dropAssembly(0)
	}
}

// forgetAssemblies is for a peer's new life, in which serials start again.
func (p *peer) forgetAssemblies() {
	p.expireAssemblies(forever)
	p.whole = nil
}

func (a *assembly) add(s shard) {
	if !a.has.has(s.index) {
		copy(a.data[s.index*len(s.data):], s.data)
		a.has.add(s.index)
		a.count++
	}
}

// message needs as many frames as there are shards.
func (a *assembly) message() []byte {
	a.rebuild()
	return a.data[:a.length:a.length]
}

// finish deals with a whole message.
func (p *peer) finish(s shape, data []byte, now time.Time) error {
	if s.lane.Resent() || s.shards > 1 {
		p.whole = append(p.whole[max(0, len(p.whole)+1-2*wire.MaxInTransit):], s.serial)
	}
	p.confirm(s, now)
	p.rest()
	m, err := wire.Decode(data)
	if err == nil {
		p.hand(m)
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
	p.emit(p.addr, now, append(binary.BigEndian.AppendUint32([]byte{receiptFrame}, serial), has...))
}
