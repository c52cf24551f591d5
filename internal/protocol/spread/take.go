package spread

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// onOffer is a witness's side of an [offer].
func (s *Spread) onOffer(leader core.Peer, m *wire.Offer) {
	b := s.want(m.Digest)
	b.leader = leader
	if !b.whole() && b.fetch == nil && s.config.Find != nil {
		if data := s.config.Find(0, m.Digest); data != nil {
			b.fill(data)
		}
	}
	if b.whole() {
		b.toConfirm = true
		return
	}
	if s.config.Meet != nil {
		s.config.Meet(m.Suppliers)
	}
	f := s.fetchOf(b)
	f.sourceOf(leader)
	for _, c := range m.Suppliers {
		if source := f.sourceOf(core.Peer(c.Name)); source != nil && source.peer != s.env.Self {
			source.supplier = true
		}
	}
}

// supplies reports whether s is to be asked for an offered batch: the leader
// named it, or it is the leader and none of those works.
func (b *batch) supplies(s *source) bool {
	if s.peer != b.leader {
		return s.supplier
	}
	return !slices.ContainsFunc(b.fetch.sources, (*source).works)
}

func (s *source) works() bool { return s.supplier && !s.failed }

// Offered reports whether the leader has offered d. The next lull then begins with a wake.
func (s *Spread) Offered(d cosign.Digest) bool {
	b := s.find(d)
	return b != nil && b.leader != "" && (b.fetch != nil || b.toConfirm)
}

// busyFor returns how long work that no statement waits for should be put off.
func (s *Spread) busyFor() time.Duration {
	if s.config.BusyFor == nil {
		return 0
	}
	return s.config.BusyFor()
}

// confirmInLull is the first try for a batch that has become whole, or was offered again.
// Keeping it is work, which waits for a lull.
func (s *Spread) confirmInLull(b *batch, now time.Time) time.Time {
	if wait := s.busyFor(); wait > 0 && !b.kept {
		return now.Add(wait)
	}
	s.confirm(b)
	return core.Never
}

// Confirm calls [Config.Keep] for the batches that it has not kept yet. It is for when
// what Keep was waiting for has happened, and so does not wait for another lull.
func (s *Spread) Confirm() {
	for _, b := range s.batches {
		if b.whole() && !b.kept {
			s.confirm(b)
		}
	}
}

// confirm tells the leader, if there is one, that a whole batch is safe here.
func (s *Spread) confirm(b *batch) {
	b.toConfirm = false
	if b.leader == "" {
		return
	}
	if !b.kept && s.config.Keep != nil && s.config.Keep(b.digest, b.data) != nil {
		return // the next offer, or Confirm, tries again
	}
	b.kept = true
	s.env.Net.Send(&wire.Have{Digest: b.digest}, b.leader)
}
