package certificates

import (
	"math/bits"
	"slices"
)

// A breach is a set of broken promises.
type breach uint8

const (
	losesOlder         breach = 1 << iota // a served certificate other than the newest is on no honest witness's disk
	losesNewest                           // the newest would be lost if only half of the replicas failed
	replacesStatement                     // a leader has drafted another statement at a number that was served
	replacesNeedlessly                    // a claim has done without a certificate that it could have fetched
	deadEnd                               // some replica, or an empty one, could not continue the log by itself

	allPromises = deadEnd<<1 - 1
)

func (w *world) judge(s *state) breach {
	broken := s.broken
	if s.served > 0 && upTo(s.served-1)&^s.synced != 0 {
		broken |= losesOlder
	}
	mustFail := s.failed
	for i, r := range s.replicas {
		if r.disk.certificates.has(s.served) {
			mustFail |= 1 << i
		}
	}
	if s.served > 0 && !s.synced.has(s.served) && !isMost(bits.OnesCount8(mustFail), w.replicas) {
		broken |= losesNewest
	}
	isStuck := func(r replica) bool { return !w.goesOnAlone(s, r.folder) || !w.goesOnAlone(s, r.disk) }
	if isStuck(replica{}) || slices.ContainsFunc(s.replicas[:w.replicas], isStuck) {
		broken |= deadEnd
	}
	return broken
}

// isMost is never true of one disk, which is not enough for a certificate.
func isMost(some, all int) bool { return some > 1 && 2*some > all }

// goesOnAlone reports whether a replica can lead and get the next statement signed, if the others and the liars are never heard again.
func (w *world) goesOnAlone(s *state, f folder) bool {
	f.head = max(f.head, s.seen.highest())
	f.known = max(f.known, f.head)
	witnesses := *s
	witnesses.seen |= upTo(f.head) // it has them hold its head
	return w.mayLead(f, s.ordersHead, s.stamped, true) && w.maySign(&witnesses, f.head+1)
}

// search tries every state, breadth first, and returns a shortest story that breaks any of those promises.
func (w *world) search(promises breach) (states int, story []move) {
	type step struct {
		from int32
		move move
	}
	queue, steps := []state{w.start()}, []step{{}}
	met := map[state]bool{queue[0]: true}
	for at := 0; at < len(queue); at++ {
		if w.judge(&queue[at])&promises != 0 {
			for ; at != 0; at = int(steps[at].from) {
				story = append(story, steps[at].move)
			}
			slices.Reverse(story)
			break
		}
		w.successors(queue[at], func(m move, next state) {
			if !met[next] {
				met[next] = true
				queue, steps = append(queue, next), append(steps, step{int32(at), m})
			}
		})
	}
	return len(queue), story
}
