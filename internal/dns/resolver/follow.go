package resolver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/snapshot"
)

const (
	// Further behind than this, a whole snapshot is fetched instead of changes.
	maxReplay = 600
	// With no statement for this long, the servers may lack the one that is next.
	statementTimeout = 30 * time.Second
	// After a failure, one that polls tries again sooner than usual, and within about this time.
	longestPollRetry = 10 * time.Second
)

var errHiddenChange = errors.New("a hidden change was certified")

// A refusal says why a cosigned snapshot is not offered.
type refusal struct {
	stated
	reason error
}

// A follower is the goroutine that turns the log into versions.
//
// An old disk looks intact. So whatever the folder holds, nothing is offered before the
// follower has asked the servers for the log's head, and has come as far as that. Only the mirror can vouch for a disk sooner.
type follower struct {
	*Resolver
	at        position      // the last statement taken, sound or not; its snapshot is nil at first
	good      *version      // of the last sound snapshot up to there, or nil
	refused   *refusal      // nil unless the snapshot of at is broken
	judged    position      // until a zone is shown, the statement up to which good is the last sound one: see skipped.go
	stored    position      // from disk, while good is nil: see regain
	regained  position      // how far regain has come from there
	firstHead uint64        // the first head that this process was shown; 0 until then
	polled    *client.Entry // the head of the last poll, or nil
	missed    bool          // the last try at the next statement has failed, though that is published
	stuck     bool          // so has the try before, or following has been too slow
	compared  snapshot.Hash // the last zone that compareWithLog has fetched
	savedRoot snapshot.Hash // of the snapshot on disk
	trail     trail         // from there to the good one
	unsaved   bool          // the last try has failed
	savedAt   time.Time     // when that was last tried
	notedAt   time.Time     // when the zone's age was last recorded
}

func (f *follower) run(ctx context.Context) error {
	defer f.storeMark()
	defer f.save()
	var complained time.Time
	for {
		err := f.regain(ctx)
		if !isLie(err) { // the head may be sound, and then the last good zone is not needed
			err = f.jump(ctx, !f.stuck)
		}
		if err == nil && (f.refused != nil || f.hasSkipped()) { // a sound head must not wait for old statements, which the servers may lack
			err = f.catchUp(ctx)
		}
		if err == nil {
			err = f.regain(ctx)
		}
		if err == nil {
			err = f.judgeSkipped(ctx)
		}
		if err == nil && f.config.Every > 0 {
			err = f.poll(ctx)
		} else if err == nil {
			err = f.follow(ctx)
		}
		if isLie(err) {
			return f.stop(ctx, err)
		}
		if err != nil && ctx.Err() == nil && time.Since(complained) > repeatEvery {
			f.config.Log.Warn("cannot follow the log; still trying", "reason", err)
			complained = time.Now()
		}
		// The random part spreads out the resolvers that an outage has lined up.
		if !sleep(ctx, 250*time.Millisecond+rand.N(time.Second+min(f.config.Every, longestPollRetry))) {
			return nil
		}
	}
}

func isLie(err error) bool {
	_, forked := errors.AsType[*client.ForkError](err)
	return forked || errors.Is(err, errHiddenChange)
}

// jump moves to a fresh head, unless replay allows following from where it is.
func (f *follower) jump(ctx context.Context, replay bool) error {
	if f.at.snapshot != nil {
		head, err := f.client.HeadSince(ctx, f.polled)
		if err == nil && f.config.Every > 0 {
			f.polled = head
		}
		if errors.Is(err, cosign.ErrPolicy) && f.current.Load() == nil && f.good != nil && f.markMeetsPolicy() &&
			(f.mirror.names(f.good.snapshot) || f.compareWithLog(ctx)) {
			f.show()
		}
		if err != nil {
			f.missed, f.stuck = false, false // it was cut off, which says nothing of what the servers lack
			return err
		}
		switch f.firstHead = cmp.Or(f.firstHead, head.Number); {
		case head.Number == f.at.Number:
			f.publish()
			return nil
		case head.Statement.Snapshot == f.at.snapshot.Root():
			f.reach(position{head.Checkpoint, head.AsOf, f.at.snapshot})
			return nil
		case replay && head.Number-f.at.Number <= f.longestReplay():
			return nil
		}
	}
	done := f.workOn("fetching the whole zone")
	s, head, err := f.client.Snapshot(ctx)
	if done(); err != nil {
		return err
	}
	f.missed, f.firstHead = false, cmp.Or(f.firstHead, head.Number)
	if f.config.Every > 0 {
		f.polled = head
	}
	f.config.Log.Info("fetched a certified snapshot", "statement", head.Number, "names", s.Len(), "server", head.Server)
	f.reach(position{head.Checkpoint, head.AsOf, s})
	return nil
}

// follow takes statement after statement, for as long as that is the quick way.
func (f *follower) follow(ctx context.Context) error {
	statements := f.client.Follow(f.at.Checkpoint)
	for old := 0; old <= maxReplay; old++ {
		if err := f.advance(ctx, statements); err != nil || f.hasSkipped() {
			return err
		}
		if time.Since(f.at.time) < statementTimeout {
			old = 0
		}
	}
	f.stuck = true
	return nil
}

// advance takes the next statement. To have waited for one that may not exist is no reason to fetch a whole snapshot.
// Nor is one failure, which may be the link's. The second try comes after a head has been had, and so takes a refusal at its word.
func (f *follower) advance(ctx context.Context, statements *client.Follower) error {
	if statements.Patience = 0; f.missed {
		statements.Patience = time.Second
	}
	at, err := step(ctx, statements, f.at)
	missed := err != nil && f.client.Mark().Number > f.at.Number
	if f.missed, f.stuck = missed, missed && f.missed; err == nil {
		f.reach(at)
	}
	return err
}

// longestReplay allows for the statements between two polls, at one a second.
func (f *follower) longestReplay() uint64 { return maxReplay + uint64(f.config.Every/time.Second) }

// poll goes to the head every so often. It reads the statements between only if the snapshot has changed.
func (f *follower) poll(ctx context.Context) error {
	for {
		if err := f.catchUp(ctx); err != nil || f.hasSkipped() {
			return err
		}
		if !sleep(ctx, f.config.Every) {
			return nil
		}
		if err := f.jump(ctx, true); err != nil {
			return err
		}
	}
}

// catchUp takes the statements up to the mark.
func (f *follower) catchUp(ctx context.Context) error {
	statements := f.client.Follow(f.at.Checkpoint)
	for head := f.client.Mark().Number; f.at.Number < head; {
		if err := f.advance(ctx, statements); err != nil {
			return err
		}
	}
	return nil
}

// step returns the position after at, where statements has come to.
func step(ctx context.Context, statements *client.Follower, at position) (position, error) {
	statements.Timeout = statementTimeout
	e, err := statements.Next(ctx)
	if err != nil {
		return at, err
	}
	s, err := e.Apply(at.snapshot)
	if err != nil {
		return at, fmt.Errorf("%w: %w", errHiddenChange, err)
	}
	// Without a date of its own, it is as fresh as the one before.
	return position{e.Checkpoint, cmp.Or(e.AsOf, at.time), s}, nil
}

// reach moves to a verified position, and offers it if it is a sound zone.
func (f *follower) reach(at position) {
	f.at = at
	f.judge(at)
	if f.good != nil {
		f.stored, f.regained = position{}, position{}
	}
	f.publish()
	f.remember()
	if f.refused != nil {
		f.at.snapshot = f.pages.Compacted(at.snapshot)
	}
}

// judge makes a position the good one if it is a sound zone, and otherwise refuses it. While the disk fails, it does neither.
func (f *follower) judge(at position) {
	switch root, offered := at.snapshot.Root(), f.served.state().Offered; {
	case at.Number < offered.Number && root != offered.Root: // an earlier process offered something newer
	case f.refused != nil && f.refused.Root == root:
	case f.good != nil && f.good.snapshot.Root() == root:
		v := *f.good
		v.position = at
		f.good, f.refused = &v, nil
	default:
		if v := f.admit(at, f.good); v != nil {
			f.good, f.refused = v, nil
		} else if f.refused == nil || f.refused.stated != at.stated() {
			return
		}
	}
	if f.good != nil && f.current.Load() == nil && (at.Number == f.good.Number || at.Number == f.judged.Number+1) {
		f.judged = at
	}
}

// publish shows the other half what the follower has found, once it has caught up. On the way,
// it shows each newer zone to those who are answered from the one that the last process served.
func (f *follower) publish() {
	if f.firstHead != 0 && f.at.Number >= f.firstHead && !f.hasSkipped() {
		f.show()
	} else if f.kept.Load() != nil && f.good != nil && f.vouch() {
		f.kept.Store(f.good)
	}
}

// vouch reports whether the mirror names the good zone or none, as it must before that is served.
func (f *follower) vouch() bool {
	err := f.mirror.announce(f.good)
	if err == nil {
		f.layTrail()
		err = f.mirror.note(f.good, f.resumable(f.good))
	}
	if err != nil {
		f.config.Log.Error("cannot record a new zone in the mirror, and so cannot offer it; still trying", "reason", err)
	}
	return err == nil
}

func (f *follower) show() {
	v, was := f.good, f.serving()
	if !f.vouch() {
		return
	}
	if f.refused == nil {
		f.broken.Store(nil)
	}
	if f.current.Store(v); v != nil {
		f.kept.Store(nil)
		f.doubt.Store(nil)
		f.judged = position{}
	}
	f.broken.Store(f.refused)
	if f.serving() == nil || was != nil && was.snapshot.Root() == v.snapshot.Root() {
		return
	}
	f.config.Log.Info("verified the zone", "zone", v.apex.String(), "serial", v.soa.Serial, "statement", v.Number)
	for _, server := range f.servers {
		select {
		case server.changed <- struct{}{}:
		default:
		}
	}
}

// admit returns the version of a snapshot that is to replace old, or nil if it must not.
func (f *follower) admit(at position, old *version) *version {
	if !f.storeMark() {
		return nil
	}
	defer f.workOn(fmt.Sprintf("checking the %d names of statement %d", at.snapshot.Len(), at.Number))()
	v, err := newVersion(at, old)
	if err == nil && at.snapshot.Root() == f.served.state().Offered.Root { // which passed then
		err = v.recall()
	} else if err == nil {
		err = v.check(cmp.Or(old, f.storedVersion()))
	}
	if err != nil {
		if f.refused == nil {
			f.save() // so that the last good zone outlasts a crash
		}
		f.refused = &refusal{at.stated(), err}
		return nil
	}
	v.survey(old)
	unspent, err := f.served.offer(old, v)
	if err != nil {
		f.config.Log.Error("cannot record a new serial, and so cannot offer it; still trying", "reason", err)
		return nil
	}
	if v.inherit(old, unspent, f.served.state().Sent.Root); old == nil {
		f.resume(v)
	}
	return v
}
