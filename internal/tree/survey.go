package tree

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/core"
)

const (
	landmarkCount = 24
	tripUnit      = 100 * time.Microsecond // of a position on the wire

	// A witness surveys often when it starts, because a machine is busy then and
	// the first samples are too long, and ever more rarely afterwards.
	firstSurveyGap = 400 * time.Millisecond
	lastSurveyGap  = 2 * time.Minute
)

// landmarksOf picks the witnesses to which all others measure their round
// trips. It goes by names alone, so that every node picks the same ones without
// being told, and a new roster seldom changes them.
func landmarksOf(r *cosign.Roster) (landmarks []core.Peer, fingerprint uint64) {
	type ranked struct {
		rank uint64
		peer core.Peer
	}
	all := make([]ranked, len(r.Witnesses))
	for i, w := range r.Witnesses {
		hash := sha256.Sum256([]byte(w.Name))
		all[i] = ranked{binary.BigEndian.Uint64(hash[:]), core.Peer(w.Name)}
	}
	slices.SortFunc(all, func(a, b ranked) int { return cmp.Compare(a.rank, b.rank) })
	for _, w := range all[:min(landmarkCount, len(all))] {
		landmarks = append(landmarks, w.peer)
		fingerprint ^= w.rank
	}
	return landmarks, fingerprint
}

// A survey measures a member's round trips to the landmarks and the replicas.
type survey struct {
	landmarks   []core.Peer
	fingerprint uint64
	trips       map[core.Peer]*trip

	next time.Time
	gap  time.Duration
}

// A trip is the last few samples of one round trip. Queues only ever add to a
// sample, so the least is the best estimate.
type trip struct {
	samples [8]time.Duration
	count   int
	told    time.Duration // the estimate that the replicas have
}

func (t *trip) estimate() time.Duration {
	if t.count == 0 {
		return 0
	}
	return max(tripUnit, slices.Min(t.samples[:min(t.count, len(t.samples))]))
}

func newSurvey(r *cosign.Roster, self core.Peer, replicas []core.Peer) *survey {
	s := &survey{trips: map[core.Peer]*trip{}, gap: firstSurveyGap}
	s.landmarks, s.fingerprint = landmarksOf(r)
	for _, p := range slices.Concat(s.landmarks, replicas) {
		s.trips[p] = new(trip)
	}
	s.record(self, 0)
	return s
}

func (s *survey) record(p core.Peer, roundTrip time.Duration) {
	if t := s.trips[p]; t != nil {
		t.samples[t.count%len(t.samples)] = roundTrip
		t.count++
	}
}

// news reports whether the estimates have moved enough, since it last said yes,
// for the replicas to want them.
func (s *survey) news() bool {
	moved := false
	for _, t := range s.trips {
		now := t.estimate()
		moved = moved || (now == 0) != (t.told == 0) || (now-t.told).Abs() > 10*time.Millisecond+now/10
	}
	if moved {
		for _, t := range s.trips {
			t.told = t.estimate()
		}
	}
	return moved
}

func (s *survey) position() []uint16 {
	position := make([]uint16, len(s.landmarks))
	for i, p := range s.landmarks {
		position[i] = uint16(min(s.trips[p].estimate()/tripUnit, math.MaxUint16))
	}
	return position
}
