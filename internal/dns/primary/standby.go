package primary

import (
	"context"
	"errors"
	"time"

	"halden.example/halden/internal/dns/zone"
)

// Of a primary and its standby, a replica follows one until the other has had a higher serial than any before for probeEvery.
// Two signers make other signatures under one serial, so each move takes a whole transfer, and a brief lead must cause none.

const probeEvery = 5 * time.Second

// A heard is something that one of the servers has said.
type heard[T any] struct {
	from  int32 // its index in [Follower.servers]
	value T
}

// A probed is the serial of the server that is not followed.
type probed struct {
	heard[uint32]
	resets uint64 // of the order, before the server was asked
	// mayBeOld says that the operator has set the highest serial, and this one has not been seen to change since. It may be from before
	// the serials began anew, for a secondary takes no lower one.
	mayBeOld bool
}

// probe asks the server that is not followed for its serial, and hands that on once it is probeEvery old.
func (f *Follower) probe(ctx context.Context) {
	var last [2]*probed // of each server
	for ctx.Err() == nil && len(f.servers) > 1 {
		other, resets := 1-f.followed.Load(), f.resets.Load()
		serial, err := f.servers[other].serial(ctx)
		if f.health.probed(err == nil) && ctx.Err() == nil {
			f.Log.Warn("the standby primary does not answer", "reason", err)
		}
		var now *probed
		if was := last[other]; err == nil {
			now = &probed{heard[uint32]{other, serial}, resets, resets > 0}
			if was != nil && was.resets == resets {
				now.mayBeOld = was.mayBeOld && was.value == serial
			}
			last[other] = now
			f.health.otherHas(serial, was != nil && was.value != serial, now.mayBeOld)
		}
		if sleep(ctx, probeEvery) {
			if old := f.otherSerial.Swap(now); now != nil && (old == nil || *old != *now) {
				f.wake()
			}
		}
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
	case !f.settled && badSerial && other.value == f.highest: // the other replicas moved before this one started
		f.Log.Info("following the other primary, which has the published serial", "standby", other.from == 1, "serial", other.value)
	case !other.mayBeOld && (!f.judged || zone.Newer(other.value, f.highest)):
		f.Log.Warn("following the other primary, which is ahead", "standby", other.from == 1, "serial", other.value)
	default:
		return false
	}
	f.turnTo(other.from)
	return true
}

// leaveStandby is for when the operator has lowered the highest serial from old. If a zone by hand has put the published serial below
// the standby's, the serials have begun anew at the server that is nearer to that. The other may still have the zone that was replaced.
func (f *Follower) leaveStandby(ctx context.Context, published, old uint32) {
	if f.followed.Load() == 0 {
		return
	}
	standby, err := f.servers[1].serial(ctx)
	if err != nil {
		standby = old
	}
	if !zone.Newer(standby, published) {
		return
	}
	if primary, err := f.servers[0].serial(ctx); err == nil && primary-f.highest < standby-f.highest || err != nil && standby == old {
		f.turnTo(0)
	}
}

func (f *Follower) turnTo(server int32) {
	f.followed.Store(server)
	f.copy, f.believed, f.settled, f.trails = nil, nil, true, false
}
