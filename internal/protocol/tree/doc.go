// Package tree carries a proposal to the witnesses and their pieces back.
//
// The tree has two levels. The leader, at the [Root], sorts the witnesses into
// about √n groups by their round trip from it, so that a group's pieces come back
// together. Its relays are the witnesses nearest to itself, because the way
// through those is hardly longer than the direct one, wherever it leads. Two
// relays carry every proposal to a group at once. Each adds up the pieces as they
// come, verifies the sum, and reports it; neither waits for the dead. The leader
// takes the best report of every group, and stops at the threshold. Relays report
// seldom, but for the moments in which the round is likely to end (rush.go).
//
// Under the tree lies a star: every replica knows where every witness is.
// The tree is only a way to save the leader work, and is used only where it is
// seen to work:
//
//   - A group that is overdue by its own round trips is asked directly, and so is
//     everyone as soon as the nearest groups show that many have failed at once.
//   - A group is asked directly from the start, unless one of its relays carried
//     the last round well.
//
// The second rule covers a new leader, a new plan, dead relays and lying relays
// alike, with no code for any of them. So a relay can delay its group for part of
// one round, and can never suppress it.
//
// A proposal with many changes is too large for that. It goes through one relay a
// group, and if that is silent through another, appointed on the spot (standin.go).
// That is avoided where most of its changes have been sent ahead (preview.go).
// Only if the witnesses' paths have grown too long for relays is it sent to all (remote.go).
// Who is sent how much of it is decided in one place (form.go).
//
// Both rules send more, which is the cure for lost packets and the wrong one for slow
// witnesses. So the leader asks a few of them directly in every round, in a way that
// tells the two apart (strain.go). Slowness stretches its deadlines. Loss makes it ask
// several times at once. Much of either makes the whole round a star. Whatever
// goes around the relays goes at the pace of the leader's link (outlet.go).
//
// Both halves, [Root] on a replica and [Member] on a witness, are deterministic
// parts of a core.Machine: it offers them each message, and wakes them with itself.
package tree
