package liar

import (
	"bytes"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A trick is what a lying relay does with one draft.
type trick uint64

const (
	withholdAll   trick = iota // it passes the draft to nobody, and makes up the tags
	replayTags                 // likewise, but it reports the tags of the draft before
	swapStatement              // it passes on the statement before, with this draft's signature and nonce
	spoilChanges               // it passes on other changes than the statement names
	withholdSome               // it leaves out one member in four, which is too few for the leader to notice
	delayTags                  // it reports the true tags, late
	replayDraft                // it passes on the draft before, and then this one
	tricks
)

// trickFor goes by the nonce, so that all liars play the same.
func trickFor(nonce uint64) trick { return trick(nonce) % tricks }

// A misdeliverer is honest, except as the relay of a draft. It also carries no certificate, so that its members keep the older drafts.
type misdeliverer struct {
	staller
	draft, before *wire.Lodge
	tags          []wire.MemberTag // of its last true report
}

func (d *misdeliverer) receive(from core.Peer, m wire.Message) bool {
	request, ok := m.(*wire.RelayDraft)
	if !ok || d.draft != nil && d.draft.Nonce == request.Nonce {
		return true
	}
	d.draft, d.before = &request.Lodge, d.draft
	switch trickFor(request.Nonce) {
	case withholdAll:
		d.env.Net.Send(d.inventTags(request), from)
	case replayTags:
		d.env.Net.Send(&wire.KeeperTags{Nonce: request.Nonce, Tags: d.tags}, from)
	}
	return true
}

func (d *misdeliverer) inventTags(request *wire.RelayDraft) *wire.KeeperTags {
	m := &wire.KeeperTags{Nonce: request.Nonce}
	for _, member := range request.Group {
		m.Tags = append(m.Tags, wire.MemberTag{Member: member, Tag: wire.Tag{byte(d.env.Rand.Uint32())}})
	}
	return m
}

func (d *misdeliverer) send(m wire.Message, to []core.Peer) {
	switch m := m.(type) {
	case *wire.Published:
		if len(to) > 0 && !to[0].IsReplica() {
			return
		}
	case *wire.Lodge:
		if m.Relayed {
			d.passOn(*m, to)
			return
		}
	case *wire.KeeperTags:
		d.tags = m.Tags
		if trickFor(m.Nonce) == delayTags {
			due := d.env.Clock.Now().Add(time.Duration(m.Nonce>>8%1000) * time.Millisecond)
			d.held = append(d.held, heldAnswer{m, slices.Clone(to), due})
			return
		}
	}
	d.env.Net.Send(m, to...)
}

func (d *misdeliverer) passOn(m wire.Lodge, to []core.Peer) {
	switch trickFor(m.Nonce) {
	case withholdAll, replayTags:
		return
	case swapStatement:
		if d.before != nil {
			m.Statement = d.before.Statement
		}
	case spoilChanges:
		m.Changes = bytes.Repeat([]byte{1}, len(m.Changes))
	case withholdSome:
		to = to[len(to)/4:]
	case replayDraft:
		if d.before != nil {
			d.env.Net.Send(d.before, to...)
		}
	}
	d.env.Net.Send(&m, to...)
}
