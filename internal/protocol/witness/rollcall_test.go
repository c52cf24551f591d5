package witness

import (
	"crypto/ed25519"
	"math/big"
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

// One witness of 2,000 runs. None of its peers answers, as if all were behind NATs.
func TestARollCallOfTwoThousand(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	keys := testnet.New(2000, 1400)
	for name, c := range map[string]struct {
		// The replica has the contacts of so many witnesses, from w0 on, forges those of the
		// rest that it lists, and lists so many. With 0 it gives no list, as the release before.
		genuine, listed int
		within          time.Duration // or 0 for never
		lookups         int           // at most, with those for the sample and for catching up
	}{
		"all are there":                 {2000, 2000, 100 * time.Millisecond, 2*firstSample + wire.MaxWhere},
		"500 never said hello":          {1500, 1500, 100 * time.Millisecond, 200},
		"just a threshold":              {1400, 1400, 20 * time.Second, 2000},
		"500 are away, with no list":    {1500, 0, 30 * time.Second, 2000},
		"one too few, with no list":     {1399, 0, 0, 2000},
		"one too few, and one forged":   {1399, 1400, 0, 2000},
		"one too few, and 101 forged":   {1399, 1500, 0, 2000},
		"one too few, and all the rest": {1399, 2000, 0, 2000},
	} {
		t.Run(name, func(t *testing.T) {
			n := &network{World: testworld.New(1), t: t, keys: keys, genesis: ledger.Genesis(keys.Roster), contacts: map[string]wire.Contact{}}
			list := make([]string, 2000)
			for i, w := range keys.Roster.Witnesses[:max(c.genuine, c.listed)] {
				contact := wire.Contact{Name: w.Name, Address: w.Name + ":1"}
				if list[i] = contact.Address; i < c.genuine {
					copy(contact.Signature[:], ed25519.Sign(keys.TransportKeys[i], contact.Message(keys.Roster.Origin)))
				}
				n.contacts[w.Name] = contact
			}
			if c.listed > 0 {
				n.addressBook = directory.Paginate(keys.Roster, list)
			}
			lookedUp := map[string]bool{}
			n.Path = func(_, _ core.Peer, m wire.Message) (wire.Message, time.Duration) {
				question := m
				if m, ok := m.(*wire.AskListed); ok {
					question = &m.Where
				}
				if m, ok := question.(*wire.Where); ok {
					for _, name := range m.Names {
						lookedUp[name] = true
					}
				}
				return m, 10 * time.Millisecond
			}
			n.startAuthority()
			w := n.add("w0", Config{Signer: keys.Keys[0], TransportKey: keys.TransportKeys[0]})
			if c.within == 0 {
				n.Run(time.Minute)
			}
			if done := n.RunUntil(c.within, w.rollCalls.Present().Complete); done != (c.within > 0) || len(lookedUp) > c.lookups {
				t.Errorf("complete = %v, after %d lookups, with %d addresses", done, len(lookedUp), len(w.rollCalls.Present().Located()))
			}
		})
	}
}

// The chance is worked out again, in whole numbers: of all the draws of a size, those that avoid every withheld address.
func TestADrawIsTheSmallestWithItsError(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ threshold, among, earlier int }{
		{1400, 1999, 0}, {1400, 1899, 1}, {1400, 1499, 1}, {1400, 1499, 9}, {1400, 1400, 1}, {1400, 1399, 1}, {22, 30, 0}, {3, 3, 0}, {2, 1, 0},
	} {
		rare := func(size int) bool {
			fooled := new(big.Int).Binomial(int64(c.threshold-2), int64(size))
			return fooled.Lsh(fooled, uint(16+c.earlier)).Cmp(new(big.Int).Binomial(int64(c.among), int64(size))) < 0
		}
		if size := drawSize(&cosign.Roster{Threshold: c.threshold}, c.among, c.earlier); !rare(size) || rare(size-1) {
			t.Errorf("%+v: it draws %d", c, size)
		}
	}
}

// The replica gives a false book, and then the true contact of whomever the witness has drawn.
func TestASignatureOfAnotherAddressProvesNoBook(t *testing.T) {
	t.Parallel()
	for _, falseFrom := range []int{150, 100} {
		n, w := newLoneWitness(t, falseFrom)
		if done := n.RunUntil(time.Second, w.rollCalls.Present().Complete); done != (falseFrom == 150) {
			t.Errorf("with %d true addresses, complete = %v", falseFrom, done)
		}
	}
}

// newLoneWitness starts one of 150, of which 105 are a threshold. In the replica's book, addresses are false from that index on.
func newLoneWitness(t *testing.T, falseFrom int) (*network, *node) {
	keys := testnet.New(150, 105)
	n := &network{World: testworld.New(1), t: t, keys: keys, genesis: ledger.Genesis(keys.Roster), contacts: map[string]wire.Contact{}}
	addresses := slices.Repeat([]string{"192.0.2.1:1"}, 150)
	for i, w := range keys.Roster.Witnesses {
		contact := wire.Contact{Name: w.Name, Address: w.Name + ":1"}
		copy(contact.Signature[:], ed25519.Sign(keys.TransportKeys[i], contact.Message(keys.Roster.Origin)))
		if n.contacts[w.Name] = contact; i < falseFrom {
			addresses[i] = contact.Address
		}
	}
	n.addressBook = directory.Paginate(keys.Roster, addresses)
	n.startAuthority()
	return n, n.add("w0", Config{Signer: keys.Keys[0], TransportKey: keys.TransportKeys[0]})
}

func TestAHandoverThatKeepsMostWitnessesNeedsNoNewBook(t *testing.T) {
	t.Parallel()
	n, w := newLoneWitness(t, 150)
	n.RunUntil(time.Second, w.rollCalls.Present().Complete)
	n.addressBook = nil
	old := n.keys.Roster
	w.rollCalls.Expect(testnet.Must(old.ParseSuccessor(cosign.FormatRoster(testnet.Origin, 2, n.keys.Authority.Verifier(), 105, old.Listings()[:149]))))
	if n.World.Wake(w.name); !n.RunUntil(100*time.Millisecond, w.rollCalls.Next().BookIsProved) {
		t.Errorf("its roll call lacks %d signatures", w.rollCalls.Next().Lacking())
	}
}
