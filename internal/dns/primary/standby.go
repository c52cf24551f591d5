package primary

import (
	"context"
	"errors"
	"time"

	"halden.example/halden/internal/dns/zone"
)

// Of a primary and its standby, a replica follows one until the other has had a higher serial than any before for aheadFor.
// Two signers make other signatures under one serial, so each move takes a whole transfer, and a brief lead must cause none.

const (
	aheadFor   = 5 * time.Second
	probeEvery = 500 * time.Millisecond
)

// A heard is something that one of the servers has said.
type heard[T any] struct {
	from  int32 // its index in [Follower.servers]
	value T
}

// A probed is the serial of the server that is not followed.
type probed struct {
	heard[uint32]
	resets   uint64 // of the order, before the server was asked
	mayBeOld bool   // it was not believed then
}

// probe asks a server for its serial. While that one is not followed, it hands each answer on once it is aheadFor old.
func (f *Follower) probe(ctx context.Context, server int32) {
	type dated struct {
		*probed
		at time.Time
	}
	var recent []dated
	for ; ctx.Err() == nil; sleep(ctx, probeEvery) {
		resets, doubted := f.resets.Load(), f.doubts(server)
		serial, err := f.servers[server].serial(ctx)
		changed := f.sight(server, serial, err == nil)
		if server == f.followed.Load() {
			if err != nil {
				f.giveUp()
			}
			recent = nil
			continue
		}
		if f.health.probed(err == nil) && ctx.Err() == nil {
			f.Log.Warn("the standby primary does not answer", "reason", err)
		}
		var now *probed
		if err == nil {
			now = &probed{heard[uint32]{server, serial}, resets, doubted}
			f.health.otherHas(*now, changed)
		}
		for recent = append(recent, dated{now, time.Now()}); len(recent) > 0 && time.Since(recent[0].at) >= aheadFor; recent = recent[1:] {
			if ripe, old := recent[0].probed, f.otherSerial.Swap(recent[0].probed); ripe != nil && (old == nil || *old != *ripe) {
				f.wake()
			}
		}
		f.cutShort(f.otherSerial.Load())
	}
}

// move is for after a look, with its outcome. It reports whether the other server, which
// had the given serial before that look, is followed from now on.
func (f *Follower) move(other *probed, outcome error) bool {
	_, inDoubt := errors.AsType[inDoubtError](outcome)
	_, badSerial := errors.AsType[serialError](outcome)
	if f.settled = f.settled || outcome == nil; errors.Is(outcome, errNoTransfer) {
		other = f.otherSerial.Load() // the look may have been long, and the followed server has nothing to set against it
	}
	switch {
	case inDoubt || other == nil || other.from == f.followed.Load() || other.resets != f.resets.Load():
		return false
	case !f.settled && badSerial && !other.mayBeOld && other.value == f.highest: // the other replicas moved before this one started
		f.Log.Info("following the other primary, which has the published serial", "standby", other.from == 1, "serial", other.value)
	case !other.mayBeOld && (!f.judged || zone.Newer(other.value, f.highest)):
		f.Log.Warn("following the other primary, which is ahead", "standby", other.from == 1, "serial", other.value)
	case !other.mayBeOld && f.doubts(f.followed.Load()):
		f.Log.Warn("following the other primary, at which the serials have begun anew", "standby", other.from == 1, "serial", other.value)
	default:
		return false
	}
	f.turnTo(other.from)
	return true
}

func (f *Follower) turnTo(server int32) {
	f.followed.Store(server)
	f.copy, f.believed, f.settled, f.trails = nil, nil, true, false
}
