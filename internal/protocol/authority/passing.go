package authority

import (
	"encoding/binary"
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

// A new leader needs seconds to judge an inherited batch again. Meanwhile it takes a small change that could
// overtake all of the heirloom in the queue. It refuses none, since what is inherited may be what makes it valid.
// A replica that was away may have older changes, against which that one was not held. So from then on the plans list what may be inherited.

// mostToPass bounds the heirloom that each such change is held against.
const mostToPass = 1024

// passing is what a desk knows of the names that its heirloom touches.
type passing struct {
	surveying *disk.Job        // nil until all of the heirloom is at hand
	surveyed  []*intake.Change // the heirloom as it was then, with Seq from 1; it belongs to that job
	signs     bool             // any of it adds keys or signatures; likewise

	passed bool     // see [wire.Plan.Passed]
	listed []uint64 // by the newest plan of an earlier leader
}

// surveyHeirloom is for when the gate is busy with the first of it.
func (r *Replica) surveyHeirloom() {
	d := &r.leading.desk
	if d.surveying != nil || len(d.heirloom) > mostToPass {
		return
	}
	batches := map[cosign.Digest][]byte{}
	q := intake.Queue{Load: func(stored cosign.Digest) []byte { return batches[stored] }}
	for i, h := range d.heirloom {
		c := &intake.Change{Change: h.Change}
		if c.IsBatch() {
			if batches[c.Stored] = r.blobs.fetch(c.Stored, 0, r.neighbours).data; batches[c.Stored] == nil {
				return
			}
		}
		c.Seq, q.Changes = uint64(i+1), append(q.Changes, c)
	}
	d.surveyed, d.surveying = q.Changes, r.config.FS.Background(func() {
		for _, c := range q.Changes {
			c.Survey = intake.SurveyOf(q.Data(c))
		}
		d.signs = q.Signs()
	})
}

// isNew reports whether c is anything but the inherited change whose turn it is.
func (d *desk) isNew(c *intake.Change) bool {
	return d.settled != 0 || len(d.heirloom) == 0 || d.heirloom[0].ID != c.ID
}

// mayTry reports whether a change may go to the gate, although that is busy with the heirloom.
func (d *desk) mayTry(c *intake.Change) bool {
	hasItsKey := func(h heirloom) bool { return h.ID == c.ID && h.Sum != c.Sum }
	return d.surveying != nil && d.surveying.Done() && len(d.heirloom) > 0 && d.gate.Has(d.heirloom[0].ID) &&
		!c.IsBatch() && c.Base == snapshot.Hash{} && d.binding(c) == nil && !slices.ContainsFunc(d.heirloom, hasItsKey)
}

// passesHeirloom reports whether c, which the gate has examined, may go before all that was inherited ahead of it.
// A difference from a whole zone would be refused if it were passed.
func (r *Replica) passesHeirloom(c *intake.Change) bool {
	d := &r.leading.desk
	ahead := d.surveyed[len(d.surveyed)-len(d.heirloom):]
	if i := slices.IndexFunc(ahead, func(h *intake.Change) bool { return h.ID == c.ID }); i >= 0 {
		ahead = ahead[:i]
	}
	last := new(*c)
	last.Seq = uint64(len(d.surveyed) + 1)
	q := intake.Queue{Changes: append(slices.Clip(ahead), last), Load: r.blobs.get, InOrder: r.queue().InOrder || d.signs && !r.config.Policy.Off}
	return !slices.ContainsFunc(ahead, func(h *intake.Change) bool { return h.Base != snapshot.Hash{} }) && q.MayGoFirst(q.Changes[len(ahead):])
}

func shortID(id [16]byte) uint64 { return binary.BigEndian.Uint64(id[:]) }

// wasPassedOver reports whether an earlier leader has let others go ahead without a change of a feed before its own.
func (d *desk) wasPassedOver(id [16]byte) bool {
	return d.passed && !slices.Contains(d.listed, shortID(id))
}

// listHeirloom returns [wire.Plan.Passed] and its list: all that waits, since a standby may lack the feed.
func (r *Replica) listHeirloom() (passed bool, listed []uint64) {
	d := &r.leading.desk
	if !d.passed || d.ancestor == r.backlog.Feed {
		return false, nil
	} else if len(d.backlogs) > 0 {
		return true, d.listed
	}
	for _, h := range d.heirloom {
		listed = append(listed, shortID(h.ID))
	}
	for _, c := range r.backlog.All() {
		if c.Seq != 0 {
			listed = append(listed, shortID(c.ID))
		}
	}
	return true, listed[:min(len(listed), wire.MaxListed)]
}
