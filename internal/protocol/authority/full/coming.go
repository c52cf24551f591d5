package full

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// A statement can have two candidates: the certificate that its leader closed, and the first
// certificate, which a later leader puts in that place. The replicas choose one. No clock has a part in that.
//
//  1. A replica votes for the first candidate that it sees. It syncs the vote, and then tells the others.
//  2. A candidate is chosen once a quorum have voted for it. A vote gives way only to one that is chosen.
//  3. A replica serves one that is chosen once it has synced that too.
//
// The quorum is most of the replicas, so all serve the same bytes. That can fail only
// if a voter loses its disk, or a leader goes on without most of the replicas.

const (
	// A voter asks for the outcome after firstAskAfter, and then after twice as long each time, up to lastAskAfter.
	// It repeats the vote itself only from repeatAfter on: copies would hold up what follows them on a long path.
	firstAskAfter, repeatAfter, lastAskAfter = 50 * time.Millisecond, 400 * time.Millisecond, 1600 * time.Millisecond
	// saveAgainAfter a failure, which stands as the replica's problem until then.
	saveAgainAfter = 500 * time.Millisecond
	// maxComing bounds those that wait for a disk or a vote. The rest are asked for later.
	maxComing = 256
)

// A stage says how far a certificate has come at this replica.
type stage int

const (
	seen   stage = iota // its vote is not synced yet
	voted               // it is, and the replica waits for a quorum
	chosen              // it is served once the file of its minute has it
)

// A coming certificate has been checked, and is not served yet.
type coming struct {
	*held
	support
	stage stage

	askAt    time.Time     // when the others are next asked for the outcome
	patience time.Duration // how long the last question was given; 0 until the vote has been sent
}

// support is what the other replicas have said of some bytes.
type support struct {
	voters []core.Peer // these have synced them
	served bool        // one of them serves them, or an archive does
}

func (s *support) add(o support) {
	s.served = s.served || o.served
	for _, p := range o.voters {
		if !slices.Contains(s.voters, p) {
			s.voters = append(s.voters, p)
		}
	}
}

// isChosen is rule 2. It counts this replica, so the write of rule 3 may also be its vote.
func (k *Collector) isChosen(c *coming) bool { return c.served || len(c.voters)+1 >= k.quorum }

// saving is a write in the background.
type saving struct {
	job    *disk.Job
	votes  []*coming // that it syncs
	chosen []*coming // that it adds to the files of their minutes
	err    error     // valid once the job is done
}

func (k *Collector) comingAt(number uint64) *coming {
	if i := slices.IndexFunc(k.coming, func(c *coming) bool { return c.number == number }); i >= 0 {
		return k.coming[i]
	}
	return nil
}

func (k *Collector) comingIn(stages ...stage) (all []*coming) {
	for _, c := range k.coming {
		if slices.Contains(stages, c.stage) {
			all = append(all, c)
		}
	}
	return all
}

// advance takes each coming certificate as far as it can go, and returns when to do so again.
func (k *Collector) advance(now time.Time) time.Time {
	for _, c := range k.coming {
		if k.isChosen(c) {
			c.stage = chosen
		}
	}
	k.endSaving(now)
	k.beginSaving(now)
	k.endSaving(now)
	next := core.Never
	for _, c := range k.comingIn(voted) {
		if !now.Before(c.askAt) {
			k.askAll(now, c)
		}
		next = core.Earliest(next, c.askAt)
	}
	return next
}

// askAll tells the others of a vote, and asks whether they serve a certificate of that
// statement. Those of version 7 say so only when they are asked.
func (k *Collector) askAll(now time.Time, c *coming) {
	if c.patience == 0 || c.patience >= repeatAfter {
		k.env.Net.Send(&wire.Full{Certificate: c.bytes, Vote: true}, k.others...)
	}
	if c.patience > 0 {
		k.env.Net.Send(&wire.AskFull{First: c.number, Wanted: cosign.Set(nil).Complement(1)}, k.others...)
	}
	c.patience = min(max(2*c.patience, firstAskAfter), lastAskAfter)
	c.askAt = now.Add(c.patience)
}

// Failure returns the error of the last write, which is tried again until it works.
func (k *Collector) Failure() error { return k.failure }

func (k *Collector) beginSaving(now time.Time) {
	if k.saving != nil || now.Before(k.saveAt) || len(k.comingIn(seen, chosen)) == 0 {
		return
	}
	s := &saving{votes: k.comingIn(seen), chosen: k.comingIn(chosen)}
	served := k.since(0)
	added := heldIn(s.chosen)
	votes := heldIn(k.comingIn(seen, voted))
	k.saving = s
	s.job = k.files.fs.Background(func() {
		// In this order, a vote leaves its file only when another file has the outcome.
		s.err = k.files.add(added, served)
		if s.err == nil && len(s.votes) > 0 {
			s.err = k.files.write(votesFile, votes)
		}
	})
}

func heldIn(coming []*coming) (all []*held) {
	for _, c := range coming {
		all = append(all, c.held)
	}
	return all
}

func (k *Collector) endSaving(now time.Time) {
	s := k.saving
	if s == nil || !s.job.Done() {
		return
	}
	k.saving, k.failure = nil, s.err
	k.withholding.Store(s.err != nil)
	if s.err != nil {
		k.saveAt = now.Add(saveAgainAfter)
		return
	}
	for _, c := range s.votes {
		c.stage = max(c.stage, voted)
	}
	for _, c := range s.chosen {
		k.insert(c.held)
		if !c.served {
			k.env.Net.Send(&wire.Full{Certificate: c.bytes}, k.others...)
		}
	}
	k.coming = slices.DeleteFunc(k.coming, func(c *coming) bool { return slices.Contains(s.chosen, c) })
}
