package authority_test

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testnet"
)

// Whatever is sent in a replica's name, the receiver must go on. It need not go on
// agreeing: replicas hold the authority's key, and so are trusted.
func FuzzReceive(f *testing.F) {
	for _, m := range append(forgeLead(wire.Change{Data: []byte("no change")}),
		&wire.Forward{Changes: wire.Changes{{Data: []byte("no change"), AsOf: 3, First: 3}}},
		&wire.Order{Body: orders.Encode(&orders.RemoveReplica{Peer: "@r1"})}, &wire.Order{Body: orders.Encode(new(orders.Approve))},
		&wire.Summons{Ballot: wire.Ballot{Generation: 1, Count: 1, Sub: 1}},
		new(wire.Standing), new(wire.Copied), new(wire.Verdict), new(wire.AskRecent), new(wire.Recent), new(wire.Store), new(wire.Published), new(wire.Challenge),
	) {
		f.Add(wire.Encode(m))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := wire.Decode(slices.Clone(data)); err != nil {
			return
		}
		n := newSeeded(t, 1, 3)
		n.knownAllowEquivocation()
		for _, r := range n.replicas[:2] {
			r.Receive(n.replicas[2].peer, testnet.Must(wire.Decode(slices.Clone(data))))
			n.Wake(r.peer)
		}
		n.Run(2 * time.Second)
		n.unaudited = true
	})
}

// A journal whose checksums hold is opened or refused, whatever its last record says.
func FuzzJournal(f *testing.F) {
	for kind := range byte(5) {
		for _, m := range forgeLead(wire.Change{Data: []byte("no change")})[3:] {
			f.Add(kind, wire.Marshal(m))
		}
	}
	f.Fuzz(func(t *testing.T, kind byte, data []byte) {
		n := newSeeded(t, 1, 1)
		r, c := n.replicas[0], n.config
		n.kill(r)
		log, _, err := disk.OpenLog(r.disk, "journal", c.LogSize)
		n.must(err)
		n.must(log.Append(append([]byte{kind}, data...)))
		c.FS, n.unaudited = r.disk, true
		n.Start(r.peer, n.crypto(), func(env core.Env) core.Machine {
			if opened, err := authority.New(env, c); err == nil {
				return opened
			}
			c.FS = new(disk.Memory)
			return testnet.Must(authority.New(env, c))
		})
		n.knownAllowEquivocation()
		n.Run(2 * time.Second)
	})
}
