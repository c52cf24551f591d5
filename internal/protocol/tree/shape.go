package tree

import "fmt"

// A Shape is the kind of tree that a leader builds. The zero Shape is the one
// that measured best: bands of like round trips, with two relays each.
type Shape struct {
	extraRelays int // beyond the usual two
}

// ParseShape reads "groups:N", for N relays a group from 1 to 3, or "star", in
// which the leader asks every witness itself. The empty string is the default.
func ParseShape(s string) (Shape, error) {
	relays, ok := map[string]int{"": 2, "star": 0, "groups:1": 1, "groups:2": 2, "groups:3": 3}[s]
	if !ok {
		return Shape{}, fmt.Errorf("unknown tree shape %q: use groups:1, groups:2, groups:3 or star", s)
	}
	return Shape{extraRelays: relays - 2}, nil
}

func (s Shape) relays() int { return 2 + s.extraRelays }
