package certificates

import "fmt"

// A move is one step of a story.
type move struct {
	what    string
	replica int // or -1
	number  uint8
}

func (m move) String() string {
	text := m.what
	if m.replica >= 0 {
		text = fmt.Sprintf("replica %d %s", m.replica, text)
	}
	if m.number > 0 {
		text = fmt.Sprint(text, " ", m.number)
	}
	return text
}

// A turn tries each move on its own copy of one state.
type turn struct {
	*world
	from  state
	yield func(move, state)
}

func (t *turn) try(m move, do func(s *state)) {
	next := t.from
	do(&next)
	if next != t.from {
		t.yield(m, next)
	}
}

func (w *world) successors(from state, yield func(move, state)) {
	t := &turn{w, from, yield}
	for i := range w.replicas {
		if from.replicas[i].leads {
			t.lead(i)
			t.tellStandbys(i)
		} else {
			t.stand(i)
		}
		t.useDisk(i)
		t.catchUp(i)
	}
	t.witnesses()
}

// lead goes on after a higher ballot too, except that the witnesses take no more drafts or orders.
func (t *turn) lead(i int) {
	r := &t.from.replicas[i]
	if r.promised == t.from.ballot {
		t.try(move{"writes orders with the head", i, t.ordersHead(r)}, func(s *state) { s.ordersHead = max(s.ordersHead, t.ordersHead(r)) })
		if r.top < min(t.length, r.head+t.window) {
			t.try(move{"lodges and stamps", i, r.top + 1}, func(s *state) { s.stamp(i) })
		}
	}
	next := r.head + 1
	for r.certificates.has(next) {
		next++
	}
	if next <= r.top && t.maySign(&t.from, next) {
		t.try(move{"makes a certificate of", i, next}, func(s *state) { s.replicas[i].certificates |= one(next) })
	}
	for number := max(r.head, 1); number < next; number++ {
		t.hold(i, number)
	}
	if r.head > 0 {
		t.try(move{"announces", i, r.head}, func(s *state) { s.seen |= one(r.head) & r.certificates })
	}
	if r.certificates.has(r.head+1) && t.mayServeNext(r) && (r.held.has(r.head+1) || t.enoughDisks(t.syncedAt(r), t.replicas)) {
		t.try(move{"serves", i, r.head + 1}, func(s *state) { s.advance(i, r.head+1) })
	}
}

func (s *state) stamp(i int) {
	r := &s.replicas[i]
	r.top++
	if r.top <= r.known || r.top <= s.served && !s.forgot {
		s.broken |= replacesStatement
	}
	s.stamped = max(s.stamped, r.top)
}

func (t *turn) hold(i int, number uint8) {
	r := &t.from.replicas[i]
	if r.held.has(number) || !r.certificates.has(number) {
		return
	}
	sent := (t.goesWith(r, number) | one(number)) & r.certificates
	t.try(move{"has an honest witness sync", i, number}, func(s *state) { s.seen, s.synced = s.seen|sent, s.synced|s.seen|sent })
	if t.liarsShow {
		t.try(move{"reaches only liars with", i, number}, func(s *state) { s.liars |= sent })
	}
	if t.from.synced.has(number) { // over a quarter must say so, and one of those is honest
		t.try(move{"hears that witnesses hold", i, number}, func(s *state) { s.replicas[i].held |= one(number) })
	}
}

// syncedAt counts the replicas that follow a leader, and have synced the certificate after its head.
func (t *turn) syncedAt(leader *replica) (count int) {
	for _, r := range t.from.replicas[:t.replicas] {
		if r.promised == leader.promised && t.countsAsSynced(&r, leader) {
			count++
		}
	}
	return count
}

// advance moves a replica's head to a number whose certificate it has got.
func (s *state) advance(i int, number uint8) {
	r := &s.replicas[i]
	r.certificates |= one(number)
	r.head, r.known = number, max(r.known, number)
	if r.leads {
		r.top, r.held = max(r.top, number), r.held&^upTo(number-1)
	}
	if number > s.served {
		s.served, s.failed = number, 0
		for j, other := range s.replicas {
			if other.promised != 0 && other.promised < s.ballot {
				s.failed |= 1 << j
			}
		}
	}
}

// tellStandbys sends a beat, or the leader's present plan. Either may be the first that a standby gets.
func (t *turn) tellStandbys(i int) {
	leader := &t.from.replicas[i]
	for j, r := range t.from.replicas[:t.replicas] {
		if j == i || r.promised > leader.promised {
			continue
		}
		follow := func(s *state) *replica {
			s.replicas[j] = replica{folder: r.folder, disk: r.disk, promised: leader.promised}
			s.replicas[j].known = max(r.known, leader.head)
			return &s.replicas[j]
		}
		t.try(move{"hears that the leader has served", j, leader.head}, func(s *state) { follow(s) })
		t.try(move{"takes the leader's plan", j, 0}, func(s *state) {
			standby := follow(s)
			for standby.head < leader.head && standby.certificates.has(standby.head+1) {
				standby.head++
			}
			standby.certificates = standby.certificates&upTo(standby.head) | leader.certificates&^upTo(leader.head)
		})
	}
}

// catchUp takes what is known to be served from whoever has it. Any other certificate must first be held, and then may leave a hole.
func (t *turn) catchUp(i int) {
	r := &t.from.replicas[i]
	if next := r.head + 1; next <= r.known && t.from.obtainable(t.from.replicas[:]...).has(next) {
		t.try(move{"fetches", i, next}, func(s *state) { s.advance(i, next) })
	}
	if newest := t.from.seen.highest(); newest > r.head && !r.leads {
		t.try(move{"takes the witnesses' log, and has them hold", i, newest}, func(s *state) {
			s.replicas[i].certificates |= s.seen
			s.synced = s.seen
			s.advance(i, newest)
		})
	}
}

// obtainable returns the certificates in the ledgers of those replicas, and of the honest witnesses.
func (s *state) obtainable(replicas ...replica) numbers {
	all := s.seen
	for _, r := range replicas {
		all |= r.certificates & upTo(r.head)
	}
	return all
}

// stand is a claim that hears any one other replica, or none. A hand-down is like one that has not searched.
func (t *turn) stand(i int) {
	if t.from.ballot == t.leaders {
		return
	}
	for j, heard := range t.from.replicas[:t.replicas] {
		f := t.from.replicas[i].folder
		f.known = max(f.known, heard.known)
		f.certificates |= heard.certificates &^ upTo(max(heard.head, f.head))
		hasSearched := !t.from.obtainable(heard).has(f.head + 1)
		if !t.mayLead(f, t.from.ordersHead, t.from.stamped, hasSearched) {
			continue
		}
		t.try(move{fmt.Sprint("hears replica ", j, ", and leads under ballot"), i, t.from.ballot + 1}, func(s *state) {
			if f.known > f.head && !hasSearched {
				s.broken |= replacesNeedlessly
			}
			s.ballot++
			s.failed |= (1<<t.replicas - 1) &^ (1<<i | 1<<j)
			s.replicas[j] = replica{folder: heard.folder, disk: heard.disk, promised: s.ballot}
			s.replicas[i] = replica{folder: f, disk: s.replicas[i].disk, promised: s.ballot, leads: true, top: max(s.stamped, f.certificates.highest()), held: t.knownHeld(f.head)}
		})
	}
}

func (t *turn) useDisk(i int) {
	r := &t.from.replicas[i]
	t.try(move{"syncs", i, 0}, func(s *state) { s.replicas[i].disk = r.folder })
	if t.from.crashes == t.crashes {
		return
	}
	t.try(move{"loses power", i, 0}, func(s *state) {
		s.replicas[i] = replica{folder: r.disk, disk: r.disk}
		s.crashes++
	})
	t.try(move{"loses its disk", i, 0}, func(s *state) {
		s.replicas[i] = replica{}
		s.crashes++
		s.failed |= 1 << i
	})
}

func (t *turn) witnesses() {
	t.try(move{"the witnesses lose power", -1, 0}, func(s *state) { s.seen = s.synced })
	for number := range t.length + 1 {
		if t.from.liars.has(number) {
			t.try(move{"a liar shows the witnesses", -1, number}, func(s *state) { s.seen |= one(number) })
		}
	}
	if t.forgets && !t.from.forgot && t.from.stamped > t.from.seen.highest() {
		t.try(move{"the witnesses lose the stamp of", -1, t.from.stamped}, func(s *state) {
			s.stamped--
			s.forgot = true
		})
	}
}
