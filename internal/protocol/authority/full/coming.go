package full

import (
	"cmp"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

const (
	// confirmEvery is how often a leader offers its own to the others, until one has saved it.
	confirmEvery = 50 * time.Millisecond
	// saveAgainAfter a failure, which stands as the replica's problem until then.
	saveAgainAfter = 500 * time.Millisecond
	// maxComing bounds those that wait for a disk. The rest are asked for later.
	maxComing = 256
)

// A coming certificate is served once it is chosen, and on the disks of this replica and
// another, if any can save it. So it outlasts a crash of them all, and the loss of all the replicas' disks.
type coming struct {
	*held
	closed    bool // this replica has made it from its own round
	proposed  bool // the present ballot may deposit it
	deposited bool // it is chosen; one from another replica begins with that
	saved     bool // it is on this disk
	shared    bool // another replica has sent these bytes, which it does only from its disk

	deposit  *wire.Deposit // as it is sealed; nil before the first ask
	keepers  cosign.Set    // the witnesses that have said that they keep that; nil before the first ask
	asked    int           // how often they have been asked
	patience time.Duration // how long an ask is given
	askedAt  time.Time     // when they were last asked
	askAgain time.Time     // when to ask the rest; at first zero, unless it is to wait its turn
}

func (c *coming) savable() bool { return c.deposited && !c.saved }

// saving is a write in the background.
type saving struct {
	job *disk.Job
	of  []*coming // those that it adds
	err error     // valid once the job is done
}

func (k *Keeper) comingAt(number uint64) *coming {
	if i := slices.IndexFunc(k.coming, func(c *coming) bool { return c.number == number }); i >= 0 {
		return k.coming[i]
	}
	return nil
}

// release saves the coming certificates, passes on the leader's own, and serves those that are safe.
func (k *Keeper) release(now time.Time) time.Time {
	k.endSaving(now)
	k.beginSaving(now)
	k.endSaving(now)
	var unshared []*coming
	k.coming = slices.DeleteFunc(k.coming, func(c *coming) bool {
		safe := c.saved && (c.shared || k.alone || k.Unaided)
		if safe {
			k.insert(c.held)
		} else if c.saved {
			unshared = append(unshared, c)
		}
		return safe
	})
	if len(unshared) == 0 {
		return core.Never
	}
	if !now.Before(k.confirmAt) {
		k.confirmAt = now.Add(confirmEvery)
		// The newest go first, or /full/checkpoint would wait for all that a search has found.
		slices.SortFunc(unshared, func(a, b *coming) int { return cmp.Compare(b.number, a.number) })
		for _, c := range unshared[:min(len(unshared), perAnswer)] {
			k.env.Net.Send(&wire.Full{Certificate: c.bytes}, k.others...)
			k.env.Net.Send(&wire.AskFull{First: c.number, Wanted: cosign.Set(nil).Complement(1)}, k.others...)
		}
	}
	return k.confirmAt
}

// Failure returns the error of the last write, which is tried again until it works.
func (k *Keeper) Failure() error { return k.failure }

func (k *Keeper) beginSaving(now time.Time) {
	if k.saving != nil || now.Before(k.saveAt) || !slices.ContainsFunc(k.coming, (*coming).savable) {
		return
	}
	s, all := new(saving), slices.Clone(k.since(0))
	var minutes []int64
	for _, c := range k.coming {
		if c.deposited {
			all = append(all, c.held)
		}
		if c.savable() {
			s.of, minutes = append(s.of, c), append(minutes, minuteOf(c.time))
		}
	}
	slices.Sort(minutes)
	k.saving = s
	s.job = k.files.fs.Background(func() { s.err = k.files.save(slices.Compact(minutes), all) })
}

func (k *Keeper) endSaving(now time.Time) {
	s := k.saving
	if s == nil || !s.job.Done() {
		return
	}
	k.saving, k.failure = nil, s.err
	if k.withholding.Store(s.err != nil); s.err != nil {
		k.saveAt = now.Add(saveAgainAfter)
		return
	}
	for _, c := range s.of {
		c.saved = true
	}
}
