package authority

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/seats"
	"halden.example/halden/internal/protocol/stream"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

const (
	// The last segment for a tick is cut lead before it. That leaves a change which is sent
	// half a second before the tick 100 ms to reach the leader, and a cut that comes late
	// 150 ms to spare beyond [stream.Transit]. On a busy zone, others are cut cutEvery and
	// twice that before. The first of them then comes as an ordinary round has ended.
	lead     = 400 * time.Millisecond
	cutEvery = 150 * time.Millisecond
	maxCuts  = 3

	// Those cuts leave the leader's link idle for over half of the time. So in a rush up to rushCuts more come between
	// the last for one tick and the first for the next. That takes leastRush bytes waiting, or some 300 changes.
	rushCuts  = 2
	leastRush = 96 << 10

	// maxSegment bounds one cut. Coded, it takes 65 ms of a witness's 100 Mbit/s, which
	// queues for 100. So the stream's capacity for small changes is 2 MB a second.
	maxSegment = 384 << 10
	capacity   = (maxCuts + rushCuts) * maxSegment

	// A new leader takes the dead for forwarders until they have missed two of its rounds, the second of which closes during the third.
	roundsToKnow = 3

	// piggybackRoom is about what the rest of a proposal leaves of its one packet.
	// The true room is worked out for each statement.
	piggybackRoom = 384
)

// ahead is what a leader has sent to the witnesses before the statement that will name it.
type ahead struct {
	segments  []segment // in no statement yet, in the order in which they must be named
	cutAt     int64     // the time for which the last cut was planned, in Unix nanoseconds
	lookedAt  time.Time // when it last looked for changes to cut, by plan or in a rush
	earlyFor  int64     // the last tick that has had a planned segment
	allowance allowance
	seats     seats.Queue // the requests that are in no segment yet

	batch       []*intake.Change // the one that is being offered, or nil
	batchData   []byte           // its encoding
	batchDigest cosign.Digest    // of that
	batchSince  time.Time        // when it was chosen
}

// A segment is small changes that were sent together.
type segment struct {
	*stream.Transfer
	changes []*intake.Change
	seats   []byte // or, in their place, requests for seats
	// early is 0, except in a busy zone's first segment for a tick, which has most of that tick's changes. It was cut so long before the last cut.
	early time.Duration
}

func changesOf(segments []segment) (changes []*intake.Change) {
	for _, s := range segments {
		changes = append(changes, s.changes...)
	}
	return changes
}

func bytesOf(segments []segment) (bytes int) {
	for _, s := range segments {
		bytes += s.Digest.Size
	}
	return bytes
}

// sender returns the leader's side of the stream, for the roster in office.
func (r *Replica) sender() *stream.Sender {
	g, roster := r.leading, r.head.Roster
	if g.sender == nil || g.sender.Roster().ID() != roster.ID() {
		old := g.sender
		g.sender = stream.NewSender(r.env, stream.SenderConfig{
			Roster: roster, Pacer: r.pacer,
			Alive: r.isAlive, Standbys: r.nearStandbys,
			Sign: func(message []byte) []byte { return r.sign(roster, message) },
		})
		g.inheritSegments(old)
	}
	return g.sender
}

// inheritSegments keeps those that have left for the roster before a handover, if they are of use to the new one. The rest are cut again.
func (g *leader) inheritSegments(old *stream.Sender) {
	if old == nil || !g.sender.Inherit(old) {
		g.segments = nil
		return
	}
	unsent := slices.IndexFunc(g.segments, func(s segment) bool { return !s.HasLeft() || s.seats != nil })
	if unsent >= 0 {
		g.segments = g.segments[:unsent]
	}
}

// isAlive reports whether the witness at that index has been heard from lately.
func (r *Replica) isAlive(i int) bool { return r.directory.Entries()[i].Reachable(r.now) }

// nearStandbys returns the replicas by way of which a symbol is hardly later.
func (r *Replica) nearStandbys() (near []core.Peer) {
	const nearTrip = 60 * time.Millisecond
	for _, n := range r.inTouch() {
		if n.Fresh(r.now) && n.Trip < nearTrip {
			near = append(near, n.Peer)
		}
	}
	return near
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
		if first-wall >= int64(cutEvery) { // or it would leave the first nothing, and the draft would wait for the second
			r.cutInRush(tick)
		}
		return
	}
	at := min(wall-(wall-first)%int64(cutEvery), last)
	if at < last {
		r.due(r.now.Add(time.Duration(at + int64(cutEvery) - wall)))
	}
	// A cut waits for the one before it to leave, and is made up for afterwards,
	// unless by then that would only keep changes from riding.
	if at == g.cutAt || r.sender().Busy() || interval > int64(lead) && tick-wall < int64(stream.Transit) {
		r.cutInRush(tick)
		return
	}
	g.cutAt = at
	queue, changes := r.changesToCut(tick, int(cuts))
	data, _ := queue.Join(changes)
	// Each segment wakes every witness several times. An early one is cut only if the last would be
	// too large to be sure, and the last is left out if its changes are new and can ride.
	if len(data) == 0 || at < last && len(data) < stream.SureSize*3/4 || changes[0].Seq > g.seen && g.mayRide(len(data)) {
		return
	}
	if r.now.Before(g.opensAt) && len(data) <= r.roomBeside(payload{}, nil) {
		return // they ride in a new leader's first statement, which is about to be made
	}
	// A segment that must be confirmed may miss the tick, and so may any behind it. The shortest
	// new changes need not miss it too, for they can ride.
	lean := at < last || len(data) > stream.SureSize || g.allowance.spent > 0
	if lean || len(g.segments) > 0 {
		changes = g.withoutRiders(queue, changes, at == last)
	}
	if len(changes) == 0 {
		return
	}
	send := r.sender().Send
	if lean {
		send = r.leanSend(tick)
	}
	s := r.sendSegment(queue, changes, send)
	if g.earlyFor != tick {
		g.earlyFor, s.early = tick, time.Duration(last-at)
	}
}

// cutInRush sends a segment between the planned ones, if so much waits that the next of those would be slow to leave.
// It meets a lodging or a round, so there is none while those are slow.
func (r *Replica) cutInRush(tick int64) {
	g := r.leading
	enough := max(min(maxSegment, r.sender().Room())/2, leastRush)
	rush := r.backlog.Bytes-bytesOf(g.segments) >= enough && r.config.Interval <= time.Second // or the segment would expire
	if !rush || r.now.Sub(g.lookedAt) < stream.Transit || r.sender().Busy() || r.pathsAreSlow() {
		return
	}
	queue, changes := r.changesToCut(tick, maxCuts)
	draftIsDue := g.tick != tick && g.cutAt >= tick-int64(lead)
	changes = g.withoutRiders(queue, changes, draftIsDue)
	if data, _ := queue.Join(changes); len(data) >= stream.SureSize { // the rest may wait behind a batch
		r.sendSegment(queue, changes, r.leanSend(tick))
	}
}

// changesToCut chooses those of a segment for that tick, which has so many planned cuts.
func (r *Replica) changesToCut(tick int64, cuts int) (intake.Queue, []*intake.Change) {
	g := r.leading
	share := min(r.config.Interval, time.Second).Seconds()
	g.lookedAt = r.now
	g.allowance.begin(tick, share)
	g.allowance.noteDelay(max(r.roundSoFar(), g.overdue(r.now)))

	// Witnesses forget a segment, and during an outage they would not even get it.
	if len(g.segments) > 0 && g.segments[0].Age(r.now) > stream.Retention-timing.Restamp {
		g.segments = nil
	}
	room := min(g.allowance.left(), maxSegment, r.sender().Room())
	if r.triedFor() > timing.Restamp || len(g.segments) == wire.MaxParts || room <= 0 {
		return intake.Queue{}, nil
	}
	queue := r.queue().Without(changesOf(g.segments))
	return queue, queue.Small(room, int(wire.MaxChanges*0.9*share/float64(cuts)))
}

// roundSoFar is [Replica.stalledFor] for the allowance. A round ends with its certificate: with
// the hold, even a quick one takes about [quickRound]. So the hold counts only once it has made a [slowRound].
func (r *Replica) roundSoFar() time.Duration {
	waited := r.stalledFor()
	if waited < slowRound && len(r.pending) > 0 && r.pending[0].certificate != nil {
		return 0
	}
	return waited
}

// leanSend returns how to send a segment that must be confirmed. A tick's draft waits for those up to its first planned one, which have no time
// for a repair. So they get more parity while the later ones need repairs, unless links or processors may be what holds those up.
func (r *Replica) leanSend(tick int64) func([]byte) *stream.Transfer {
	g, sender := r.leading, r.sender()
	isAwaited := g.earlyFor != tick
	hasRoom := !r.pathsAreSlow() && sender.Room() >= maxSegment && g.allowance.sent < sureRate*7/8 && g.allowance.rate() >= sureRate
	if r.head.Number <= g.inherited+roundsToKnow || isAwaited && hasRoom && sender.LeanFallsShort() {
		return sender.SendAmple
	}
	return sender.SendLean
}

// sendSegment returns the segment that it has sent.
func (r *Replica) sendSegment(queue intake.Queue, changes []*intake.Change, send func([]byte) *stream.Transfer) *segment {
	g := r.leading
	data, _ := queue.Join(changes)
	g.segments = append(g.segments, segment{Transfer: send(data), changes: changes})
	g.allowance.spent += len(data)
	r.again()
	return &g.segments[len(g.segments)-1]
}

// dealAgain sends l's segment, if an earlier leader may have named it by the clock alone.
// One that lost the lead for a bad link may have got few of its symbols through.
func (r *Replica) dealAgain(l *pendingStatement) {
	if l.Number <= r.leading.inherited && len(l.Parts) == 1 && l.Parts[0].Size <= stream.SureSize {
		r.sender().Send(l.changes()[:l.Parts[0].Size])
	}
}

// overdue returns by how much the oldest segment that is still on its way has overrun its [lead].
func (a *ahead) overdue(now time.Time) time.Duration {
	for _, s := range a.segments {
		if !s.Delivered(now) {
			return now.Sub(s.Queued) - lead
		}
	}
	return 0
}

// withoutRiders leaves out of a segment's changes the shortest new ones that fit in a proposal, if
// the later ones may overtake them. In a signed zone few may. The last segment for a tick then ends before
// the first rider: it would miss that tick anyway, so the rest lose nothing by waiting for the next.
func (g *leader) withoutRiders(queue intake.Queue, changes []*intake.Change, last bool) []*intake.Change {
	backwards := queue
	queue.Changes, backwards.Changes = changes, slices.Clone(changes)
	slices.Reverse(backwards.Changes)
	stale := slices.DeleteFunc(slices.Clone(changes), func(c *intake.Change) bool { return c.Seq > g.seen })
	riders := backwards.Smallest(piggybackRoom, len(changes)-1, stale)
	switch rest := queue.Without(riders).Changes; {
	case len(riders) == 0:
		return changes
	case queue.MayGoFirst(rest):
		return rest
	case last:
		return changes[:slices.Index(changes, riders[len(riders)-1])]
	}
	return changes
}

// batchProgress says how far the batch that is being offered has got, if there is one.
func (r *Replica) batchProgress() *BatchProgress {
	if r.leading == nil || r.leading.batch == nil {
		return nil
	}
	arrived, kept := r.sender().Progress(r.leading.batchDigest)
	return &BatchProgress{Bytes: r.leading.batchDigest.Size, Arrived: arrived, Kept: kept, WaitedMS: r.now.Sub(r.leading.batchSince).Milliseconds()}
}

// A payload is the changes of one statement.
type payload struct {
	batch       []*intake.Change
	segments    []segment
	piggybacked []*intake.Change // these ride with the statement
	early       time.Duration    // how long the last of the segments may still be on its way
}

// choose returns what the next statement can name without making any witness wait.
func (r *Replica) choose(queue intake.Queue, handover *cosign.Handover) (p payload) {
	g := r.leading
	if handover == nil && g.batch != nil && r.sender().Kept(g.batchDigest) && r.blobs.SetHas(r.leading.term, g.batchDigest) && r.blobs.Ready(g.batchDigest, r.top()) && queue.MayGoFirst(g.batch) {
		p.batch = g.batch
	}
	count, slow := len(p.batch), r.pathsAreSlow()
	for i, s := range g.segments {
		if !r.mayName(s, slow) || slow && s.MayLag(r.now) || count+len(s.changes) > wire.MaxChanges {
			break
		}
		p.early, _ = s.ArrivesIn(r.now)
		p.segments, count = g.segments[:i+1], count+len(s.changes)
	}
	waiting := changesOf(g.segments[len(p.segments):])
	p.piggybacked = queue.Without(p.batch, changesOf(p.segments)).Smallest(max(r.roomBeside(p, handover), g.roomInDraft()), wire.MaxChanges-count, waiting)
	return p
}

// join returns the changes of p's statement.
func (p payload) join(queue intake.Queue) []byte {
	var data []byte
	var run []*intake.Change
	for _, s := range p.segments {
		run = append(run, s.changes...)
		if s.seats != nil {
			before, _ := queue.Join(run)
			data, run = slices.Concat(data, before, s.seats), nil
		}
	}
	rest, _ := queue.Join(append(run, p.piggybacked...))
	if data == nil {
		return rest
	}
	return append(data, rest...)
}

func (p payload) parts() (parts []cosign.Digest) {
	for _, s := range p.segments {
		parts = append(parts, s.Digest)
	}
	return parts
}

// named notes that a statement has taken p.
func (a *ahead) named(p payload) {
	a.segments = slices.Clone(a.segments[len(p.segments):])
	if p.batch != nil {
		a.batch, a.batchData = nil, nil
	}
}

// tendOffers chooses the next batch, and goes on offering it, and the next roster.
func (r *Replica) tendOffers() {
	g := r.leading
	if len(g.batch) > 1 {
		// One of them may have overtaken a small change, which a change that signs the zone has since forbidden.
		if queue := r.queue(); queue.InOrder && len(queue.Batch()) < len(g.batch) {
			g.batch, g.batchData = nil, nil
		}
	}
	if g.batch == nil && r.backlog.StoredBytes > 0 {
		queue := r.queue()
		g.batch, g.batchSince = queue.Batch(), r.now
		if len(g.batch) == 1 {
			g.batchData, g.batchDigest = queue.Data(g.batch[0]), g.batch[0].Stored
		} else if g.batch != nil {
			g.batchData, _ = queue.Join(g.batch)
			g.batchDigest = r.env.Work.Digest(g.batchData)
		}
	}
	if g.batch != nil {
		r.blobs.Spread(r.blobs.Put(g.batchDigest, g.batchData))
		r.sender().Offer(g.batchDigest, g.batchData)
	} else if c := g.admission.gate.Examining(); c != nil && c.Token == "" && c.Stored.Size > ledger.LargeBatch && r.blobs.Get(c.Stored) != nil {
		// A zone takes minutes at the gate and minutes on the way. Only the authority's own is sent before its verdict.
		r.sender().Offer(c.Stored, r.blobs.Get(c.Stored))
	}
	if r.approvedNext() != nil {
		r.sender().Offer(r.offeredRoster())
	}
}
