package wire

import (
	"time"

	"halden.example/halden/cosign"
)

func init() {
	register(80, Paced, new(Raft), Rule{From: Replicas, Size: MaxSize, Work: Transfer})
	register(81, Datagram, new(Keepalive), Rule{From: Replicas, Size: OnePacket, Work: Lookup})
	register(82, Paced, new(Forward), Rule{From: Replicas, Size: MaxSize, Work: Transfer})
	register(83, Datagram, new(Store), Rule{From: Replicas, Size: 64, Work: Transfer})
	register(84, Datagram, new(Stored), Rule{From: Replicas, Size: 64, Work: Lookup})
	register(85, Datagram, new(Challenge), Rule{From: Replicas, Size: 16, Work: Signature})
	register(86, Datagram, new(Proof), Rule{From: Replicas, Size: 80, Work: Signature})
	register(95, Datagram, new(NotStored), Rule{From: Replicas, Size: 64, Work: Lookup})
	register(89, Datagram, new(Committed), Rule{From: Replicas, Size: 96, Work: Transfer})
}

// Raft carries one message of the Raft library from one replica to another.
type Raft struct {
	Group uint64
	Body  []byte // a raftpb.Message
	// Doubt says that the sender's log may have lost entries.
	Doubt bool
	// Match and MatchTerm name the last entry that a leader believes the receiver to hold.
	// MatchTerm is 0 if the leader has compacted that entry away.
	Match, MatchTerm uint64
	// Secured is how many of those would outlast the rollback of any one replica.
	Secured uint64
	// Successor is the member that a leader would have stand first if it fell silent.
	Successor uint64
	// Busy is how long a leader expects to be silent.
	Busy time.Duration
	// Beat numbers a leader's regular heartbeats from 1, and likewise every copy of a follower's answers to
	// heartbeats and appends. It is 0 in any other message.
	Beat uint64
	// Applied and Last are how far a leader's log is committed, and where it ends. Only heartbeats have them.
	Applied, Last uint64
	// Imported says that a leader's log may have orders that were never offered to the escrow.
	Imported bool
}

func (m *Raft) Code(c *Codec) {
	Number(c, &m.Group)
	c.Bytes(&m.Body, MaxSize)
	c.Bool(&m.Doubt)
	Number(c, &m.Match)
	Number(c, &m.MatchTerm)
	Number(c, &m.Secured)
	Number(c, &m.Successor)
	Number(c, &m.Busy)
	Number(c, &m.Beat)
	Number(c, &m.Applied)
	Number(c, &m.Last)
	if c.More(true) {
		c.Bool(&m.Imported)
	}
}

// A Keepalive is what each replica tells every other several times a second,
// whether or not it is a member, and whoever leads.
type Keepalive struct {
	Group uint64 // 0 until the sender has joined one
	ID    uint64 // in Raft; a replica takes a new one whenever it loses its log

	Term, LastTerm, LastIndex uint64
	Led                       bool   // it leads, or hears a leader
	Resigned                  uint64 // the last term in which it gave up leading

	// Sent is by the sender's steady clock. Echo is the last Sent that it had from
	// the receiver, advanced by the time since.
	Sent, Echo time.Duration
	Wall       int64 // Unix milliseconds

	Fitness Fitness
	Release Release
	// Leader is the hash of its leader's name, or zero if it has none.
	Leader cosign.Hash

	Applied uint64 // the last index that it has applied
	Members uint64 // a fingerprint of the members as of that
	Known   uint64 // a fingerprint of the names of all the replicas that it knows of, with its own
	Clear   bool   // it loses few packets from a majority of the voters that does not include its leader
	Blank   bool   // its log has been begun, has no statement, and is in doubt
}

// Fitness is a replica's own view of how well it could lead.
type Fitness struct {
	Able    bool          // its disk, clock, key and ledger are in order
	Head    uint64        // the newest statement that it serves
	Answers int           // to its latest poll of witnesses, if it has had reason for one
	Quorum  time.Duration // its round trip to a majority of replicas
	Lacking bool          // it may not have all that its log names
	Given   uint64        // the last statement of which a certificate may have left the authority
	Unsure  bool          // it cannot tell that, as only a leader can
	History History       // how much of the published log it lacks
	Greeted bool          // a threshold of witnesses have lately said hello to it
	Cramped bool          // its disk refuses writes that no tick waits for
}

// History counts the published statements that a replica lacks.
type History struct {
	Pruned  uint64 // for good
	Missing uint64 // until it has fetched them
	Limited bool   // it has limits, and so will prune
	// Extents are those of its statements and of its certificates.
	Extents [2]Extent
	// Unhashed bounds how many hashes it lacks, of the oldest statements that it does not have.
	Unhashed struct{ AtLeast, AtMost uint64 }
}

// An Extent bounds what a replica has.
type Extent struct {
	EmptyTo    uint64 // up to here it has nothing but handovers
	WholeAfter uint64 // after this it has all
}

// KeepsAll reports whether the replica has given up no statement, and will not.
func (h History) KeepsAll() bool { return !h.Limited && h.Pruned == 0 }

func (m *Keepalive) Code(c *Codec) {
	Number(c, &m.Group)
	Number(c, &m.ID)
	Number(c, &m.Term)
	Number(c, &m.LastTerm)
	Number(c, &m.LastIndex)
	c.Bool(&m.Led)
	Number(c, &m.Resigned)
	Number(c, &m.Sent)
	Number(c, &m.Echo)
	Number(c, &m.Wall)
	c.Bool(&m.Fitness.Able)
	Number(c, &m.Fitness.Head)
	Number(c, &m.Fitness.Answers)
	Number(c, &m.Fitness.Quorum)
	m.Release.code(c)
	if !c.decoding || len(c.data) > 0 {
		c.Hash(&m.Leader)
	}
	if !c.decoding || len(c.data) > 0 {
		Number(c, &m.Fitness.History.Pruned)
		Number(c, &m.Fitness.History.Missing)
		c.Bool(&m.Fitness.Lacking)
		Number(c, &m.Fitness.Given)
	}
	if !c.decoding || len(c.data) > 0 {
		c.Bool(&m.Fitness.Unsure)
	}
	if !c.decoding || len(c.data) > 0 {
		Number(c, &m.Applied)
		Number(c, &m.Members)
		Number(c, &m.Known)
		c.Bool(&m.Clear)
	}
	if !c.decoding || len(c.data) > 0 {
		c.Bool(&m.Fitness.Greeted)
	}
	if !c.decoding || len(c.data) > 0 {
		c.Bools(&m.Fitness.Cramped, &m.Blank)
	}
	if !c.decoding || len(c.data) > 0 {
		c.Bool(&m.Fitness.History.Limited)
	}
	if !c.decoding || len(c.data) > 0 {
		for i := range m.Fitness.History.Extents {
			Number(c, &m.Fitness.History.Extents[i].EmptyTo)
			Number(c, &m.Fitness.History.Extents[i].WholeAfter)
		}
	}
	if !c.decoding || len(c.data) > 0 { // version 6 ends here
		Number(c, &m.Fitness.History.Unhashed.AtLeast)
		Number(c, &m.Fitness.History.Unhashed.AtMost)
	}
}

// Committed tells a replica that has missed a change of members, while there is no leader
// to do so, of an entry that is committed.
type Committed struct {
	Group, Index, Term uint64
	Image              cosign.Digest // of all that the log comes to there, or zero if that is not on offer
	Doubt              bool          // the sender's log may have lost committed entries
	Memo               Memo          // of the image
}

// A Memo is what the replicated log's entries say beyond their state. It is zero if that is not known.
type Memo struct {
	Gap uint64 // the state may lack the receipts of statements up to this one
}

func (m *Memo) Code(c *Codec) {
	Number(c, new(uint64)) // two numbers have no use
	Number(c, new(uint64))
	Number(c, &m.Gap)
}

func (m *Committed) Code(c *Codec) {
	Number(c, &m.Group)
	Number(c, &m.Index)
	Number(c, &m.Term)
	c.Digest(&m.Image)
	c.Bool(&m.Doubt)
	if !c.decoding || len(c.data) > 0 {
		m.Memo.Code(c)
	}
}

// Forward asks the leader to put an entry in the replicated log. There is no
// answer: the sender sees it there, or asks again.
type Forward struct {
	Entry   []byte
	Term    uint64      // in which the receiver was thought to lead
	Applied uint64      // up to this index, the sender's log had no verdict on the entry
	Base    cosign.Hash // if not zero, the root of the only zone to which a change may be made
	Last    uint64      // the last statement in the sender's log, or 0 if it does not say
}

func (m *Forward) Code(c *Codec) {
	if c.Bytes(&m.Entry, MaxSize); !c.decoding || len(c.data) > 0 {
		Number(c, &m.Term)
		Number(c, &m.Applied)
		c.Hash(&m.Base)
	}
	if !c.decoding || len(c.data) > 0 {
		Number(c, &m.Last)
	}
}

// Store asks a replica to fetch a batch or a roster from the sender and keep it
// on disk, so that an entry of the replicated log may name it.
type Store struct{ Digest cosign.Digest }

func (m *Store) Code(c *Codec) { c.Digest(&m.Digest) }

// Stored answers [Store].
type Stored struct{ Digest cosign.Digest }

func (m *Stored) Code(c *Codec) { c.Digest(&m.Digest) }

// NotStored answers [Store] while the sender lacks the bytes.
type NotStored struct{ Digest cosign.Digest }

func (m *NotStored) Code(c *Codec) { c.Digest(&m.Digest) }

// A Challenge asks a replica to show that it has the authority's key.
type Challenge struct{ Nonce uint64 }

func (m *Challenge) Code(c *Codec) { Number(c, &m.Nonce) }

// Proof answers [Challenge], with that key's signature of the nonce and the sender's name.
type Proof struct{ Signature [64]byte }

func (m *Proof) Code(c *Codec) { c.Fixed(m.Signature[:]) }
