package stream

// fewNewcomers is the most that a handover may bring, as a fraction of the new roster, for the old one's segments to count.
// Newcomers must ask for those. So few leave most of what a threshold can spare beside a quarter of liars.
const fewNewcomers = 64

// Inherit takes over the segments that have left for the roster before a handover, and reports whether it has.
// It does if nearly all the witnesses have them, and can check their repairs by the same key. Nobody may use old afterwards.
func (s *Sender) Inherit(old *Sender) bool {
	before, next := old.Roster(), s.Roster()
	newcomers := 0
	for _, w := range next.Witnesses {
		_, stays := before.Index(w.Name)
		if !stays {
			newcomers++
		}
	}
	if before.Authority != next.Authority || newcomers > len(next.Witnesses)/fewNewcomers {
		return false
	}
	s.awaited = old.awaited
	s.cache = old.cache
	s.shortfall = old.shortfall
	return true
}

// HasLeft reports whether all the segment's symbols have been dealt.
func (t *Transfer) HasLeft() bool { return t.finished() }
