package load

import (
	"cmp"
	"context"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/tree"
	"halden.example/halden/lab/history"
	"halden.example/halden/lab/report"
)

// Leaders lists who led, in order.
type Leaders []Term

// A Term is one replica's, and lasts until the next.
type Term struct {
	Node  int       `json:"node"`
	Since time.Time `json:"since"`
}

// At returns the node of the replica that had last been seen leading at t.
func (all Leaders) At(t time.Time) int {
	i, _ := slices.BinarySearchFunc(all, t, func(r Term, t time.Time) int { return r.Since.Compare(t) })
	return all[max(i-1, 0)].Node
}

// Watch runs the probe, and keeps track of who leads, until ctx ends.
func (l *Load) Watch(ctx context.Context) {
	var all sync.WaitGroup
	for node := l.Scenario.Witnesses; node < l.Scenario.Nodes(); node++ {
		all.Go(func() { l.watchReplica(ctx, node) })
	}
	l.probe(ctx)
	all.Wait()
}

func (l *Load) watchReplica(ctx context.Context, node int) {
	for SleepUntil(ctx, time.Now().Add(100*time.Millisecond)) == nil {
		if l.Leaders().At(time.Now()) == node {
			continue // only its successor has news, and asking would add to its measured cost
		}
		var status struct {
			Leading bool `json:"leading"`
		}
		body, err := Get(ctx, l.direct, l.URLs[node]+"/status", time.Second)
		if err != nil || json.Unmarshal(body, &status) != nil || !status.Leading || l.Silent(node) {
			continue
		}
		l.mu.Lock()
		if l.leaders[len(l.leaders)-1].Node != node {
			l.leaders = append(l.leaders, Term{node, time.Now()})
		}
		l.mu.Unlock()
	}
}

// Leaders returns who has led so far.
func (l *Load) Leaders() Leaders {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.leaders)
}

// Leader implements [scenario.Stage].
func (l *Load) Leader() int {
	last := l.Leaders().At(time.Now())
	for node := l.Scenario.Witnesses; node < l.Scenario.Nodes() && l.Silent(last); node++ {
		if !l.Silent(node) {
			return node
		}
	}
	return last
}

// Relays implements [scenario.Stage]. If the leader does not answer at once, its
// last answer must do.
func (l *Load) Relays() (witnesses []int) {
	l.askForTree(context.Background(), 50*time.Millisecond)
	l.mu.Lock()
	defer l.mu.Unlock()
	groups := slices.Clone(l.view.Groups)
	slices.SortStableFunc(groups, func(a, b tree.GroupView) int { return cmp.Compare(b.Signers, a.Signers) })
	for _, g := range groups {
		witnesses = append(witnesses, g.Relays...)
	}
	// Every group's first in line comes before any group's second.
	for rank, more := 0, true; more; rank++ {
		more = false
		for _, g := range groups {
			if rank < len(g.Next) {
				witnesses, more = append(witnesses, g.Next[rank]), true
			}
		}
	}
	return witnesses
}

// askForTree also records whom the leader blames.
func (l *Load) askForTree(ctx context.Context, limit time.Duration) {
	leader := l.Leader()
	var view tree.View
	body, err := Get(ctx, l.direct, l.URLs[leader]+"/tree", limit)
	if err != nil || json.Unmarshal(body, &view) != nil || len(view.Witnesses) != l.Scenario.Witnesses {
		return
	}
	blame := history.Blame{By: report.Node(l.Scenario, leader), At: now()}
	for i, w := range view.Witnesses {
		if w.State == tree.Lying {
			blame.Witnesses = append(blame.Witnesses, history.Witness(i))
		}
	}
	if len(blame.Witnesses) > 0 {
		l.Recorder.Blame(blame)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.view = view
}

// inspect looks, once a second, at the tree and at some witnesses' evidence.
func (l *Load) inspect(ctx context.Context, start time.Time, all *sync.WaitGroup) {
	const sample = 20
	for at := 800 * time.Millisecond; SleepUntil(ctx, start.Add(at)) == nil; at += time.Second {
		all.Go(func() { l.askForTree(ctx, time.Second) })
		for _, node := range rand.Perm(l.Scenario.Witnesses)[:min(sample, l.Scenario.Witnesses)] {
			all.Go(func() { l.askForEvidence(ctx, node) })
		}
	}
}

func (l *Load) askForEvidence(ctx context.Context, node int) {
	asked := now()
	if body, err := Get(ctx, l.road, l.URLs[node]+"/evidence", 2*time.Second); err == nil {
		l.Recorder.Poll(history.Witness(node), asked, cosign.SplitEvidence(body)...)
	}
}
