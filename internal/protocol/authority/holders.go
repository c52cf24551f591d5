package authority

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
)

// A certificate is held once an honest witness has it on disk. Then it outlives the whole
// authority. A quarter of the witnesses may lie, and liars can answer first, so more than a
// quarter must say that they hold it. Of a large roster 80 of a panel will do, which is drawn
// for each certificate. Of 200, liars are 80 less than once in a million, and 150 are able.
//
// The panel is what makes a statement on time, wherever the liars are. But its 80th nearest is as far as
// the 800th of 2,000. So if the 501 nearest are clearly nearer than that, they are asked as well.
const (
	panelSize, panelHolders = 200, 80
	fewestHolders           = 3

	// holdTimeout is the round trip to the nearer half of a panel, and a slow sync. It doubles once.
	holdTimeout = 120 * time.Millisecond
	// A panel that has been asked this often in vain is drawn again.
	asksPerPanel = 12

	// The nearest are asked if they are nearer by worthAsking, which is what it takes to ask them and to hear them.
	// One more is asked for every spareHolder that are needed, since packets are lost and some are slow.
	worthAsking, spareHolder = 25 * time.Millisecond, 12
)

// holding is a leader's progress in having one certificate held.
type holding struct {
	panel    cosign.Set // nil before the first ask
	holders  cosign.Set // all who have said that it is on their disks
	needed   int        // how many more of the panel must; 0 before the first ask
	anyMore  int        // or how many more of the whole roster
	among    int        // the size of that roster. The next may be larger
	asked    int        // how often the panel has been asked
	askAgain time.Time  // when to ask those who are missing
}

func holdersNeeded(roster *cosign.Roster) int {
	return min(max(fewestHolders, len(roster.Witnesses)/4+1), panelHolders, roster.Threshold)
}

func (h *holding) held() bool { return h.panel != nil && min(h.needed, h.anyMore) <= 0 }

func (h *holding) isOverdue() bool { return h.asked > 3 && !h.held() }

// askToHold sends l's certificate, behind the earlier ones that are not held either.
func (r *Replica) askToHold(l *pendingStatement, earlier [][]byte) {
	ask := r.nextToAsk(&l.holding)
	if len(ask) == 0 {
		return
	}
	if l.asked > 3 {
		// The signers may all have lost the statement with their disks, and until
		// it is served they can fetch it from nobody.
		if proposal := r.proposal(l, l.certificate.Time); proposal != nil {
			r.env.Net.Send(proposal, ask...)
		}
	}
	r.env.Net.Send(&wire.Published{Certificate: l.Certificate, Hold: true, Earlier: earlier}, ask...)
}

// nextToAsk returns those whom it is time to ask, if any, and counts them as asked.
func (r *Replica) nextToAsk(h *holding) (ask []core.Peer) {
	if !r.now.Before(h.askAgain) {
		if !r.pacer.Ready(pacer.Ask) {
			r.due(r.pacer.ReadyAt(pacer.Ask))
			return nil
		}
		if h.asked%asksPerPanel == 0 {
			r.drawPanel(h)
		}
		ask = r.likelyHolders(h)
		h.askAgain = r.now.Add(holdTimeout << min(h.asked, 1))
		h.asked++
	}
	r.due(h.askAgain)
	return ask
}

func (r *Replica) drawPanel(h *holding) {
	size := len(r.head.Roster.Witnesses)
	if h.panel != nil && size <= panelSize {
		return // it is everyone
	}
	h.panel, h.holders, h.needed = cosign.NewSet(size), cosign.NewSet(size), holdersNeeded(r.head.Roster)
	h.among, h.anyMore = size, max(h.needed, size/4+1)
	for _, i := range r.env.Rand.Perm(size)[:min(size, panelSize)] {
		h.panel.Add(i)
	}
}

// likelyHolders chooses whom of the panel to ask: at first the nearest, three for each
// that is needed, and then all who are missing. One that has not signed will do as well.
func (r *Replica) likelyHolders(h *holding) (ask []core.Peer) {
	if h.asked == 0 {
		near, rest := r.nearestHolders(h), slices.Clone(h.panel)
		for _, i := range slices.Backward(near) {
			ask = append(ask, core.Witness(r.head.Roster, i))
			rest.Remove(i)
		}
		return append(ask, r.root.Nearest(3*h.needed, rest)...)
	}
	for i := range h.panel.All() {
		if !h.holders.Has(i) {
			ask = append(ask, core.Witness(r.head.Roster, i))
		}
	}
	return ask
}

// nearestHolders returns those who would be over a quarter sooner than the panel is enough, if there are such.
// A statement that is slow already, or a link that is busy, has no room for more than the panel.
// Nor is it worth it while the replicas' disks are quicker still.
func (r *Replica) nearestHolders(h *holding) []int {
	if r.leading != nil && r.leading.newest.servedEarly || r.stalledFor() >= slowPaths || !r.pacer.Ready(pacer.Batch) {
		return nil
	}
	near, trip := r.root.Quickest(h.anyMore + h.anyMore/spareHolder)
	if _, byPanel := r.root.Quickest(len(r.head.Roster.Witnesses) * h.needed / panelSize); trip+worthAsking > byPanel {
		return nil
	}
	return near
}

// lacksHolders reports whether the next certificate has been offered to the whole panel
// twice, in vain. Relays bring pieces from witnesses that the leader
// cannot reach, but holders must answer it themselves.
func (r *Replica) lacksHolders() bool {
	return r.leading.newest.isOverdue() || len(r.pending) > 0 && r.pending[0].isOverdue()
}

func (r *Replica) onHeld(from core.Peer, number uint64) {
	i, listed := r.head.Roster.Index(string(from))
	if !listed {
		return
	}
	if l := r.pendingAt(number); l != nil {
		l.hear(i)
	}
	if h := &r.hearsay; h.Number == number {
		h.hear(i)
	}
	if g := r.leading; g != nil && g.newest.number == number {
		g.newest.hear(i)
	}
}

func (h *holding) hear(witness int) {
	if witness >= h.among || h.holders.Has(witness) {
		return
	}
	h.holders.Add(witness)
	if h.anyMore--; h.panel.Has(witness) {
		h.needed--
	}
}
