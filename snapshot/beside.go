package snapshot

// Beside returns the bytes of memory that s holds and next does not, and stops counting past limit.
// Its cost follows that count, and it reads no page.
func (s *Snapshot) Beside(next *Snapshot, limit int) int {
	c := census{limit: limit}
	c.add(s.root, next.root)
	return min(c.bytes, limit)
}

// A census counts the memory of nodes.
type census struct{ bytes, limit int }

// add counts the subtree n, less what it shares with the one that has taken its place.
func (c *census) add(n, next *node) {
	if n == nil || n == next || c.bytes > c.limit {
		return
	}
	c.bytes += nodeBytes
	if n.isRun() {
		c.bytes += nodeBytes/2 + len(*n.run)
		return
	}
	var halves [2]*node
	if next != nil {
		halves = next.child
	}
	c.add(n.child[0], halves[0])
	c.add(n.child[1], halves[1])
}
