package witness

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/seats"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// This file is rule 5 of package seats: whoever signs a statement keeps the notices that it carries. The vote has them
// at first, and then the file of notices. A signature is checked only when its notice is shown or filed, so no round waits for that.

// fileAfter is how long other writes of the notices hold back, so that the next settling finds none under way.
const fileAfter = 3 * time.Second

// requests returns those that the vote's statement carries.
func (v *vote) requests() []seats.Request {
	if v.parsedSize != len(v.Changes) {
		v.parsed = seats.In(v.Changes)
		v.parsedSize = len(v.Changes)
	}
	return v.parsed
}

// A carried notice is one in a statement that the witness has signed.
type carried struct {
	of     *cosign.Witness // whose it is said to be
	notice *wire.Notice
}

// carriedNotices returns those in the votes, of the peers that are wanted. Each peer's highest comes first, and of equals the earliest.
func (w *Witness) carriedNotices(wanted func(core.Peer) bool) map[core.Peer][]carried {
	all := map[core.Peer][]carried{}
	for _, v := range w.record.votes {
		requests := v.requests()
		if len(requests) == 0 {
			continue
		}
		roster := w.rosterAt(v.Stamp.Number)
		for i := range requests {
			r := &requests[i]
			if r.Witness >= len(roster.Witnesses) {
				continue
			}
			if peer := core.Witness(roster, r.Witness); wanted(peer) {
				all[peer] = append(all[peer], carried{&roster.Witnesses[r.Witness], &r.Notice})
			}
		}
	}
	for _, list := range all {
		slices.SortStableFunc(list, func(a, b carried) int { return cmp.Compare(b.notice.Number, a.notice.Number) })
	}
	return all
}

// latestOf returns the first of a peer's carried notices that is true and takes the place of the filed one, or else that.
func (w *Witness) latestOf(peer core.Peer, list []carried) wire.Notice {
	filed := w.notices.saved[peer]
	for _, c := range list {
		if w.replaces(peer, c.notice, &filed) && w.isSignedBy(c.of, c.notice) {
			return *c.notice
		}
	}
	return filed
}

// noticeOf returns the latest notice of a peer that is on this disk, or a zero one.
func (w *Witness) noticeOf(peer core.Peer) wire.Notice {
	carried := w.carriedNotices(func(p core.Peer) bool { return p == peer })
	return w.latestOf(peer, carried[peer])
}

// fileCarried writes the notices that only votes have. It reports whether the votes can then be dropped.
func (w *Witness) fileCarried() bool {
	x := &w.notices
	news := noticeFile{}
	for peer, list := range w.carriedNotices(func(core.Peer) bool { return true }) {
		if n := w.latestOf(peer, list); n != x.saved[peer] {
			news[peer] = n
		}
	}
	if len(news) == 0 {
		return true
	}
	if x.saving != nil {
		x.saveAt = w.env.Clock.Now().Add(fileAfter)
		return false
	}
	all := maps.Clone(x.saved)
	maps.Copy(all, news)
	data := all.sealed()
	if err := disk.WriteFile(w.config.FS, noticesName, data); err != nil {
		w.complain(err)
		return false
	}
	if w.config.Mirror != nil {
		w.complain(mirrorError(disk.WriteFile(w.config.Mirror, noticesName, data)))
	}
	x.saved = all
	x.saveAt = time.Time{}
	return true
}
