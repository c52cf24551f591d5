package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/lab/history"
	"halden.example/halden/lab/report"
)

// fetchTimeout is how long a server gets to find a statement. One that has lost
// its disk fills in history in the background.
const fetchTimeout = 20 * time.Second

// Fetch ends a run by asking for old and new statements, with their certificates,
// from every replica and some of each one's signers. Only the nodes that are
// marked as settled are asked, and every one that is asked must answer.
func (l *Load) Fetch(ctx context.Context, settled []bool) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	l.mu.Lock()
	probed, newest := slices.Clone(l.probed), l.newest
	l.mu.Unlock()

	var all sync.WaitGroup
	const oldest, latest, others, signersEach = 2, 3, 15, 5
	for rank, i := range rand.Perm(len(probed)) {
		if rank >= others && i >= oldest && i < len(probed)-latest {
			continue
		}
		number := uint64(i + 1)
		for node := l.Scenario.Witnesses; node < l.Scenario.Nodes(); node++ {
			if settled[node] {
				all.Go(func() { l.fetch(ctx, node, number) })
			}
		}
		signers := slices.DeleteFunc(l.keepers(probed[i], probed[len(probed)-1].Roster()), func(node int) bool { return !settled[node] })
		for _, j := range rand.Perm(len(signers))[:min(signersEach, len(signers))] {
			all.Go(func() { l.fetch(ctx, signers[j], number) })
		}
	}

	// The history needs every statement that anyone accepted, and a witness may
	// have served one that the probe has yet to see.
	follower := l.newClient(append([]string{l.URLs[newest.server]}, l.replicas()...), 2).FollowFrom(uint64(len(probed)) + 1)
	for range int(newest.number) - len(probed) {
		if e, err := follower.Next(ctx); err == nil {
			l.Recorder.Entry(e.Bytes, e.Payload)
		}
	}
	all.Wait()
}

// keepers returns the nodes that signed c and are still in the last roster. A witness that a
// handover has dropped owes nothing. Nodes are numbered by the first roster, and signers by c's own.
func (l *Load) keepers(c *cosign.Certificate, last *cosign.Roster) (nodes []int) {
	for _, name := range c.Roster().Names(c.Aggregate.Signers) {
		node, ours := l.Roster.Index(name)
		if _, stays := last.Index(name); ours && stays {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// fetch leaves it to the checker to verify what it was served.
func (l *Load) fetch(ctx context.Context, node int, number uint64) {
	read := history.Read{Kind: history.Fetch, Client: "auditor", Server: report.Node(l.Scenario, node), Began: now(), Number: number}
	for again := true; again; {
		statement, certificate, err := l.fetchOnce(ctx, node, number)
		if err == nil {
			read.Error, read.Statement, read.Certificate = "", cosign.LeafHash(statement), l.Recorder.Document(certificate)
			break
		} else if read.Error == "" || ctx.Err() == nil {
			read.Error = err.Error()
		}
		again = SleepUntil(ctx, time.Now().Add(250*time.Millisecond)) == nil
	}
	read.At = now()
	l.Recorder.Read(read)
}

func (l *Load) fetchOnce(ctx context.Context, node int, number uint64) (statement, certificate []byte, err error) {
	if certificate, err = Get(ctx, l.road, fmt.Sprint(l.URLs[node], "/certificate/", number), fetchTimeout/2); err != nil {
		return nil, nil, err
	}
	if c, err := cosign.PeekCheckpoint(certificate); err != nil || c.Number != number {
		return nil, nil, fmt.Errorf("it served no certificate of that number, but %.80q", certificate)
	}
	statement, err = Get(ctx, l.road, fmt.Sprint(l.URLs[node], "/statement/", number), fetchTimeout/2)
	return statement, certificate, err
}
