package intake

import (
	"slices"

	"halden.example/halden/internal/protocol/wire"
)

// Keys is an index of a run of published statements, by the IDs of their changes. The zero value covers none.
type Keys struct {
	From, To uint64 // it covers the statements after From, up to To

	byID     map[[16]byte]receipt
	byNumber [][][16]byte // of each of those statements
}

type receipt struct {
	sum    [16]byte
	number uint64
}

// Find returns the sum of the change with that ID, and the statement that has published it, or 0.
func (k *Keys) Find(id [16]byte) (sum [16]byte, number uint64) {
	r := k.byID[id]
	return r.sum, r.number
}

// Restart forgets everything, and goes on after a statement.
func (k *Keys) Restart(number uint64) { *k = Keys{From: number, To: number} }

// Append adds the statement after To.
func (k *Keys) Append(changes []wire.Fingerprint) {
	k.To++
	k.byNumber = append(k.byNumber, k.index(k.To, changes))
}

// Prepend adds statement From.
func (k *Keys) Prepend(changes []wire.Fingerprint) {
	k.byNumber = slices.Insert(k.byNumber, 0, k.index(k.From, changes))
	k.From--
}

func (k *Keys) index(number uint64, changes []wire.Fingerprint) (ids [][16]byte) {
	if k.byID == nil {
		k.byID = map[[16]byte]receipt{}
	}
	for _, c := range changes {
		if ids = append(ids, c.ID); k.byID[c.ID].number < number {
			k.byID[c.ID] = receipt{c.Sum, number}
		}
	}
	return ids
}

// Forget lets go of the statements up to a number.
func (k *Keys) Forget(number uint64) {
	for ; k.From < min(number, k.To); k.byNumber = k.byNumber[1:] {
		k.From++
		for _, id := range k.byNumber[0] {
			if k.byID[id].number == k.From {
				delete(k.byID, id)
			}
		}
		k.byNumber[0] = nil
	}
}
