package seats

import "math/bits"

// This file is two honest leaders that want one statement lodged, among the key, two honest peers and a liar.
// model/consensus has the whole of their rules. The liar always answers, and shows no draft.

// isThreshold reports whether the liar and those are three of the four.
func isThreshold(honest witnesses) bool { return bits.OnesCount8(uint8(honest)) >= 2 }

func (r *run) leader(b ballot) *leader { return &r.leaders[b-1] }

// counts reports whether a leader counts the word of a folder. It always does, unless answers name their record.
func (r *run) counts(b ballot, f *folder) bool {
	return !r.answersNameRecord || f.name == r.leader(b).knows
}

// promise has a keeper answer a claim.
func (r *run) promise(b ballot, k *keeper, who witnesses) {
	l := r.leader(b)
	if k.forgetful || b < k.promised || l.draft != 0 {
		return
	}
	k.promised = b
	l.answered |= who
	if k.drafted > l.found.drafted {
		l.found = keeper{drafted: k.drafted, draft: k.draft}
	}
	if !isThreshold(l.answered) {
		return
	}
	l.draft = b
	if l.found.drafted != 0 {
		l.draft = l.found.draft
		r.see(adopted, true)
	}
}

// keep has a keeper take a leader's draft. That is stamped once a threshold have.
func (r *run) keep(b ballot, k *keeper, who witnesses) {
	l := r.leader(b)
	if k.forgetful || b < k.promised || l.draft == 0 {
		return
	}
	*k = keeper{promised: b, drafted: b, draft: l.draft}
	l.kept |= who
	if isThreshold(l.kept) {
		r.breach(twoStamps, r.stamped != 0 && r.stamped != l.draft)
		r.stamped = l.draft
	}
}

// readmit is rule 13 of model/consensus. A threshold of others keep the recall, which buries
// what the leader has drafted, and a claim that is under way must ask everybody again.
func (r *run) readmit(b ballot, f *folder) {
	l := r.leader(b)
	if l.draft == 0 || r.peers[0].promised > b || r.peers[1].promised > b {
		return
	}
	for i := range r.peers {
		r.peers[i].promised = b
		if l.kept != 0 {
			r.keep(b, &r.peers[i], 1<<i)
		}
	}
	for i := range r.leaders {
		if other := &r.leaders[i]; other.draft == 0 {
			other.answered = 0
		}
		if ballot(i+1) >= b { // each of those meets the recall, and catches up to its head
			r.leaders[i].knows = r.newestSeat()
		}
	}
	f.keeper = keeper{promised: b}
	r.see(readmitted, true)
}

func (s *state) newestSeat() (newest name) {
	for _, seat := range s.seats[:s.top+1] {
		if seat != forged && seat.rank > newest.rank {
			newest = seat
		}
	}
	return newest
}
