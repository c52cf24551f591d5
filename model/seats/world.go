package seats

import (
	"fmt"
	"slices"
)

// A world is the bounds of a search, and the rules that hold in it.
type world struct {
	rules
	window uint8 // the product's is 8
	length uint8 // of the log
	faults

	hasMirror  bool
	together   bool // folders of the key run at the same time
	jumps      bool // catching up may skip statements
	peersFail  bool // no sample shows a name, since those who keep it lie, have forgotten or are not asked
	noClock    bool // the sit-out of cb358474 is gone, as it can be once no leader of that release is left
	oldLeader  bool // the leader runs cb358474, and enters no request
	thief      bool // the authority also forges requests, and enters one twice
	oldSigners bool // the peers run cb358474, and keep no request that they sign
	handsOver  bool
	keepers    bool // two leaders ask the keepers

	// Two parts of the first design, which were not built.
	rootInEveryStatement bool
	answersNameRecord    bool
}

// A run is a state in a world.
type run struct {
	*world
	state
	seen sight
}

func (w *world) start() state {
	s := state{made: 1}
	s.folders[0] = folder{runs: true, sampled: true, whole: true}
	if w.hasMirror {
		s.mirror = s.folders[0].copy()
	}
	return s
}

func (r *run) breach(b breach, happens bool) {
	if happens {
		r.broken |= b
	}
}

func (r *run) see(s sight, happens bool) {
	if happens {
		r.seen |= s
	}
}

// A move is one step of a story. Its words are a format for its two numbers.
type move struct {
	words string
	a, b  uint8
}

func (m move) String() string { return fmt.Sprintf(m.words+"%.0[3]s", m.a, m.b, "") }

// A stepper tries moves on one state, and hands on each state that comes of one.
type stepper struct {
	*run
	before state
	visit  func(move)
}

// try plays a move if it is possible, and then takes it back.
func (s *stepper) try(possible bool, m move, play func()) {
	if !possible {
		return
	}
	play()
	for i := range s.made {
		s.reflect(&s.folders[i])
	}
	if s.state != s.before {
		s.visit(m)
		s.state = s.before
	}
}

// successors calls visit with r in each state that can follow the present one.
func (r *run) successors(visit func(move)) {
	s := &stepper{r, r.state, visit}
	s.authority()
	for i := range r.made {
		if r.folders[i].runs {
			s.witness(i)
			s.keeperOfKey(i)
		}
	}
	s.keepersOfPeers()
	if r.handover == 0 { // after that, no witness can be spared
		s.accidents()
	}
}

// authority may enter any request that was ever made, at any time or never.
func (s *stepper) authority() {
	if s.top == s.length {
		return
	}
	s.try(true, move{"statement %d is certified", s.top + 1, 0}, func() { s.certify(name{}) })
	if !s.oldLeader && s.maySeat(&s.state) {
		s.try(s.thief, move{"statement %d is certified, with a forged request", s.top + 1, 0}, func() { s.certify(forged) })
		for i, request := range s.requests[:s.asked] {
			s.try(s.thief || !slices.Contains(s.seats[:], request), move{"statement %d is certified, with request %d", s.top + 1, uint8(i + 1)}, func() {
				// It is stamped without a lodging, and the next leader has not heard the request.
				s.breach(twoStamps, s.handover != 0 && s.handover == s.top)
				s.certify(request)
			})
		}
	}
	for i := range s.made {
		f := &s.folders[i]
		s.try(s.handsOver && s.handover == 0 && f.runs && s.mayHandOver(&s.state, f) && s.isNewest(f), move{"statement %d hands over to a roster that needs folder %d", s.top + 1, i}, func() {
			s.certify(name{})
			s.handover = s.top
			f.whole = true
			s.see(handedOver, true)
		})
	}
}

// isNewest reports whether no later folder has asked for the seat. Otherwise the witness counts as one whose disk has failed.
func (s *state) isNewest(f *folder) bool {
	for _, request := range s.requests[:s.asked] {
		if displaces(request, f.name) {
			return false
		}
	}
	return true
}

func (s *stepper) witness(i uint8) {
	f := &s.folders[i]
	s.try(!f.sampled, move{"folder %d hears its sample", i, 0}, func() { s.sample(f) })
	s.try(f.head < s.top, move{"folder %d reads statement %d", i, f.head + 1}, func() { s.follow(f) })
	s.try(s.jumps && f.head+1 < s.top, move{"folder %d jumps to statement %d", i, s.top}, func() { s.jump(f) })
	s.try(s.wouldAsk(f), move{"folder %d makes request %d", i, s.asked + 1}, func() { s.ask(f) })
	s.try(s.wouldAnnounce(f), move{"folder %d gives a threshold its notice", i, 0}, func() { s.announce(f) })
	s.try(s.wouldEndByClock(f), move{"folder %d ends its sit-out by the clock", i, 0}, func() { s.endByClock(f) })
	// A piece for a lower number covers less, and so can break less. A world of keepers is not about pieces.
	number := f.head + s.window
	s.try(!s.keepers && s.canSign(f, number), move{"folder %d signs up to number %d", i, number}, func() { s.sign(f, number) })
}

func (r *run) wouldAsk(f *folder) bool {
	return f.untold && f.name.nonce == 0 && r.mayAsk(&r.state, f) && !(r.oldProgram && f.sitsOut)
}

func (r *run) wouldAnnounce(f *folder) bool {
	return f.untold && f.sampled && !f.sitsOut && f.name.nonce != 0
}

func (r *run) wouldEndByClock(f *folder) bool {
	return !r.noClock && f.sitsOut && r.clockEnds(&r.state, f)
}

func (s *stepper) keeperOfKey(i uint8) {
	f := &s.folders[i]
	for b := ballot(1); s.keepers && s.mayKeep(f) && b <= 2; b++ {
		s.try(s.counts(b, f), move{"folder %d answers the claim of leader %d", i, uint8(b)}, func() { s.promise(b, &f.keeper, theKey) })
		s.try(s.counts(b, f), move{"folder %d keeps the draft of leader %d", i, uint8(b)}, func() { s.keep(b, &f.keeper, theKey) })
		s.try(f.keeper.forgetful, move{"folder %d is readmitted by leader %d", i, uint8(b)}, func() { s.readmit(b, f) })
	}
}

func (s *stepper) keepersOfPeers() {
	for b := ballot(1); s.keepers && b <= 2; b++ {
		for i := range uint8(2) {
			s.try(true, move{"peer %d answers the claim of leader %d", i, uint8(b)}, func() { s.promise(b, &s.peers[i], 1<<i) })
			s.try(true, move{"peer %d keeps the draft of leader %d", i, uint8(b)}, func() { s.keep(b, &s.peers[i], 1<<i) })
		}
	}
}

func (s *stepper) accidents() {
	used, next := &s.used, s.made
	s.try(used.losses < s.losses, move{"the witness starts from folder %d, which is empty", next, 0}, func() {
		used.losses++
		f := s.newFolder(copied{record: s.afterLoss(s.world)})
		f.blank = s.hasMirror
		s.open(f, false)
	})
	s.try(used.restores < s.restores && s.backup.exists, move{"the backup is restored as folder %d", next, 0}, func() {
		used.restores++
		s.open(s.newFolder(s.backup), true)
	})
	s.try(used.imports < s.imports && s.export.exists, move{"the export is imported as folder %d, on another machine", next, 0}, func() {
		used.imports++
		s.mirror = copied{}
		f := s.newFolder(s.export)
		f.record = s.afterImport(f.record)
		s.open(f, false)
	})
	s.try(used.boots < s.boots, move{"the machine boots", 0, 0}, func() {
		used.boots++
		s.mirror = copied{}
		s.stopAll()
	})
	for i := range s.made {
		s.accidentsOf(i)
	}
}

func (s *stepper) accidentsOf(i uint8) {
	used, f := &s.used, &s.folders[i]
	s.try(used.starts < s.starts && !f.exported, move{"the witness starts from folder %d", i, 0}, func() {
		used.starts++
		s.open(f, false)
	})
	if !f.runs {
		return
	}
	s.try(used.restores+used.snapshots < s.restores+s.snapshots, move{"folder %d is backed up", i, 0}, func() { s.backup = f.copy() })
	s.try(s.imports > 0 && !s.export.exists, move{"folder %d is exported", i, 0}, func() {
		s.export = f.copy()
		f.stop()
		f.exported = true
		f.whole = false
	})
	s.try(used.snapshots < s.snapshots && s.backup.exists, move{"folder %d silently goes back to the backup", i, 0}, func() {
		used.snapshots++
		f.record = s.backup.record
		f.head = s.backup.head
		s.mirror = copied{}
		s.open(f, false)
	})
	s.try(used.programs < s.programs, move{"the witness changes its release, and starts from folder %d", i, 0}, func() {
		used.programs++
		s.oldProgram = !s.oldProgram
		s.open(f, false)
	})
}

func (s *state) newFolder(from copied) *folder {
	f := &s.folders[s.made]
	*f = folder{record: from.record, head: from.head, whole: from.whole}
	s.made++
	return f
}
