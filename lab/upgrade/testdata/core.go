package core

import "halden.example/halden/internal/protocol/wire"

// A NewNet sends the messages of the release that the lab makes up.
type NewNet struct {
	Net
	InUse func() bool // the new version is
}

func (n NewNet) Send(m wire.Message, to ...Peer) {
	switch sent := m.(type) {
	case *wire.Hello:
		n.Net.Send(&wire.Gazette{Text: "news"}, to...)
	case *wire.Proposal:
		if n.InUse() {
			m = &wire.NewProposal{Proposal: *sent}
		}
	}
	n.Net.Send(m, to...)
}
