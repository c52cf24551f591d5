package authority

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/internal/protocol/stream"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// The last segment for a tick is cut lead before it. That leaves a change which is sent
	// half a second before the tick 100 ms to reach the leader, and a cut that comes late
	// 150 ms to spare beyond [stream.Transit]. On a busy zone, others are cut cutEvery and
	// twice that before, so that the work is spread over the time between two rounds.
	lead     = 400 * time.Millisecond
	cutEvery = lead / 2
	maxCuts  = 3

	// maxSegment bounds one cut. Coded, it takes 65 ms of a witness's 100 Mbit/s, which
	// queues for 100. So the stream's capacity for small changes is 1.1 MB a second.
	maxSegment = 384 << 10
	capacity   = maxCuts * maxSegment

	// On ordinary paths, liars cannot make a round take slowRound. One that does cuts a segment
	// down to 96 KB, the next to 48, and each quicker round doubles it again. So where links or
	// processors cannot carry the changes, submitters wait and ticks do not.
	slowRound    = 1250 * time.Millisecond
	mostHalvings = 3

	// piggybackRoom is about what the rest of a proposal leaves of its one packet.
	// The true room is worked out for each statement.
	piggybackRoom = 384
)

// ahead is what a leader has sent to the witnesses before the statement that will name it.
type ahead struct {
	segments []segment // in no statement yet, in the order in which they must be named
	cutAt    int64     // the time for which the last cut was planned, in Unix nanoseconds
	halvings int       // of the size of a segment, from 0 to mostHalvings

	batch       []*fsm.Change // the one that is being offered, or nil
	batchData   []byte        // its encoding
	batchDigest cosign.Digest // of that
}

// A segment is small changes that were sent together.
type segment struct {
	*stream.Transfer
	changes []*fsm.Change
}

func changesOf(segments []segment) (changes []*fsm.Change) {
	for _, s := range segments {
		changes = append(changes, s.changes...)
	}
	return changes
}

// sender returns the leader's side of the stream, for the roster in office.
func (r *Replica) sender() *stream.Sender {
	g, roster := r.leading, r.head.Roster
	if g.sender == nil || g.sender.Roster().ID() != roster.ID() {
		g.segments = nil
		g.sender = stream.NewSender(r.env, stream.SenderConfig{
			Roster: roster, Pacer: r.pacer,
			Alive: func(i int) bool { return r.directory.Entries()[i].Reachable(r.now) },
			Sign:  func(message []byte) []byte { return r.sign(roster, message) },
		})
	}
	return g.sender
}

// cut sends a segment if one is due. The next tick is at that wall time.
func (r *Replica) cut(wall, tick int64) {
	g, interval := r.leading, int64(r.config.Interval)
	// Where ticks are closer than the lead, the one cut follows each statement.
	last := max(tick-int64(lead), tick-interval)
	cuts := min(maxCuts, 1+max(last-(tick-interval)-1, 0)/int64(cutEvery))
	first := last - (cuts-1)*int64(cutEvery)
	if wall < first {
		r.due(r.now.Add(time.Duration(first - wall)))
		return
	}
	at := min(wall-(wall-first)%int64(cutEvery), last)
	if at < last {
		r.due(r.now.Add(time.Duration(at + int64(cutEvery) - wall)))
	}
	// A cut waits for the one before it to leave, and an early one for the round to end. It
	// is made up for afterwards, unless by then that would only keep changes from riding.
	if at == g.cutAt || r.sender().Busy() || at < last && len(r.pending) > 0 ||
		interval > int64(lead) && tick-wall < int64(stream.Transit) {
		return
	}
	if g.cutAt = at; r.stalledFor() >= slowRound {
		g.noteRound(r.stalledFor())
	}

	// Witnesses forget a segment, and during an outage they would not even get it.
	if len(g.segments) > 0 && r.now.Sub(g.segments[0].Queued) > stream.Retention/2 {
		g.segments = nil
	}
	if r.stalledFor() > restampEvery || len(g.segments) == wire.MaxParts {
		return
	}
	share := float64(min(interval, int64(time.Second))) / float64(time.Second) / float64(cuts)
	queue := r.queue().Without(changesOf(g.segments))
	changes := queue.Small(min(min(int(capacity*share), maxSegment)>>g.halvings, r.sender().Room()), int(fsm.MaxMarks*0.9*share))
	data, _ := queue.Join(changes)
	// Each segment wakes every witness several times. An early one must fill a block, and
	// the last is left out if its changes are new and can ride in the proposal.
	if len(data) == 0 || at < last && len(data) < stream.BlockSize || len(data) <= piggybackRoom && changes[0].Seq > g.seen {
		return
	}
	// Where rounds are slow, there is no time for repairs. Short segments need none, but take
	// nearly twice the packets, which would only add to an overload. So they are for lossy paths.
	for len(changes) > 0 && len(g.segments) < wire.MaxParts {
		count := len(changes)
		if g.halvings > 0 && r.root.Lossy() {
			count = fitting(changes, stream.SureSize)
			data, _ = queue.Join(changes[:count])
		}
		g.segments, changes = append(g.segments, segment{r.sender().Send(data), changes[:count]}), changes[count:]
	}
	r.again()
}

// fitting counts the first changes that fit in so many bytes, and at least one.
func fitting(changes []*fsm.Change, bytes int) int {
	for i, c := range changes {
		if bytes -= c.Size(); bytes < 0 {
			return max(i, 1)
		}
	}
	return len(changes)
}

// batchProgress says how far the batch that is being offered has got, if there is one.
func (r *Replica) batchProgress() *BatchProgress {
	if r.leading == nil || r.leading.batch == nil {
		return nil
	}
	arrived, kept := r.sender().Progress(r.leading.batchDigest)
	return &BatchProgress{Bytes: r.leading.batchDigest.Size, Arrived: arrived, Kept: kept}
}

// noteRound takes the time that the witnesses needed for a statement, or have taken so far.
func (a *ahead) noteRound(took time.Duration) {
	if took >= slowRound {
		a.halvings = min(max(a.halvings+1, 2), mostHalvings)
	} else {
		a.halvings = max(a.halvings-1, 0)
	}
}

// A payload is the changes of one statement.
type payload struct {
	batch       []*fsm.Change
	segments    []segment
	piggybacked []*fsm.Change // these go in the proposal itself
}

// choose returns what the next statement can name without making any witness wait.
func (r *Replica) choose(queue fsm.Queue, handover *cosign.Handover) (p payload) {
	g := r.leading
	if handover == nil && g.batch != nil && r.sender().Kept(g.batchDigest) && queue.MayGoFirst(g.batch) {
		p.batch = g.batch
	}
	count := len(p.batch)
	for i, s := range g.segments {
		if !s.Arrived(r.now) || count+len(s.changes) > fsm.MaxMarks {
			break
		}
		p.segments, count = g.segments[:i+1], count+len(s.changes)
	}
	waiting := changesOf(g.segments[len(p.segments):])
	p.piggybacked = queue.Without(p.batch, changesOf(p.segments)).Smallest(r.roomBeside(p, handover), fsm.MaxMarks-count, waiting)
	return p
}

func (p payload) parts() (parts []cosign.Digest) {
	for _, s := range p.segments {
		parts = append(parts, s.Digest)
	}
	return parts
}

// roomBeside returns how many bytes of changes a proposal of p can carry in one packet.
func (r *Replica) roomBeside(p payload, handover *cosign.Handover) int {
	top, longest := r.top(), cosign.Digest{Size: cosign.MaxBatch}
	s := cosign.Statement{Origin: top.Origin, Number: top.Number + cosign.Window, Changes: longest, Handover: handover}
	if p.batch != nil || handover != nil {
		s.Batch = longest
	}
	stamp := cosign.Stamp{Checkpoint: cosign.Checkpoint{Origin: s.Origin, Number: s.Number}, Time: r.env.Clock.Wall().UnixMilli()}
	const unset = 110 // the length of the changes, and the group that the tree gives a relay
	return wire.OnePacket - unset - len(wire.Encode(&wire.Proposal{Stamp: stamp, Statement: s.Bytes(), Parts: p.parts()}))
}

// named notes that a statement has taken p.
func (a *ahead) named(p payload) {
	if a.segments = slices.Clone(a.segments[len(p.segments):]); p.batch != nil {
		a.batch, a.batchData = nil, nil
	}
}

// tendOffers chooses the next batch, and goes on offering it, and the next roster.
func (r *Replica) tendOffers() {
	g := r.leading
	if g.batch == nil && r.state.StoredBytes > 0 && !r.log.Doubt() {
		queue := r.queue()
		if g.batch = queue.Batch(); len(g.batch) == 1 {
			g.batchData, g.batchDigest = queue.Data(g.batch[0]), g.batch[0].Stored
		} else if g.batch != nil {
			g.batchData, _ = queue.Join(g.batch)
			g.batchDigest = r.env.Work.Digest(g.batchData)
		}
	}
	if g.batch != nil {
		r.sender().Offer(g.batchDigest, g.batchData)
	}
	if r.next != nil && r.approved() {
		r.sender().Offer(r.state.Proposed.File, r.blobs.get(r.state.Proposed.File))
	}
}
