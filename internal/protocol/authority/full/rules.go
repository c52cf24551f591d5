package full

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
)

// The bytes of each statement's full certificate are chosen by Paxos, under the ballots of package paxos. No clock has a part in that.
//
//  1. A leader proposes at most one certificate for a statement under its ballot. It seals that, so no witness can alter it.
//  2. Witnesses keep no deposit of a ballot below their promise. To keep one, or to answer a search, raises the promise.
//  3. A certificate is chosen once [keepersNeeded] witnesses keep it under one ballot. Only then does it go to a replica's disk, from which it is served.
//  4. A leader proposes only after a search that a threshold have answered, and then the deposit of the highest ballot, if there is any.
//  5. It needs no search for a statement that [Keeper.isFresh].

// keepersNeeded is more than a search may miss, and a quarter that lie: 1,101 of 2,000.
func keepersNeeded(r *cosign.Roster) int {
	all := len(r.Witnesses)
	return min(all-r.Threshold+all/4+1, r.Threshold)
}

// A proposer is a leader's state for one ballot.
type proposer struct {
	ballot  wire.Ballot // zero unless the replica leads the roster in office
	adopted uint64      // the last statement that a lower ballot may have stamped

	writ wire.Writ          // of this ballot or the last; its signature is zero until that is made
	key  ed25519.PrivateKey // that the writ names
}

// Lead must be called before each [Keeper.Wake]: with the replica's ballot, and the last statement
// that it has adopted under that. The ballot is zero unless it leads.
func (k *Keeper) Lead(b wire.Ballot, adopted uint64) {
	if b.Generation != k.ledger.Head().Roster.Generation {
		b = wire.Ballot{}
	}
	if b == k.ballot {
		return
	}
	if handover, err := k.ledger.Handover(b.Generation); err == nil {
		adopted = max(adopted, handover+1) // that is stamped without a lodging, so a claim may miss it
	}
	if !b.IsOld() && !k.led {
		k.inherited = k.ledger.Head().Number
	}
	k.ballot, k.adopted, k.own, k.searchAt, k.led = b, adopted, nil, time.Time{}, k.led || !b.IsOld()
	if k.search != nil {
		k.renew(k.search)
	}
	// The first that searches have found need only a threshold's word again. The rest are found anew.
	found := 0
	k.coming = slices.DeleteFunc(k.coming, func(c *coming) bool {
		if c.deposited || c.closed {
			return false
		}
		found++
		return found > maxOwn
	})
	for _, c := range k.coming {
		if !c.deposited {
			c.proposed, c.deposit, c.keepers = false, nil, nil
		}
	}
}

// isFresh reports whether no lower ballot can propose for a statement. None has stamped it, and the
// witnesses that keep its draft leave none a threshold for a search.
func (k *Keeper) isFresh(number uint64) bool { return !k.ballot.IsOld() && number > k.adopted }

// hasWrit reports whether the replica leads, and its writ is signed.
func (k *Keeper) hasWrit() bool {
	if k.ballot.IsOld() {
		return false
	}
	if k.writ.Ballot != k.ballot {
		var seed []byte
		for len(seed) < ed25519.SeedSize {
			seed = binary.BigEndian.AppendUint64(seed, k.env.Rand.Uint64())
		}
		k.key = ed25519.NewKeyFromSeed(seed)
		k.writ = wire.Writ{Ballot: k.ballot, Key: [ed25519.PublicKeySize]byte(k.key.Public().(ed25519.PublicKey))}
	}
	roster := k.ledger.Head().Roster
	return k.canSeal() || copy(k.writ.Signature[:], k.Sign(roster, new(k.writ.Warrant()).Signed(roster))) > 0
}

// canSeal reports whether the replica has a writ of the roster in office, though it may no longer lead.
func (k *Keeper) canSeal() bool {
	return k.writ.Signature != [ed25519.SignatureSize]byte{} && k.writ.Ballot.Generation == k.ledger.Head().Roster.Generation
}

// isSealed reports whether the authority has put that seal on a certificate. One of version 6 has none, and the lowest rank.
func (k *Keeper) isSealed(c *cosign.Certificate, s *wire.Seal) bool {
	if *s == (wire.Seal{}) {
		return true
	}
	roster, err := k.ledger.RosterOf(s.Writ.Ballot.Generation)
	return err == nil && new(s.Writ.Warrant()).SignedBy(roster) && k.env.Work.Verify(s.Writ.Key[:], s.Signed(c.Number, c.Bytes()), s.Signature[:])
}
