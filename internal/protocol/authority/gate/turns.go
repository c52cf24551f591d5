package gate

import "slices"

// turns is a queue in which the tokens take turns, so that none waits behind another's flood.
// Each token's changes keep their order, but for [lanes]. The zero value is empty.
type turns struct {
	letsShortPass bool // otherwise each token has only its main lane

	byToken map[string]*lanes // none is empty
	ring    []string          // those tokens
	at      int               // whose turn it is, in ring
}

func (q *turns) isEmpty() bool { return len(q.ring) == 0 }

// tokens returns how many have a change waiting.
func (q *turns) tokens() int { return len(q.ring) }

// countOf returns how many of a token's changes wait.
func (q *turns) countOf(token string) int {
	if own := q.byToken[token]; own != nil {
		return own.count()
	}
	return 0
}

// add puts a change behind its token's others.
func (q *turns) add(w *waiter) { q.join(w.Token).add(w, q.letsShortPass) }

// putFirst makes a change the next to be taken.
func (q *turns) putFirst(w *waiter) {
	own := q.join(w.Token)
	own.add(w, false)
	own.putLastFirst()
	q.at = slices.Index(q.ring, w.Token)
}

// join returns the lanes of a token that is about to have a change waiting. If it had none, it gets the last turn.
func (q *turns) join(token string) *lanes {
	if q.byToken == nil {
		q.byToken = map[string]*lanes{}
	}
	if q.byToken[token] == nil {
		q.byToken[token] = new(lanes)
		q.ring = slices.Insert(q.ring, q.at, token)
		q.endTurn(token)
	}
	return q.byToken[token]
}

// first returns the change whose turn it is. The queue must not be empty.
func (q *turns) first() *waiter { return q.byToken[q.ring[q.at]].first() }

// take removes the first change. Its token keeps the turn, if it has another.
func (q *turns) take() *waiter {
	token := q.ring[q.at]
	own := q.byToken[token]
	w := own.next()
	if own.count() > 0 {
		return w
	}
	delete(q.byToken, token)
	q.ring = slices.Delete(q.ring, q.at, q.at+1)
	if q.at == len(q.ring) {
		q.at = 0
	}
	return w
}

// endTurn passes the turn on, if that token has it.
func (q *turns) endTurn(token string) {
	if !q.isEmpty() && q.ring[q.at] == token {
		q.at = (q.at + 1) % len(q.ring)
	}
}
