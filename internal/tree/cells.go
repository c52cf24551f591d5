package tree

import (
	"cmp"
	"slices"

	"halden.example/halden/internal/wire"
)

const cellSize = 12

// Cells divides the live witnesses into small sets of neighbours, for spreading a
// batch. The nearest come first. Two witnesses of one country, equally far from
// the leader, are most likely near each other; if not, the batch is only slower.
func (r *Root) Cells() []wire.Cell {
	now := r.env.Clock.Now()
	live := byTrip(those(r.witnesses, func(w *witness) bool { return w.reachable(now) && w.misses < missesUntilGone }))
	country := func(w *witness) string { return r.roster.Witnesses[w.index].Country }
	nearest := map[string]int{}
	for i, w := range slices.Backward(live) {
		nearest[country(w)] = i
	}
	slices.SortStableFunc(live, func(a, b *witness) int { return cmp.Compare(nearest[country(a)], nearest[country(b)]) })

	cells := make([]wire.Cell, (len(live)+cellSize-1)/cellSize)
	for i := range cells {
		members := live[i*len(live)/len(cells) : (i+1)*len(live)/len(cells)]
		busy := func(w *witness) bool { return w.relay != nil || !w.able || w.shunned(now) }
		owners, others := those(members, func(w *witness) bool { return !busy(w) }), those(members, busy)
		if len(owners) < len(others) {
			owners, others = members, nil
		}
		cells[i] = wire.Cell{Members: contactsOf(slices.Concat(owners, others)), Owners: len(owners)}
	}
	return cells
}
