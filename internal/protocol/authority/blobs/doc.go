// Package blobs keeps a replica's large changes, rosters and orders, which plans name only by digest.
//
// A blob stays while anything names it: a request, the gate, the backlog, the plan or the orders. The store knows none
// of those. Its owner names each blob again and again, by [Store.Name], [Store.Put] or [Store.Fetch], and [Store.Sweep]
// removes the rest. [Store.Tend] takes in what has been fetched, and writes each blob to a file in the background.
// A replica whose disk refuses a blob goes on with it in memory.
//
//	store.go      the bytes: fetching, writing and removing them
//	copies.go     which other replicas have a blob, and asking them to store it
//	batches.go    preparing a blob as a batch, so that its statement is not slow
//
// A blob has at most one write and one refresh under way, and neither before its bytes have come.
package blobs
