// Package tree carries a proposal to the witnesses, and their pieces back.
//
// The leader sorts the witnesses by their round trip into about √n groups, so that a
// group's pieces come back together. Two relays carry each proposal to a group, add up
// its pieces, and report the sum. The relays are the witnesses nearest to the leader,
// since the way through those is hardly longer than the direct one, wherever it leads.
//
// Relays only save the leader work. A proposal fits in one packet, so the leader can
// afford to ask everyone itself, and it climbs one ladder in every round:
//
//  1. At once, it asks every witness that the relays have yet to report, or have lately failed,
//     and those with whom the round is likely to end.
//  2. When a group is due, or its relays are silent, it asks the members that are missing.
//  3. From 600 ms on it believes no relay, and asks all who are missing, again and again.
//
// The last step is on the leader's own clock, so no witness can put it off. That alone
// keeps the promise of three seconds: ../README.md has the sum. The first step covers a
// new leader, a new plan, dead relays and lying ones, with no code for any of them.
// After a round in which many asks were lost, the next takes the second early, and three times.
// While the witnesses are starved, a round has only the third, and its asks wait: see [pacer.Pacer.RepeatGap].
//
// The leader's side is [Root]. Begin with ladder.go:
//
//	ladder.go   whom to ask, and when
//	round.go    counting pieces and reports up to the threshold
//	inspection.go    finding the wrong ones, when a sum fails
//	judge.go    what a round shows of the witnesses and their relays
//	plan.go     making groups, and choosing relays
//	delivery.go drafts, which take the same way before their round
//	keys.go     what keeps a relay from making up answers to those
//	successor.go going on where a leader has died
//	handover.go and where the roster has changed
//
// The witness's side is [Member], in member.go, relay.go and drafts.go. Both sides use sum.go,
// and both are deterministic parts of a core.Machine. testdata/ shows them at work.
package tree
