// Package holders chooses the witnesses that a replica asks to store a certificate, and counts their answers.
//
// A certificate is held once an honest witness has it on disk. Then it outlives the whole
// authority. A quarter of the witnesses may lie, and liars can answer first, so more than a
// quarter must say that they hold it. Of a large roster 80 of a panel will do, which is drawn
// for each certificate. Of 200, liars are 80 less than once in a million, and 150 are able.
//
// The panel is what makes a statement on time, wherever the liars are. But its 80th nearest is as far as
// the 800th of 2,000. So if the 501 nearest are clearly nearer than that, they are asked as well.
package holders

import (
	"math/rand/v2"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/tree"
)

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
	// With under one more for every leastSpare, a loss of 1% each way would leave too few.
	leastSpare = 50
)

// A Holding is the progress in having one certificate held. The zero value has asked nobody.
type Holding struct {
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

// Held reports whether enough witnesses have the certificate on their disks.
func (h *Holding) Held() bool { return h.panel != nil && min(h.needed, h.anyMore) <= 0 }

// IsOverdue reports whether the whole panel has been asked twice, in vain.
func (h *Holding) IsOverdue() bool { return h.asked > 3 && !h.Held() }

// An Asker is what it takes to choose the witnesses, at one moment.
type Asker struct {
	Now    time.Time
	Roster *cosign.Roster // in office
	Rand   *rand.Rand
	Pacer  *pacer.Pacer
	Root   *tree.Root // knows who is near
	// Slow says that the witnesses or the paths to them are. Only the panel is then asked, and twice at once, since a second round trip would make the tick late.
	Slow     bool
	LeastGap time.Duration // between two asks
}

// Next returns those whom it is time to ask, if any, and counts them as asked. It is to be called again by next.
func (a Asker) Next(h *Holding) (ask []core.Peer, next time.Time) {
	if a.Now.Before(h.askAgain) {
		return nil, h.askAgain
	}
	if !a.Pacer.Ready(pacer.Ask) {
		return nil, a.Pacer.ReadyAt(pacer.Ask)
	}
	if h.asked%asksPerPanel == 0 {
		a.drawPanel(h)
	}
	ask = a.likelyHolders(h)
	h.askAgain = a.Now.Add(max(a.gapAfter(h), a.LeastGap, a.Pacer.RepeatGap()))
	h.asked++
	return ask, h.askAgain
}

// gapAfter returns the time from the present ask to the next.
func (a Asker) gapAfter(h *Holding) time.Duration {
	switch {
	case a.Slow && h.asked == 0:
		return 0
	case a.Slow && h.asked == 1:
		return 3 * holdTimeout
	}
	return holdTimeout << min(h.asked, 1)
}

func (a Asker) drawPanel(h *Holding) {
	size := len(a.Roster.Witnesses)
	if h.panel != nil && size <= panelSize {
		return // it is everyone
	}
	h.panel = cosign.NewSet(size)
	h.holders = cosign.NewSet(size)
	h.needed = holdersNeeded(a.Roster)
	h.among, h.anyMore = size, max(h.needed, size/4+1)
	for _, i := range a.Rand.Perm(size)[:min(size, panelSize)] {
		h.panel.Add(i)
	}
}

// likelyHolders chooses whom of the panel to ask: at first the nearest, three for each
// that is needed, and then all who are missing. One that has not signed will do as well.
func (a Asker) likelyHolders(h *Holding) (ask []core.Peer) {
	if h.asked == 0 {
		near, rest := a.nearestHolders(h), slices.Clone(h.panel)
		for _, i := range slices.Backward(near) {
			ask = append(ask, core.Witness(a.Roster, i))
			rest.Remove(i)
		}
		return append(ask, a.Root.Nearest(3*h.needed, rest)...)
	}
	for i := range h.panel.All() {
		if !h.holders.Has(i) {
			ask = append(ask, core.Witness(a.Roster, i))
		}
	}
	return ask
}

// nearestHolders returns those who could be over a quarter sooner than the panel is enough, if there are such.
// The count allows for every liar, so one that has been caught is as good as any.
func (a Asker) nearestHolders(h *Holding) []int {
	if a.Slow {
		return nil
	}
	_, byPanel := a.Root.Quickest(len(a.Roster.Witnesses) * h.needed / panelSize)
	near := a.Root.Within(byPanel-worthAsking, h.anyMore+h.anyMore/spareHolder)
	if len(near) < h.anyMore+h.anyMore/leastSpare {
		return nil
	}
	return near
}

// Hear takes a witness's word that the certificate is on its disk.
func (h *Holding) Hear(witness int) {
	if witness >= h.among || h.holders.Has(witness) {
		return
	}
	h.holders.Add(witness)
	h.anyMore--
	if h.panel.Has(witness) {
		h.needed--
	}
}
