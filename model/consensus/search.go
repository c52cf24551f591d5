package consensus

import (
	"hash/maphash"
	"math/rand/v2"
	"slices"
)

// A verdict is what a search has found.
type verdict struct {
	states int
	seen   sight
	broken breach // 0 if every promise that was checked has held
	moves  []move // that break them
}

// fingerprint is the same for states that differ only in which witness or replica is which. Two other
// states of a search with ten million share one in about 3 of a million searches, and each has a new seed.
func (r *run) fingerprint(seed maphash.Seed) uint64 {
	sum := maphash.Comparable(seed, r.leaders) + maphash.Comparable(seed, r.history)
	for i := range r.allWitnesses() {
		sum += maphash.Comparable(seed, r.witnesses[i])
	}
	for i := range r.allReplicas() {
		sum += maphash.Comparable(seed, r.replicas[i])
	}
	return sum
}

// search tries every state of a world, depth first, until one breaks any of those promises.
func (w *world) search(promises breach) verdict {
	var (
		v     verdict
		r     = w.start()
		seed  = maphash.MakeSeed()
		known = map[uint64]struct{}{}
		menus [256]menu // by depth
		visit func(depth int)
	)
	visit = func(depth int) {
		if known[r.fingerprint(seed)] = struct{}{}; len(known) == v.states {
			return
		}
		v.states++
		if v.broken = r.broken(promises); v.broken != 0 {
			return
		}
		before := r.state
		menus[depth].fill(r)
		for _, m := range menus[depth] {
			if r.play(m); r.state == before {
				continue
			}
			if visit(depth + 1); v.broken != 0 {
				v.moves = slices.Insert(v.moves, 0, m)
				return
			}
			r.state = before
		}
	}
	visit(0)
	v.seen = r.seen
	return v
}

// walk takes random walks through a world, with the seeds from 0, until one breaks any of those
// promises. Each walk has its own liking for each kind of move and each leader, and changes it now and then.
func (w *world) walk(promises breach, walks uint64) (v verdict) {
	const tries, triesPerMood = 600, 12
	var m menu
	for seed := uint64(0); seed < walks && v.broken == 0; seed++ {
		r, random := w.start(), rand.New(rand.NewPCG(seed, 0))
		var likes mood
		v.moves = v.moves[:0]
		m.fill(r)
		for try := 0; try < tries && len(m) > 0 && v.broken == 0; try++ {
			if try%triesPerMood == 0 {
				likes = newMood(random)
			}
			before, i := r.state, likes.pick(m, random)
			if r.play(m[i]); r.state == before {
				m = slices.Delete(m, i, i+1)
				continue
			}
			v.states++
			v.moves, v.broken = append(v.moves, m[i]), r.broken(promises)
			m.fill(r)
		}
		v.seen |= r.seen
	}
	return v
}

// A mood weighs moves. Even odds would use up the claims and the faults before anything is published.
type mood struct {
	kind   [kinds]int64
	leader [maxLeaders]int64
	node   [maxWitnesses]int64
}

func newMood(random *rand.Rand) (o mood) {
	for _, weights := range [][]int64{o.kind[:], o.leader[:], o.node[:]} {
		for i := range weights {
			weights[i] = 16 << random.IntN(14)
		}
	}
	for _, k := range []kind{claims, stands, takes, writes} {
		o.kind[k] /= 4
	}
	for _, k := range []kind{forgets, restarts} {
		o.kind[k] /= 16
	}
	return o
}

func (o *mood) pick(m menu, random *rand.Rand) (i int) {
	weight := func(i int) int64 {
		k := m[i].kind
		if k == resumes {
			k = keepsDraft
		}
		return o.kind[k] * o.leader[m[i].leader] * o.node[m[i].who%maxWitnesses]
	}
	var sum int64
	for i := range m {
		sum += weight(i)
	}
	for left := random.Int64N(sum); left >= weight(i); i++ {
		left -= weight(i)
	}
	return i
}

// shorten leaves out every move that a counter-example can do without.
func (w *world) shorten(moves []move, broken breach) []move {
	for i := len(moves) - 1; i >= 0; i-- {
		if fewer := slices.Delete(slices.Clone(moves), i, i+1); w.breaks(fewer, broken) {
			return w.shorten(fewer, broken)
		}
	}
	return moves
}

// breaks reports whether those moves can be made, and end in a state that breaks any of those promises.
func (w *world) breaks(moves []move, promises breach) bool {
	var m menu
	r := w.start()
	for _, next := range moves {
		if m.fill(r); !slices.Contains(m, next) {
			return false
		}
		r.play(next)
	}
	return r.broken(promises) != 0
}
