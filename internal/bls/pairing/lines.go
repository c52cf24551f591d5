package pairing

import curve "github.com/consensys/gnark-crypto/ecc/bls12-381"

// A walk goes through the multiples of Q, in homogeneous coordinates, and gives the value at P of each step's line.
// The formulas are those of eprint.iacr.org/2013/722, section 4.3. The comments list each result's lanes.
type walk struct {
	state row // X, Y, Z, and the last line
	given row // xP, yP, 1, xQ, yQ
}

// The lanes of a walk's state that have the line's coefficients of w², w³ and 1.
const (
	lineW2 = 3 + iota
	lineW3
	lineOne
)

func (w *walk) begin(pair Pair) {
	one := new(curve.E2).SetOne()
	for lane, x := range []*curve.E2{{A0: pair.P.X}, {A0: pair.P.Y}, one, &pair.Q.X, &pair.Q.Y} {
		w.given.set(lane, x)
	}
	for lane, x := range []*curve.E2{&pair.Q.X, &pair.Q.Y, one} {
		w.state.set(lane, x)
	}
}

// With B = Y², E = 12ξZ² and F = 3E:
var (
	// XY, B, ξZ², YZ, X²
	doubleFirst = []product{{lanes{0, 1, 2, 1, 0}, lanes{1, 1, 2 + xi, 2, 0}}}
	// 2XY, B + F, 8B, 3X², −2YZ, E − B, −12E
	doubleLeft = []term{
		{lanes{0, 1, 1, 4, 3, 1, 2}, factors{2, 1, 8, 3, -2, -1, -144}},
		{lanes{1: 2, 5: 2}, factors{1: 36, 5: 12}},
	}
	// B − F, B + F, YZ, xP, yP, 1, E
	doubleRight = []term{
		{lanes{1, 1, 3, 6: 2}, factors{1, 1, 1, 6: 12}},
		{lanes{2, 2}, factors{-36, 36}},
		{lanes{3: 0, 4: 1, 5: 2}, factors{3: 1, 4: 1, 5: 1}},
	}
	laneByLane = []product{{inPlace, inPlace}}
	// Both steps leave a second part of the new Y in lane 6, and the addition one of the line in lane 7.
	gatherY    = []term{plus, {lanes{1: 6}, factors{1: 1}}}
	gatherBoth = []term{plus, {lanes{1: 6, lineOne: 7}, factors{1: 1, lineOne: 1}}}
)

func (w *walk) double() {
	var first, left row
	first.multiplyXi(&w.state, &w.state, doubleFirst)
	left.combine(doubleLeft, &first, &first)
	w.state.combine(doubleRight, &first, &first, &w.given)
	w.state.multiply(&left, &w.state, laneByLane)
	w.state.combine(gatherY, &w.state, &w.state)
}

// With O = Y − yQ·Z, L = X − xQ·Z, E = L³, F = Z·O², G = X·L² and H = E + F − 2G:
var (
	// yQ·Z, xQ·Z
	addFirst = []product{{lanes{4, 3}, lanes{2, 2}}}
	// O, L, X, Y, Z
	addKnown = []term{{lanes{1, 0, 0, 1, 2}, factors{1, 1, 1, 1, 1}}, {inPlace, factors{-1, -1}}}
	// E, F, G, from those and their squares
	addCubes = []product{{lanes{1, 4, 2}, lanes{1, 0, 1}}}
	// L, O, Z, −O, L, O, −Y, −L
	addLeft = []term{{lanes{1, 0, 4, 0, 1, 0, 3, 1}, factors{1, 1, 1, -1, 1, 1, -1, -1}}}
	// H, G − H, E, xP, yP, xQ, E, yQ
	addRight = []term{
		{lanes{}, factors{1, -1, 1, 6: 1}},
		{lanes{1, 1}, factors{1, -1}},
		{lanes{2, 2}, factors{-2, 3}},
		{lanes{3: 0, 4: 1, 5: 3, 7: 4}, factors{3: 1, 4: 1, 5: 1, 7: 1}},
	}
)

func (w *walk) add() {
	var known, t row
	t.multiply(&w.given, &w.state, addFirst)
	known.combine(addKnown, &w.state, &t)
	t.multiply(&known, &known, laneByLane)
	t.multiply(&known, &t, addCubes)
	t.combine(addRight, &t, &t, &t, &w.given)
	known.combine(addLeft, &known)
	w.state.multiply(&known, &t, laneByLane)
	w.state.combine(gatherBoth, &w.state, &w.state)
}
