// Package directory knows who is where.
//
// The roster has no addresses. Each witness's [Client] says hello to every replica's
// [Server], with a contact that it has signed, and asks them for the contacts of the few
// witnesses that it talks to. So a replica can withhold an address, but cannot forge one
// or bring back an old one, and a standby can take over without asking anybody.
//
// A hello also says how far away the witness is, and whether it could sign. A witness may
// lie about both. They decide who is tried first, and never who is asked or counted.
//
// And it says which release the witness runs, from which version.go chooses the version of
// the protocol to use. With it goes how much of the log's history the witness lacks, for which
// historyholders.go holds a handover.
//
// Begin with server.go, then client.go.
package directory
