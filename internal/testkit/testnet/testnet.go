// Package testnet makes the keys and the roster of a network, for tests.
package testnet

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"

	"halden.example/halden/cosign"
)

// Origin names the log of every test network.
const Origin = "halden.example/test"

// A Network is a roster with all its secrets.
type Network struct {
	Roster        *cosign.Roster
	Authority     *cosign.AuthorityKey
	Keys          []*cosign.SecretKey
	TransportKeys []ed25519.PrivateKey
}

// New returns the first generation of a network of witnesses named w0, w1 and so
// on. The same arguments give the same keys.
func New(witnesses, threshold int) *Network { return Generation(1, witnesses, threshold) }

// Generation is [New] for any generation. No two generations share a key.
func Generation(generation uint64, witnesses, threshold int) *Network {
	random := rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, generation)))
	n := &Network{Authority: Must(cosign.GenerateAuthorityKey(random, Origin))}
	var listings []cosign.Listing
	for i := range witnesses {
		seed := make([]byte, ed25519.SeedSize)
		Must(random.Read(seed))
		key, transport := Must(cosign.GenerateKey(random)), ed25519.NewKeyFromSeed(seed)
		n.Keys, n.TransportKeys = append(n.Keys, key), append(n.TransportKeys, transport)
		listings = append(listings, key.Listing(cosign.Witness{
			Name: fmt.Sprint("w", i), Country: "NO", TransportKey: transport.Public().(ed25519.PublicKey),
		}))
	}
	n.Roster = Must(cosign.ParseRoster(cosign.FormatRoster(Origin, generation, n.Authority.Verifier(), threshold, listings)))
	return n
}

// Edited returns a generation of the network with the same keys, but with the names
// and countries that edit gives them.
func (n *Network) Edited(generation uint64, edit func(i int, w *cosign.Witness)) *Network {
	next, listings := *n, n.Roster.Listings()
	for i := range listings {
		edit(i, &listings[i].Witness)
	}
	next.Roster = Must(cosign.ParseRoster(cosign.FormatRoster(Origin, generation, n.Roster.Authority, n.Roster.Threshold, listings)))
	return &next
}

// Sign returns the aggregate of the witnesses from index first up to end.
func (n *Network) Sign(message []byte, first, end int) cosign.Aggregate {
	signers := cosign.NewSet(len(n.Keys))
	var pieces []cosign.Signature
	for i := first; i < end; i++ {
		signers.Add(i)
		pieces = append(pieces, n.Keys[i].Sign(message))
	}
	return cosign.Aggregate{Signers: signers, Signature: Must(cosign.Add(pieces))}
}

// Certify returns a certificate of c, signed by the first witnesses that suffice.
func (n *Network) Certify(c cosign.Checkpoint, time int64) *cosign.Certificate {
	return n.CertifyBy(c, time, 0, n.Roster.Threshold)
}

// CertifyBy returns a certificate of c, signed by the witnesses from first up to end.
func (n *Network) CertifyBy(c cosign.Checkpoint, time int64, first, end int) *cosign.Certificate {
	stamp := cosign.Stamp{Checkpoint: c, Roster: n.Roster.ID(), Time: time}
	return n.Authority.Certify(n.Roster, &stamp, n.Sign(stamp.Message(), first, end))
}

// Approve returns a handover to next, approved by the first witnesses that suffice.
func (n *Network) Approve(next *cosign.Roster) *cosign.Handover {
	message := cosign.ApprovalMessage(n.Roster.ID(), next.ID())
	return &cosign.Handover{Roster: next.ID(), Approvals: n.Sign(message, 0, n.Roster.Threshold)}
}

// Must returns v, and panics if there is an error.
func Must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
