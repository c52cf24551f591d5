package gate

import (
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

// Whenever the ledger has saved a large zone, the gate lets go of what its own has in common with that. The work follows
// all that differs, which includes any batch that waits for its statement.

const (
	// quickLoose is the most memory of a snapshot that is rebased while the replica waits. That is about 50 ms of work.
	quickLoose = 8 << 20
	// After a larger one, changes have the gate for so many times as long.
	rebaseRest = 4
)

type rebasing struct {
	began  time.Time
	job    *disk.Job
	result *snapshot.Snapshot // belongs to the job
}

// rebase does that now, or begins it in the background, if it is due.
func (g *Gate) rebase() {
	s := g.snapshot
	if s == nil || g.rebasing != nil || s.IsRebased() {
		return
	}
	if s.Loose() <= quickLoose {
		g.snapshot = s.Rebased().Fine()
		return
	}
	now := g.env.Clock.Now()
	if now.Before(g.rebaseAt) {
		return
	}
	r := &rebasing{began: now}
	g.rebasing = r
	r.job = g.fs.Background(func() {
		g.env.Work.Charge(core.Loading, s.Loose())
		r.result = s.Rebased().Fine()
	})
}

func (g *Gate) collectRebased() {
	if r := g.rebasing; r != nil && r.job.Done() {
		g.snapshot = r.result
		g.rebasing = nil
		now := g.env.Clock.Now()
		g.rebaseAt = now.Add(rebaseRest * now.Sub(r.began))
	}
}
