// Package stream carries changes from the leader to every witness ahead of the
// statement that names them, so that a proposal always fits in one packet.
//
// What is sent at one time is a segment, named by its digest. It is cut into blocks, and
// each block is compressed and Reed-Solomon coded into symbols of one packet, any k of
// which give it back (the words are those of RFC 5052). The roster is split into
// groups of up to 128. The leader deals each block's symbols out among the members
// of each group, and each member passes its own on to the rest. So the leader sends
// one coded copy for each group, and a witness sends and receives one, whatever the
// size of the roster. A witness that is left short asks its neighbours, who are in
// other groups, for the symbols that it lacks.
//
// There are two priorities, and small changes go first. A quiet zone's one segment gets
// parity enough for the worst paths, and a statement may name it by the leader's own clock.
// A busy zone's are lean, and may be named once most of a sample of witnesses have them. A batch
// takes the room that is left, and may be named once the witnesses have stored and applied it.
//
// The stream is only a cache. A witness checks every statement against its own
// digests, and package fetch gets it whatever the stream has failed to bring.
//
// Both sides:
//
//	code.go      a segment's blocks and symbols, and how a symbol is authenticated
//	pack.go      how a block is compressed
//	groups.go    groups and neighbours, which follow from the roster alone
//	cache.go     the symbols that a node holds, and how it serves them
//
// The leader's side, a [Sender]:
//
//	sender.go    dealing symbols out; begin here
//	confirm.go   when a statement may name a lean segment
//	shortfall.go noticing that lean parity is too little
//	pace.go      how fast a batch is dealt
//	dealers.go   having the standbys deal most of it; and their side, a [Dealer]
//	ahead.go     coding its next blocks meanwhile
//	recode.go    coding an old block again, which every witness has lost
//	inherit.go   keeping what was sent before a handover
//	offer.go     a batch's window, and when a statement may name it
//
// The witness's side, a [Receiver]:
//
//	receiver.go  passing symbols on, and putting segments together
//	repair.go    asking for what is missing
//	helpers.go   whom to ask, where many cannot be reached
//	greet.go     finding its group and its neighbours
//
// ../README.md has the worst case, and journal/where-each-constant-comes-from.md derives the constants.
package stream
