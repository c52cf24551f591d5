package stream

import (
	"slices"

	"halden.example/halden/internal/protocol/wire"
)

const (
	// groupSize bounds a group. The leader sends a coded copy to each group: with
	// 2,000 witnesses that is 16, or 3.2 s of 1 Gbit/s for a batch of 10 MB. A witness
	// needs an address and a key for each member, and 12 ms of 100 Mbit/s to pass a symbol on.
	groupSize = wire.MaxStreamGroup

	// A witness has this many neighbours on either side. With a quarter of the roster
	// gone, two of the 16 are both gone one time in 16, and all of them never.
	neighboursEachSide = 8
)

// groupsIn returns the number of groups in a roster of n. The witness at index i is in
// group i mod that. No plan has to be agreed, and a new leader can send at once.
func groupsIn(n int) int { return divideUp(n, groupSize) }

// groupOf returns the other members of i's group.
func groupOf(i, n int) (members []int) {
	for j := i % groupsIn(n); j < n; j += groupsIn(n) {
		if j != i {
			members = append(members, j)
		}
	}
	return members
}

// neighboursOf returns those whom i may ask for symbols, and who may ask i. They are
// spread over the roster and over the groups, so liars who own i's group do not own them
// too. And they are few, so 500 liars cannot all spend one witness's budget.
func neighboursOf(i, n int) (neighbours []int) {
	stride := max(n/(2*neighboursEachSide+1)-1, 0)/groupsIn(n)*groupsIn(n) + 1
	for step := 1; step <= neighboursEachSide; step++ {
		for _, j := range [2]int{(i + step*stride) % n, (i + n - step*stride%n) % n} {
			if j != i && !slices.Contains(neighbours, j) {
				neighbours = append(neighbours, j)
			}
		}
	}
	return neighbours
}
