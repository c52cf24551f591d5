package notices

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// This file is rule 5 of package seats: whoever signs a statement keeps the notices that it carries. The vote has them
// at first, and then the file of notices. A signature is checked only when its notice is shown or filed, so no round waits for that.

// fileAfter is how long other writes of the notices hold back, so that the next settling finds none under way.
const fileAfter = 3 * time.Second

// A carried notice is one in a statement that the witness has signed.
type carried struct {
	of     *cosign.Witness // whose it is said to be
	notice *wire.Notice
}

// carriedNotices returns those in the votes, of the peers that are wanted. Each peer's highest comes first, and of equals the earliest.
func (x *Store) carriedNotices(wanted func(core.Peer) bool) map[core.Peer][]carried {
	all := map[core.Peer][]carried{}
	for roster, requests := range x.config.Signed {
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
func (x *Store) latestOf(peer core.Peer, list []carried) wire.Notice {
	filed := x.saved[peer]
	for _, c := range list {
		if x.replaces(peer, c.notice, &filed) && x.IsSignedBy(c.of, c.notice) {
			return *c.notice
		}
	}
	return filed
}

// Of returns the latest notice of a peer that is on this disk, or a zero one.
func (x *Store) Of(peer core.Peer) wire.Notice {
	carried := x.carriedNotices(func(p core.Peer) bool { return p == peer })
	return x.latestOf(peer, carried[peer])
}

// FileCarried writes the notices that only votes have. It reports whether the votes can then be dropped.
func (x *Store) FileCarried() bool {
	news := File{}
	for peer, list := range x.carriedNotices(func(core.Peer) bool { return true }) {
		if n := x.latestOf(peer, list); n != x.saved[peer] {
			news[peer] = n
		}
	}
	if len(news) == 0 {
		return true
	}
	if x.saving != nil {
		x.saveAt = x.env.Clock.Now().Add(fileAfter)
		return false
	}
	all := maps.Clone(x.saved)
	maps.Copy(all, news)
	data := all.sealed()
	if err := disk.WriteFile(x.config.FS, FileName, data); err != nil {
		x.config.Complain(err)
		return false
	}
	if x.config.Mirror != nil {
		x.config.Complain(mirrorError(disk.WriteFile(x.config.Mirror, FileName, data)))
	}
	x.saved = all
	x.saveAt = time.Time{}
	return true
}
