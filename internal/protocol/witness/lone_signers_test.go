package witness

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testworld"
)

// L10 of the threat model. Of 2,000 witnesses the last 799 lie, by keeping quiet in gossip. The authority gives
// addresses only to w0 and w1, and that of an honest witness only to whichever asks first. No packet between honest
// witnesses is lost. Only those run whose address has been given out: nobody could reach the rest.
func TestBugTheAuthorityKeepsTwoLoneSignersApart(t *testing.T) {
	if knownbug.Open(t, "F47") {
		return
	}
	const honest = 1201
	keys := testnet.New(2000, 1400)
	n := &network{
		World: testworld.New(1), t: t, keys: keys, genesis: ledger.Genesis(keys.Roster),
		contacts: map[string]wire.Contact{}, pieces: map[wire.Round]map[core.Peer]cosign.Signature{},
	}
	index := func(p core.Peer) int { i, _ := keys.Roster.Index(string(p)); return i }
	for i, w := range keys.Roster.Witnesses {
		contact := wire.Contact{Name: w.Name, Address: w.Name + ":1"}
		copy(contact.Signature[:], ed25519.Sign(keys.TransportKeys[i], contact.Message(keys.Roster.Origin)))
		n.contacts[w.Name] = contact
	}
	running, sideOf := []core.Peer{"w0", "w1"}, map[core.Peer]core.Peer{"w0": "w0", "w1": "w1"}
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		switch all := m.(type) {
		case *wire.Addresses:
			given := new(wire.Addresses)
			for _, c := range all.Contacts {
				whose, toSigner := core.Peer(c.Name), sideOf[to] == to
				if toSigner && sideOf[whose] == "" {
					sideOf[whose], running = to, append(running, whose)
				}
				if toSigner && (sideOf[whose] == to || index(whose) >= honest) {
					given.Contacts = append(given.Contacts, c)
				}
			}
			m = given
		case *wire.Gossip, *wire.Evidence:
			if index(from) >= honest || index(to) >= honest {
				return nil, 0
			}
		}
		return m, 10 * time.Millisecond
	}
	run := func() {
		for range 30 {
			for _, p := range running[len(n.nodes):] {
				n.add(p, Config{Signer: keys.Keys[index(p)], TransportKey: keys.TransportKeys[index(p)]})
			}
			n.Run(100 * time.Millisecond)
		}
	}
	n.startAuthority()
	run()
	for i, label := range []string{"a", "b"} {
		w := n.nodes[i]
		// One draw in four has an honest witness of the other side. Then the authority waits for a restart.
		for restarts := 0; restarts < 10 && !w.rollCall.complete(); restarts++ {
			n.start(w)
			run()
		}
		if !n.signed(w, n.propose(after(n.genesis, label), w)) {
			return // which is right too
		}
	}
	split{n, slices.DeleteFunc(slices.Clone(n.nodes), func(w *node) bool { return index(w.name) >= honest })}.wantEvidenceWithin(time.Minute)
}
