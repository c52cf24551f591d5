package wire

import "time"

// PacketOverhead is the bytes of IP, UDP, the seal and the frame's head.
const PacketOverhead = 100

// Cost returns the bytes that a message of that size may take of its sender's link, with every
// packet's overhead, its parity and its free repeats. Budgets are charged this, and not the size.
func (l Lane) Cost(size int) int {
	l, packets := l.For(size), max(1, (size+OnePacket-1)/OnePacket)
	return (packets + l.Parities(packets) + l.Repeats(packets)) * ((size+packets-1)/packets + PacketOverhead)
}

// CostOf returns the [Lane.Cost] of m.
func CostOf(m Message) int { return LaneOf(m).Cost(len(Encode(m))) }

// Repeats returns how many of a message's packets the transport sends again for free. That
// covers a loss of 10% each way. Any more are paid for from [Upkeep].
func (l Lane) Repeats(packets int) int {
	if !l.Resent() {
		return 0
	}
	return packets / 4
}

// The transport sends some packets for witnesses of which no machine knows. Their rates are in
// bytes on the link. With 500 liars, those of a replica add up to 9.7 Mbit/s, which its pacer leaves free.
var (
	// Detours is for the packets that a replica passes on. A starting witness needs about 10 KB.
	Detours = Rate{Sure: 1000, Each: 100_000, All: 125_000}

	replicaUpkeep = Rate{Sure: 500, Each: 250_000, All: 250_000}
	witnessUpkeep = Rate{Sure: 2000, Each: 1_000_000, All: 1_000_000}
)

// DetourCeiling is the rate up to which a replica lends for long messages. It is above what 500 liars
// can keep up at the rate of [Detours], loans and all, so they leave the loans to others a tenth of the time.
const DetourCeiling = 700_000

// MaxDetourPackets bounds a message that takes a detour. It is sent once, and a larger one would seldom arrive.
const MaxDetourPackets = 32

// For how long those rates can be saved up.
const DetourBurst, UpkeepBurst, LateBurst = 5 * time.Second, 3 * time.Second, 100 * time.Millisecond

// LateRate returns the bytes a second of the [Bulk] lane that a node in that role sends to witnesses later than
// its machine did. A long answer leaves as receipts open its window, so liars can hold many back, and let them go
// together. At a replica they go before all that is paced,
// and with 2 MiB of that, ticks on the worst paths were late.
func LateRate(role Senders) float64 {
	if role == Replicas {
		return 512 << 10
	}
	return 4 << 20
}

// Upkeep returns the rate for repeats, receipts, pings and pongs at a node in that role.
func Upkeep(role Senders) Rate {
	if role == Replicas {
		return replicaUpkeep
	}
	return witnessUpkeep
}

// Invites reports whether m asks for an answer that may be of any size. Its sender keeps room for that.
func Invites(m Message) bool {
	switch m := m.(type) {
	case *Claim, *PassClaim, *AskPending, *AskEntries, *AskCertificates, *AskAnchor, *AskPart, *Search:
		return true
	case *Gossip: // for evidence
		return !m.Reply
	}
	return false
}
