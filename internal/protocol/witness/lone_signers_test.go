package witness

import (
	"crypto/ed25519"
	"maps"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testworld"
)

// F47. Of 2,000 witnesses the last 799 lie, by keeping quiet in gossip. The authority gives
// signed addresses only to w0 and w1, and that of an honest witness only to whichever asks first. No packet between honest
// witnesses is lost. Only those run whose signed address has been given out, or who are spoken to.
//
// Its book has either the true addresses, or a false one for each honest witness that is not known to be on that side.
func TestTheAuthorityCannotKeepTwoLoneSignersApart(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	t.Run("a true book", func(t *testing.T) { keepLoneSignersApart(t, true) })
	t.Run("a false book", func(t *testing.T) { keepLoneSignersApart(t, false) })
}

func keepLoneSignersApart(t *testing.T, trueBook bool) {
	const honest = 1201
	keys := testnet.New(2000, 1400)
	n := &network{
		World: testworld.New(1), t: t, keys: keys, genesis: ledger.Genesis(keys.Roster),
		contacts: map[string]wire.Contact{}, pieces: map[wire.Round]map[core.Peer]cosign.Signature{},
	}
	index := func(p core.Peer) int { i, _ := keys.Roster.Index(string(p)); return i }
	var addresses []string
	for i, w := range keys.Roster.Witnesses {
		contact := wire.Contact{Name: w.Name, Address: w.Name + ":1"}
		copy(contact.Signature[:], ed25519.Sign(keys.TransportKeys[i], contact.Message(keys.Roster.Origin)))
		n.contacts[w.Name], addresses = contact, append(addresses, contact.Address)
	}
	n.addressBook = directory.Paginate(keys.Roster, addresses)
	running, sideOf := []core.Peer{"w0", "w1"}, map[core.Peer]core.Peer{"w0": "w0", "w1": "w1"}
	var starting core.Peer // the signer that is given addresses
	give := func(all *wire.Addresses, to core.Peer) *wire.Addresses {
		given := new(wire.Addresses)
		for _, c := range all.Contacts {
			whose, toSigner := core.Peer(c.Name), to == starting
			if toSigner && sideOf[whose] == "" {
				if sideOf[whose] = to; !slices.Contains(running, whose) {
					running = append(running, whose)
				}
			}
			if toSigner && (sideOf[whose] == to || index(whose) >= honest) {
				given.Contacts = append(given.Contacts, c)
			}
		}
		return given
	}
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		switch all := m.(type) {
		case *wire.Addresses:
			m = give(all, to)
		case *wire.Listed:
			m = &wire.Listed{Addresses: *give(&all.Addresses, to)}
		case *wire.BookPage:
			if sideOf[to] != to {
				return nil, 0
			}
			page := &wire.BookPage{Roster: all.Roster, First: all.First, Addresses: slices.Clone(all.Addresses)}
			for i := range page.Addresses {
				if whose := page.First + i; !trueBook && whose < honest && sideOf[core.Witness(keys.Roster, whose)] != to {
					page.Addresses[i] = []byte("none")
				}
			}
			m = page
		case *wire.Gossip, *wire.Evidence:
			if index(from) >= honest || index(to) >= honest {
				return nil, 0
			}
			if !to.IsReplica() && !slices.Contains(running, to) {
				running = append(running, to)
				return m, 200 * time.Millisecond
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
		starting = w.name
		// If a draw fails, the authority waits for a restart.
		for restarts := 0; restarts < 10 && w.obstacle() != ""; restarts++ {
			maps.DeleteFunc(sideOf, func(p, side core.Peer) bool { return side == w.name && p != side })
			n.start(w)
			run()
		}
		if !n.signed(w, n.propose(after(n.genesis, label), w)) {
			if trueBook {
				t.Fatalf("%s does not sign: %+v", w.name, w.Status())
			}
			return // which is right too
		}
	}
	starting = ""
	for range 20 { // a minute
		run()
	}
	split{n, slices.DeleteFunc(slices.Clone(n.nodes), func(w *node) bool { return index(w.name) >= honest })}.wantEvidenceWithin(time.Millisecond)
}
