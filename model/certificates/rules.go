// Package certificates is a model of when a certificate is served, and of what is lost with the replicas' disks.
// It checks step 4, step 5 and rule 15 of docs/consensus.md, and shares no code with the product.
//
// Begin with this file. Its rules only look. state.go has what the nodes hold, steps.go what they do, and promises.go what must be true.
package certificates

// rules are fields so that a mutant can replace one.
type rules struct {
	// enoughDisks says how many of all the replicas must have synced a certificate that is not held.
	enoughDisks func(synced, all int) bool
	// countsAsSynced says whether a replica that follows the leader has the certificate after the leader's head for good.
	countsAsSynced func(r, leader *replica) bool
	// mayServeNext is asked before the statement after the leader's head is served.
	mayServeNext func(r *replica) bool
	// knownHeld returns what a new leader takes for held.
	knownHeld func(head uint8) numbers
	// goesWith returns the certificates that a witness is sent with the one that it is to hold.
	goesWith func(r *replica, number uint8) numbers
	// ordersHead returns the head that a leader's orders name.
	ordersHead func(r *replica) uint8

	// mayCertifyAgain returns how many served statements a claim may take over without their certificates.
	mayCertifyAgain func(hasSearched bool) uint8
	// coversKnown says whether a claim has found the stamps of all that it knows to be served.
	coversKnown func(stamped, known uint8) bool
}

var design = rules{
	enoughDisks:    func(synced, all int) bool { return synced > 1 && 2*synced > all },
	countsAsSynced: func(r, leader *replica) bool { return r.hasSynced(leader.head+1) && r.disk.head >= leader.head },
	mayServeNext:   (*replica).headIsHeld,
	knownHeld:      func(uint8) numbers { return 0 },
	goesWith: func(r *replica, number uint8) numbers {
		return upTo(number) &^ upTo(max(r.head, 1)-1) &^ r.held
	},
	ordersHead: func(r *replica) uint8 {
		if r.headIsHeld() {
			return r.head
		}
		return r.head - 1
	},
	mayCertifyAgain: func(hasSearched bool) uint8 {
		if hasSearched {
			return 1
		}
		return 0
	},
	coversKnown: func(stamped, known uint8) bool { return stamped >= known },
}

func (r *replica) hasSynced(number uint8) bool {
	return (r.certificates & r.disk.certificates).has(number)
}

func (r *replica) headIsHeld() bool { return r.head == 0 || r.held.has(r.head) }

// mayLead is what a claim or a hand-down needs of the log. stamped is the last statement of which it has found a stamp.
func (w *world) mayLead(f folder, ordersHead, stamped uint8, hasSearched bool) bool {
	return f.head >= ordersHead && f.head+w.mayCertifyAgain(hasSearched) >= f.known && w.coversKnown(max(stamped, f.head), f.known)
}

// maySign is the witnesses' part: nothing that they have seen published, and nothing over a window from that or from their highest vote.
func (w *world) maySign(s *state, number uint8) bool {
	head := s.seen.highest()
	return number > head && number <= head+w.window && number+w.window >= s.stamped
}
