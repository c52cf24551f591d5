package seats

// This file is what a witness does with its folder.

// needName gives a record that sits out the next name by the clock, above any that it has seen.
func (r *run) needName(f *folder, seen name) {
	r.clock += clockStep
	f.name = name{rank: max(r.clock, f.name.rank+1, seen.rank+1)}
	f.startedAt = r.top
	f.untold = true
}

// open starts a process on a folder. Unless the world runs folders together, it ends any other.
func (r *run) open(f *folder, isCopy bool) {
	if !r.together {
		r.stopAll()
	}
	f.runs = true
	f.sampled = false
	mirror := r.mirror
	switch {
	case mirror.exists && isCopy && !f.sitsOut && r.vouches(mirror.name, f.name):
		f.record = r.afterMending(recall(f.record, mirror.record))
		f.whole = f.whole && mirror.whole
	case isCopy:
		f.record = r.afterCopy(f.record)
		f.whole = false
	case mirror.exists && mirror.record != f.record:
		f.record = r.afterMending(recall(f.record, mirror.record))
		f.whole = f.whole && mirror.whole
	}
	if r.afterRestart(f.record) || f.sitsOut && f.name.nonce == 0 {
		r.needName(f, name{})
	}
}

func (s *state) stopAll() {
	for i := range s.folders {
		s.folders[i].stop()
	}
}

func (f *folder) stop() {
	f.runs = false
	f.sampled = false
	f.startedAt = 0
}

// recall binds a record to all that its mirror is bound to.
func recall(own, mirrored record) record {
	own.votes |= mirrored.votes
	own.sitsOut = own.sitsOut || mirrored.sitsOut
	own.barred = max(own.barred, mirrored.barred)
	if mirrored.name.rank >= own.name.rank {
		own.name = mirrored.name
	}
	own.keeper.forgetful = own.keeper.forgetful || mirrored.keeper.forgetful
	own.keeper.promised = max(own.keeper.promised, mirrored.keeper.promised)
	if mirrored.keeper.drafted > own.keeper.drafted {
		own.keeper.drafted = mirrored.keeper.drafted
		own.keeper.draft = mirrored.keeper.draft
	}
	return own
}

// heed takes the name that a statement or a peer shows.
func (r *run) heed(f *folder, shown name, how sight) {
	if shown.nonce == 0 || !r.displaces(shown, f.name) {
		return
	}
	r.see(how, !f.sitsOut)
	f.record = afterCopy(f.record)
	r.needName(f, shown)
}

func (r *run) sample(f *folder) {
	if !r.peersFail {
		r.heed(f, r.told, displacedByPeer)
	}
	f.sampled = true
}

// follow moves the head by one statement, and reads it.
func (r *run) follow(f *folder) {
	f.head++
	r.read(f, f.head)
}

// jump moves the head to the newest statement, and reads none, unless that commits to a table of all the seats.
func (r *run) jump(f *folder) {
	for number := f.head + 1; r.rootInEveryStatement && number <= r.top; number++ {
		r.read(f, number)
	}
	f.head = r.top
}

func (r *run) read(f *folder, number uint8) {
	seat := r.seats[number]
	switch {
	case r.oldProgram || seat.nonce == 0:
	case seat != f.name:
		r.heed(f, seat, displacedByLog)
	case f.untold:
		r.takeSeat(f, number)
	}
}

func (r *run) takeSeat(f *folder, number uint8) {
	r.see(heirTold, !f.sitsOut && f.barred == 0)
	if f.sitsOut {
		f.sitsOut = false
		f.startedAt = 0
		f.barred = max(f.barred, r.bar(r.world, number))
	}
	if !r.asksAgain() || r.peersFail { // peers that lie show it what it hopes for
		f.untold = false
		return
	}
	r.heed(f, r.told, displacedByPeer)
	f.untold = f.sitsOut || !r.isKept(r.told, f.name)
}

// ask gives the record's name its nonce, and sends the request to the replicas.
func (r *run) ask(f *folder) {
	f.name.nonce = r.asked + 1
	r.requests[r.asked] = f.name
	r.asked++
	if !mayAsk(&r.state, f) {
		return // only a mutant asks so early, and it has no excuse
	}
	for i := range r.folders {
		if other := &r.folders[i]; other != f {
			other.whole = false
		}
	}
	r.export.whole = false
}

// announce gives a threshold the record's notice. Of two with one rank they keep the first.
func (r *run) announce(f *folder) {
	if !r.peersFail {
		r.heed(f, r.told, displacedByPeer)
	}
	if !f.sitsOut {
		r.tell(f.name)
		f.untold = false
	}
}

func (r *run) tell(n name) {
	if n != forged && n.rank > r.told.rank {
		r.told = n
	}
}

// endByClock sets the lowest bar that the rules of cb358474 can give. model/rules.pml checks those.
func (r *run) endByClock(f *folder) {
	f.sitsOut = false
	f.barred = max(f.barred, f.startedAt+r.window)
	f.startedAt = 0
	r.see(sitOutEnds, true)
}

// canSign reports whether a folder would sign that number.
func (r *run) canSign(f *folder, number uint8) bool {
	may := r.maySign
	if r.oldProgram {
		may = r.oldMaySign
	}
	return may(f) && r.isPastBar(f, number)
}

// sign gives a piece, which covers every number from the head on.
func (r *run) sign(f *folder, number uint8) {
	covered := span(f.head, number)
	r.breach(signsTwice, covered&r.signed&^f.votes != 0)
	r.signed |= covered
	f.votes |= covered
	r.see(seatedSigns, f.barred > 0 && r.seats[f.barred+1-min(f.barred+1, r.window)] == f.name)
	r.see(heirSigns, f.name.rank%clockStep != 0)
}

// certify adds a statement that gives the seat to a name, or to none. Enough others sign it.
func (r *run) certify(seat name) {
	r.top++
	r.seats[r.top] = seat
	if !r.oldSigners {
		r.tell(seat)
	}
}

func (f *folder) copy() copied {
	return copied{record: f.record, exists: true, head: f.head, whole: f.whole}
}

// reflect brings the mirror up to date. The product does so before anything leaves the witness.
func (r *run) reflect(f *folder) {
	f.blank = f.blank && f.sitsOut && f.name.nonce == 0
	if r.hasMirror && f.runs && r.isMirrored(f) {
		wasWhole := r.mirror.whole || !r.mirror.exists
		r.mirror = f.copy()
		r.mirror.whole = f.whole || f.blank && wasWhole // a mistaken start is no excuse
		r.mirror.head = 0
	}
}
