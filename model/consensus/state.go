package consensus

const (
	maxWitnesses = 6 // honest ones, of both rosters
	maxReplicas  = 3
	maxLeaders   = 8 // of which a rescue needs two
	maxWrites    = 2 // of orders, in one ballot
)

// A promise is what a witness or a replica has said about ballots. A witness has it on disk, and a replica in memory.
type promise struct {
	promised ballot // the highest that it has answered or kept anything of
	spared   ballot // a lower one that the claimant of promised still leads under, or 0
}

// A witness is an honest one. Liars need no state: they acknowledge and sign everything.
type witness struct {
	promise
	holding
	head      uint8 // the number of its newest certificate. It has no drafts up to there
	forgetful bool  // it knows that it has forgotten, and is not yet readmitted

	// The rest is not on its disk, and outlasts a loss.
	rosters  rosters           // that list it
	signed   chain             // the newest statement that it has given a piece for
	said     [maxLeaders]word  // what each leader has heard from it, and still counts
	recalled [maxLeaders]uint8 // the serial that each has written for it since its last loss, or 0
}

// A word is a set of things that a witness has said to one leader.
type word uint8

const answered word = 1

func keptDraft(number uint8) word  { return 1 << number }
func keptOrders(serial uint8) word { return 1 << (maxNumbers + serial) }

// A replica is the part of one that answers leaders, its own included.
type replica struct {
	promise
	plan    plan    // the last that it was sent
	revoked entries // every revocation and withdrawal that it has been sent

	with [maxLeaders]standing // not on its disk: what each leader knows of it
}

// A standing is a replica's part in one ballot.
type standing struct {
	inSet     bool // it answered the claim
	restarted bool // since the claim began
	handsDown bool // it has promised this sub-ballot, which is not yet taken

	// What it has said that it has copied.
	drafts, writes uint8
	revoked        entries
}

type phase uint8

const (
	claiming   phase = iota + 1 // it waits for a threshold of witnesses
	succeeding                  // it waits for most of the set
	leading
	renewed // its process has gone on under a later ballot
)

// A leader is the life of one ballot, all in memory. None ever stands down, and one that has
// crashed is one that takes no more steps. Whatever it has sent may arrive at any later time.
type leader struct {
	plan
	phase phase

	// Until it leads.
	renews ballot  // the ballot under which its process leads meanwhile, or 0
	found  holding // the witnesses' answers
	newest plan    // of the replicas' answers
	knew   rank    // the last recall that it can have known of when it asked

	base    uint8             // the chain was stamped up to here when it began. It lodges all above
	adopted uint8             // the chain reached this number when it began, or before its last recall; at least base
	atLoss  uint8             // and this one when a witness last forgot
	firm    bool              // its claim has stopped every lower ballot, even beyond the liars that a panel allows for
	entries entries           // what it judges changes by, and will write next
	written [maxWrites]orders // by serial
	writes  uint8             // how many of those there are

	enough    word    // what enough of its roster have kept
	inherited uint8   // the highest serial that a threshold of the next roster have kept
	confirmed entries // what it has told operators and submitters
}

// A state is the whole world at one moment. It is made of single bytes, so that it hashes as one piece of memory.
type state struct {
	witnesses [maxWitnesses]witness
	replicas  [maxReplicas]replica
	leaders   [maxLeaders]leader
	history
}

// history is what no node holds, but the bounds and the promises need.
type history struct {
	now       uint8   // the count of the last claim
	certified chain   // the newest statement that a threshold have signed
	sent      bool    // the change has been drafted. Until then it may as well not have been sent
	barred    entries // what has been told in time to bar the change or the handover
	breaches  breach  // those that only a step can see

	begun, claims, handDowns, written, losses, restarts uint8 // how many there have been
}

// A run is a state in its world.
type run struct {
	*world
	state
	seen  sight // what the steps so far have come across
	trial *run  // room for a rescue, or nil
}

func (r *run) allWitnesses() []witness { return r.witnesses[:r.honest()+r.replaced] }
func (r *run) allReplicas() []replica  { return r.replicas[:r.standbys] }
func (r *run) allLeaders() []leader    { return r.leaders[:r.begun] }

// count returns how many of a roster have said something to leader l. The liars always have.
func (r *run) count(l uint8, said word, of rosters) int {
	n := r.liars
	for i := range r.allWitnesses() {
		if w := &r.witnesses[i]; w.rosters&of != 0 && w.said[l]&said != 0 {
			n++
		}
	}
	return n
}

// stopCounting makes states one that differ only in who made up a count.
func (r *run) stopCounting(l uint8, said word) {
	for i := range r.allWitnesses() {
		r.witnesses[i].said[l] &^= said
	}
}

func (r *run) countReplicas(l uint8, is func(standing) bool) (n int) {
	for i := range r.allReplicas() {
		if is(r.replicas[i].with[l]) {
			n++
		}
	}
	return n
}

// setSize is 0 for a leader that has heard no other replica, and so is its own set.
func (r *run) setSize(l uint8) int {
	return r.countReplicas(l, func(s standing) bool { return s.inSet })
}

func (r *run) mostOfSet(l uint8, is func(standing) bool) bool {
	size := r.setSize(l)
	return size == 0 || 2*r.countReplicas(l, is) > size
}

// halfOfSet is the same for half, which any majority meets.
func (r *run) halfOfSet(l uint8, is func(standing) bool) bool {
	return 2*r.countReplicas(l, is) >= r.setSize(l)
}

// lastRecall returns the highest that anybody has written.
func (r *run) lastRecall() (last rank) {
	for i := range r.allLeaders() {
		if recall := r.leaders[i].orders.recall; recall.compare(last) > 0 {
			last = recall
		}
	}
	return last
}

// leaderOf returns the one that leads under b, or nil.
func (r *run) leaderOf(b ballot) *leader {
	for i := range r.allLeaders() {
		if g := &r.leaders[i]; g.ballot == b && g.phase == leading {
			return g
		}
	}
	return nil
}
