package client

import (
	"context"
	"errors"
	"time"

	"halden.example/halden/cosign"
)

// A run below the mark takes two round trips: one for its statements, and one for its proof. So a follower that is far
// behind the mark asks for further runs beside the next.
// Each is verified like any other, and none is needed: what fails is asked for in its turn. Only proof of a fork cannot be had again, so the follower keeps it.
const (
	maxAhead = 15
	// The runs that are fetched together double while they take less than this. Then a thin link is not crowded.
	quickRuns = time.Second
)

// runsAhead are the runs after the next one, in order. Each channel gets the run's entries, or nil.
type runsAhead []chan []*Entry

// fetchAhead starts to fetch the runs after a number, until ctx ends. Together they take at most [cosign.MaxExcerpt] bytes.
func (f *Follower) fetchAhead(ctx context.Context, number uint64) (runs runsAhead) {
	c, limit := f.client, cosign.MaxExcerpt/max(f.ahead, 1)
	mark := c.Mark()
	if mark == nil {
		return nil
	}
	p := c.quick()
	p.parallel, p.tries, p.due, p.hedge = 1, 1, patience, patience
	for ; len(runs) < f.ahead && number < mark.Number; number += cosign.MaxEntries {
		after, path := cosign.Checkpoint{Number: number}, runPath(number+1, min(number+cosign.MaxEntries, mark.Number))
		run := make(chan []*Entry, 1)
		runs = append(runs, run)
		go func() {
			entries, err := race(ctx, c, p, func(s server) ([]*Entry, error) { return s.entriesAfter(after, false, path, limit) })
			if fork, is := errors.AsType[*ForkError](err); is {
				f.fork.CompareAndSwap(nil, fork)
			}
			run <- entries
		}()
	}
	return runs
}

// appendTo adds the runs that follow entries without a gap, and come within a time. It reports whether all did.
func (runs runsAhead) appendTo(entries []*Entry, within time.Duration) (_ []*Entry, all bool) {
	late := time.After(within)
	for _, run := range runs {
		select {
		case next := <-run:
			last := entries[len(entries)-1]
			if next == nil || next[0].Number != last.Number+1 || next[0].Statement.History != last.Root {
				return entries, false
			}
			entries = append(entries, next...)
		case <-late:
			return entries, false
		}
	}
	return entries, true
}

// aheadAfter returns how many runs to fetch beside the next, after these entries have taken that long.
func aheadAfter(entries []*Entry, took time.Duration) int {
	size := 0
	for _, e := range entries {
		size += len(e.Bytes) + len(e.Payload)
	}
	runs := (len(entries) + cosign.MaxEntries - 1) / cosign.MaxEntries
	if took >= quickRuns {
		return runs / 2
	}
	room := cosign.MaxExcerpt / 2 / (size/runs + 1) // the next may be twice as large
	return min(2*runs, room, maxAhead)
}
