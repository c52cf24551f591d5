package runner

import (
	"context"
	"syscall"
	"time"

	"halden.example/halden/lab/load"
	"halden.example/halden/lab/scenario"
)

// A rollback holds the folders to which one strike may return its victims.
type rollback struct {
	*scenario.Strike
	taken   bool
	backups []backup // by node, under each process's lock
}

// at is when the folders are to be copied. It may be before time 0.
func (b *rollback) at() time.Duration { return b.From - b.Fault.Age.D() }

// spread is how long the copying takes, so that it is no burst that the run would
// feel. A copy is off by at most a second, and by at most an eighth of its age.
func (b *rollback) spread() time.Duration { return min(2*time.Second, b.Fault.Age.D()/4) }

func (r *run) planRollbacks() {
	r.vault, r.rollbacks = newVault(), map[*scenario.Strike]*rollback{}
	for _, e := range r.timeline {
		if e.Undo && e.Strike.Fault.Do == scenario.Rollback {
			r.rollbacks[e.Strike] = &rollback{Strike: e.Strike, backups: make([]backup, r.Nodes())}
		}
	}
}

// copyEarly makes the copies that are due before time 0, which is not yet known:
// the number of statements still to come stands in for it.
func (r *run) copyEarly(ctx context.Context, toCome int) {
	for _, b := range r.rollbacks {
		if !b.taken && b.at() < 0 && b.at() <= -time.Duration(toCome)*r.Interval.D() {
			r.copyFolders(ctx, b, time.Now(), 0)
		}
	}
}

// copyOnTime makes the other copies.
func (r *run) copyOnTime(ctx context.Context) {
	for _, b := range r.rollbacks {
		if !b.taken && b.Fault.Age > 0 {
			r.background.Go(func() { r.copyFolders(ctx, b, r.start.Add(b.at()-b.spread()/2), b.spread()) })
		}
	}
}

func (r *run) copyFolders(ctx context.Context, b *rollback, from time.Time, spread time.Duration) {
	b.taken = true
	first, count := 0, r.Witnesses
	if b.Fault.Who.Pick.Replicas() {
		first, count = r.Witnesses, r.Authorities
	}
	for i := range count {
		if load.SleepUntil(ctx, from.Add(spread*time.Duration(2*i+1)/time.Duration(2*count))) != nil {
			return
		}
		p := r.fleet.processes[first+i]
		r.fleet.do(p, func() (err error) {
			r.diskTurns <- struct{}{}
			defer func() { <-r.diskTurns }()
			b.backups[first+i], err = r.copyFolder(p)
			return err
		})
	}
}

// copyFolder copies between the node's writes. Only a node that leaves no gap is
// stopped for it, and a paused one always leaves a gap.
func (r *run) copyFolder(p *process) (b backup, err error) {
	for attempt, still := 0, false; !still && err == nil; attempt++ {
		if attempt == 8 {
			p.signal(syscall.SIGSTOP)
			defer p.signal(syscall.SIGCONT)
		}
		b, still, err = r.vault.copy(p.Data, b)
	}
	return b, err
}
