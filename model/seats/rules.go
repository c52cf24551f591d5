package seats

// rules are those of journal/seats.md, under its numbers. They only look, and change nothing.
// They are values so that a mutant can replace one.
type rules struct {
	afterLoss    func(w *world) record
	afterCopy    func(r record) record
	afterRestart func(r record) bool
	mayAsk       func(s *state, f *folder) bool
	isMirrored   func(f *folder) bool
	bar          func(w *world, seat uint8) uint8
	isPastBar    func(f *folder, number uint8) bool
	displaces    func(shown, own name) bool
	isKept       func(shown, own name) bool
	afterMending func(r record) record
	afterImport  func(r record) record
	vouches      func(mirrored, copied name) bool
	asksAgain    func() bool
	maySign      func(f *folder) bool
	mayKeep      func(f *folder) bool
	maySeat      func(s *state) bool
	mayHandOver  func(s *state, f *folder) bool
	clockEnds    func(s *state, f *folder) bool
	oldMaySign   func(f *folder) bool
}

var design = rules{
	afterLoss, afterCopy, afterRestart, mayAsk, isMirrored, bar, isPastBar, displaces, isKept,
	inherit, inherit, vouches, asksAgain, maySign, mayKeep, maySeat, mayHandOver, clockEnds, maySign,
}

// Rule 1: a record that is empty or damaged sits out, and needs a new name...
func afterLoss(*world) record { return afterCopy(record{}) }

// ...as does a copy...
func afterCopy(r record) record {
	r.sitsOut = true
	r.untold = true
	r.keeper.forgetful = true
	r.name.nonce = 0
	return r
}

// ...and one that is restarted while it sits out, since another folder may have signed meanwhile.
func afterRestart(r record) (needsName bool) { return r.sitsOut }

// Rule 2: a record asks for the seat once its peers have answered. One that sits out first sees the log
// go on, so that a mistaken start cannot unseat a folder that the log needs.
func mayAsk(s *state, f *folder) bool { return f.sampled && (!f.sitsOut || s.top > f.startedAt) }

// Until then, one that began empty leaves the mirror as it found it.
func isMirrored(f *folder) bool { return !f.blank }

// Rule 3: if certified statement K has its request, the record signs from K + window on. No other can have
// signed that far without reading K.
func bar(w *world, seat uint8) uint8 { return seat + w.window - 1 }

// That goes for every number that a piece covers, so it is the head that must have reached the bar.
func isPastBar(f *folder, _ uint8) bool { return f.head >= f.barred }

// Rule 4: a record sits out once it is shown the request of another, unless that is an earlier one, or the key has not signed it.
func displaces(shown, own name) bool {
	return shown != forged && shown.rank >= own.rank && shown != own
}

// Rule 5: whoever signs a statement keeps its requests, and shows each to any folder of that key that starts.
// Signers that run cb358474 do not, so a record believes it only once its peers show it its own name.
func isKept(shown, own name) bool { return shown == own }

// Rule 6: an import, or a copy that its mirror has mended, is an heir. It has every vote, and so needs no bar, but it takes a new name...
func inherit(r record) record {
	if r.name.nonce != 0 || r.name.rank == 0 {
		r.name.rank++
	}
	r.name.nonce = 0
	r.untold = true
	return r
}

// ...and like every record, signs only once a threshold keep that name: by a certified statement, or by its own notices.
func maySign(f *folder) bool { return f.sampled && !f.sitsOut && !f.untold }

// A mirror mends no copy of a later record than its own.
func vouches(mirrored, copied name) bool {
	return mirrored.rank > copied.rank || mirrored.rank == copied.rank && (mirrored == copied || copied.nonce == 0)
}

// A statement cannot show it a rival that came first, so after reading its own request it asks its peers again.
func asksAgain() bool { return true }

// Rule 7: nor does it promise or keep anything before then.
func mayKeep(f *folder) bool { return f.sampled && !f.untold }

// Rule 8: the statement after a handover gives no seat, since it may have to be empty.
func maySeat(s *state) bool { return s.handover == 0 || s.top > s.handover }

// A handover counts only on witnesses that could sign.
func mayHandOver(s *state, f *folder) bool {
	return maySign(f) && f.head >= f.barred && f.head == s.top
}

// Rule 9: while no leader enters a request, the sit-out of cb358474 ends by the clock. That release
// reads the same files, and takes a record without a seat for one that sits out.
func clockEnds(s *state, f *folder) bool { return f.sampled && s.top > f.startedAt }
