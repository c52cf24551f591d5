package wire

import "time"

func init() {
	register(74, Paced, new(Underway), Rule{From: Replicas, Size: MaxSize, Work: Transfer})
	register(75, Datagram, new(AskTags), Rule{From: Replicas, Size: 16, Work: Transfer})
}

// FirstResumedRounds is the first version whose relays report to a second leader.
const FirstResumedRounds = 9

// Underway tells a standby of a delivery or a round that the leader of a ballot has begun.
type Underway struct {
	Ballot        Ballot
	Number, Nonce uint64 // of a draft that is with the relays, and lacks only its keepers to be stamped; or 0
	Round         Round  // or zero

	Secret   TagKey   // see [TagKey.For]
	Replicas []string // all that have been told the secret
	Tree     Tree
}

// A Tree is how a leader reaches the witnesses.
type Tree struct {
	Groups []Group        // nearest first
	States []WitnessState // by roster index
}

// A Group is some witnesses, and their relays. Both are roster indices.
type Group struct {
	Members, Relays []int
	Trip            time.Duration // from the leader to the furthest member
}

// A WitnessState is what a leader has seen of one witness.
type WitnessState struct {
	HasKey   bool // it has been sent its [TagKey]
	Reported bool // a relay had its piece in the last round
	Trusted  bool // it is left to the relays
	Doubted  bool // they have lately failed it
	Proven   bool // it has worked as a relay
	Absent   bool // it has missed the last two rounds
}

func (m *Underway) Code(c *Codec) {
	m.Ballot.Code(c)
	Number(c, &m.Number)
	Number(c, &m.Nonce)
	m.Round.code(c)
	c.Fixed(m.Secret[:])
	c.names(&m.Replicas, MaxReplicas+1)
	List(c, &m.Tree.Groups, MaxGroup, func(g *Group) {
		c.group(&g.Members)
		c.group(&g.Relays)
		Number(c, &g.Trip)
	})
	List(c, &m.Tree.States, MaxWitnesses, func(s *WitnessState) {
		c.Bools(&s.HasKey, &s.Reported, &s.Trusted, &s.Doubted, &s.Proven, &s.Absent)
	})
}

// AskTags asks a relay for the [KeeperTags] of a [RelayDraft] that another replica has sent it.
type AskTags struct{ Nonce uint64 }

func (m *AskTags) Code(c *Codec) { Number(c, &m.Nonce) }
