package authority

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/spread"
)

const (
	offerEvery = time.Second
	// marginGrace is how long a bare threshold waits to become a comfortable one.
	marginGrace = time.Second
)

// An offer is a batch or a roster that the leader is spreading to the witnesses.
type offer struct {
	digest cosign.Digest
	wanted time.Time
	nextAt time.Time
	margin
}

// A margin decides when enough witnesses are ready for a statement. With a bare
// threshold, the statement would wait for the slowest of them, or on one death.
type margin struct{ enoughSince time.Time }

func (m *margin) ready(now time.Time, have, threshold, comfortable int) bool {
	if have < threshold {
		m.enoughSince = time.Time{}
		return false
	}
	if m.enoughSince.IsZero() {
		m.enoughSince = now
	}
	return have >= comfortable || now.Sub(m.enoughSince) >= marginGrace
}

// offer spreads data, and goes on doing so for as long as it is called.
func (r *Replica) offer(d cosign.Digest, data []byte) {
	g := r.reign
	i := slices.IndexFunc(g.offers, func(o *offer) bool { return o.digest == d })
	if i < 0 {
		i, g.offers = len(g.offers), append(g.offers, &offer{digest: d})
	}
	o := g.offers[i]
	if o.wanted = r.now; !r.now.Before(o.nextAt) {
		o.nextAt = r.now.Add(offerEvery)
		if r.spread.Get(d) == nil {
			r.spread.Put(data)
		}
		var routes spread.Routes
		for _, p := range r.root.Nearest(len(r.head.Roster.Witnesses), nil) {
			routes.Witnesses = append(routes.Witnesses, r.directory.Find(p).Contact)
		}
		r.spread.Offer(d, routes)
		r.again()
	}
	r.isSpread(d)
}

// isSpread reports whether enough witnesses hold d for a statement to name it.
func (r *Replica) isSpread(d cosign.Digest) bool {
	i := slices.IndexFunc(r.reign.offers, func(o *offer) bool { return o.digest == d })
	if i < 0 {
		return false
	}
	holders, threshold := r.spread.Holders(d), r.head.Roster.Threshold
	comfortable := threshold
	if holders >= threshold {
		// A quarter of the rest will do, since most of them are fetching already.
		comfortable += (r.directory.Reachable() - threshold + 3) / 4
	}
	return r.reign.offers[i].ready(r.now, holders, threshold, comfortable)
}

// tendOffers chooses the next batch, and keeps spreading all that a statement will name.
func (r *Replica) tendOffers() {
	g := r.reign
	if g.batch != nil && r.spread.Get(g.batchDigest) == nil {
		g.batch = nil // crowded out; it is put together again
	}
	if g.batch == nil && !r.log.Doubt() {
		queue := r.queue(r.agenda.Backlog)
		if batch := queue.Batch(g.seen); len(batch) > 0 {
			data, _ := queue.Join(batch)
			g.batch, g.batchDigest = batch, r.spread.Put(data)
		}
	}
	if g.batch != nil {
		r.offer(g.batchDigest, r.spread.Get(g.batchDigest))
	}
	if r.next != nil && r.approved() {
		r.offer(r.agenda.Proposed.File, r.next.Bytes())
	}
	for _, l := range r.links {
		// Witnesses may have lost it, or the last leader may have been the one to offer it.
		if d := l.tip.Statement.Batch; d.Size > 0 && l.certificate == nil && r.now.Sub(l.since) > offerEvery {
			r.offer(d, l.batch())
		}
	}
	g.offers = slices.DeleteFunc(g.offers, func(o *offer) bool { return r.now.Sub(o.wanted) > 10*offerEvery })
}
