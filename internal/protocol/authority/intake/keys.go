package intake

import "slices"

// Keys is an index of a run of published statements, by the IDs of their changes. The zero value covers none.
type Keys struct {
	From, To uint64 // it covers the statements after From, up to To

	byID     map[[16]byte]receipt
	outlines map[[16]byte]outline // of the few that have one. Apart, so that the collector need not scan byID
	byNumber []listing            // of those statements that have changes, oldest first
	count    int                  // the changes in all of them
}

type listing struct {
	number uint64
	ids    [][16]byte
}

type receipt struct {
	sum    [16]byte
	number uint64
}

// Find returns the print of the change with that ID, and the statement that has published it, or 0.
func (k *Keys) Find(id [16]byte) (p Print, number uint64) {
	r := k.byID[id]
	p.ID, p.Sum, p.outline = id, r.sum, k.outlines[id]
	return p, r.number
}

// Count returns how many changes it covers.
func (k *Keys) Count() int { return k.count }

// Restart forgets everything, and goes on after a statement.
func (k *Keys) Restart(number uint64) { *k = Keys{From: number, To: number} }

// Append adds the statement after To.
func (k *Keys) Append(changes []Print) {
	k.To++
	if len(changes) > 0 {
		k.byNumber = append(k.byNumber, k.index(k.To, changes))
	}
}

// Prepend adds statement From.
func (k *Keys) Prepend(changes []Print) {
	if len(changes) > 0 {
		k.byNumber = slices.Insert(k.byNumber, 0, k.index(k.From, changes))
	}
	k.From--
}

func (k *Keys) index(number uint64, changes []Print) listing {
	var ids [][16]byte
	if k.byID == nil {
		k.byID, k.outlines = map[[16]byte]receipt{}, map[[16]byte]outline{}
	}
	for _, c := range changes {
		ids = append(ids, c.ID)
		if k.byID[c.ID].number < number {
			k.byID[c.ID] = receipt{c.Sum, number}
			delete(k.outlines, c.ID)
			if c.ttls != "" {
				k.outlines[c.ID] = c.outline
			}
		}
	}
	k.count += len(ids)
	return listing{number, ids}
}

// Forget lets go of the statements up to a number, as long as so many later changes are left.
func (k *Keys) Forget(number uint64, left int) {
	for ; len(k.byNumber) > 0; k.byNumber = k.byNumber[1:] {
		first := k.byNumber[0]
		if first.number > number || k.count-len(first.ids) < left {
			return
		}
		for _, id := range first.ids {
			if k.byID[id].number == first.number {
				delete(k.byID, id)
				delete(k.outlines, id)
			}
		}
		k.From = first.number
		k.count = k.count - len(first.ids)
		k.byNumber[0] = listing{}
	}
}
