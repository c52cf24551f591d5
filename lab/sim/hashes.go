package sim

import (
	"context"
	"crypto/sha256"
	"hash"
	"runtime"

	"golang.org/x/sync/errgroup"

	"halden.example/halden/cosign"
	"halden.example/halden/lab/scenario"
)

// traced lists the 200 storms whose traces show that a change to the code has changed no behaviour.
// Each row is the first so many seeds that [TryWith] plays. The slowest come first, so that all cores end together.
var traced = []struct {
	with  string
	first uint64
	count int
}{
	{Relayed, 1, 8},
	{"", BusySchemeSeeds, 4},
	{"", BusySeeds, 12},
	{"", SchemeSeeds, 16},
	{"", 1, 50},
	{Handover, 1000, 30},
	{FailOver, 2000, 25},
	{LastReplica, 3000, 15},
	{Stories, 4000, 20},
	{string(scenario.Wipe), 5000, 10},
	{WithinABoot, 6000, 5},
	{Paged, 7000, 5},
}

// A TraceHash sums up one storm: every message with its bytes and its time, every line that is logged, and every fault.
type TraceHash struct {
	Outcome
	With string
	Hash cosign.Hash
}

// A hashedTrace takes each message's bytes in place of its description, so the names of types and fields do not count.
type hashedTrace struct{ hash.Hash }

// HashTraces plays 200 varied storms on every processor, and returns their hashes in a fixed order.
func HashTraces(ctx context.Context) ([]TraceHash, error) {
	var hashes []TraceHash
	for _, row := range traced {
		for seed, found := row.first, 0; found < row.count; seed++ {
			if stormWith(seed, row.with) != nil {
				hashes = append(hashes, TraceHash{Outcome: Outcome{Seed: seed}, With: row.with})
				found++
			}
		}
	}
	var players errgroup.Group
	players.SetLimit(runtime.GOMAXPROCS(0))
	for i, h := range hashes {
		players.Go(func() error {
			if ctx.Err() == nil {
				hashes[i] = hashTrace(h.Seed, h.With)
			}
			return ctx.Err()
		})
	}
	return hashes, players.Wait()
}

func hashTrace(seed uint64, with string) TraceHash {
	trace := hashedTrace{sha256.New()}
	o, _ := TryWith(seed, with, trace)
	return TraceHash{o, with, cosign.Hash(trace.Sum(nil))}
}
