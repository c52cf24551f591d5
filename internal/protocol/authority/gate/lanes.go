package gate

import "halden.example/halden/internal/protocol/authority/intake"

// A short change needs no room in the stream, and is in time for a tick until its draft is made. But in an overload thousands
// of others come at once whenever a statement has made room, and half a second behind those would cost it that tick.

// crowd is the number of longer changes that a short one may pass. Fewer are examined in one [Gate.Wake].
const crowd = quickBytes / perChange

// lanes holds one token's changes. Each lane is in order of arrival, and the two take turns.
type lanes struct {
	main, passing []*waiter
	long          int  // of the changes in main, those that are not short
	isMainsTurn   bool // the last was from passing
}

func (l *lanes) count() int { return len(l.main) + len(l.passing) }

func (l *lanes) add(w *waiter, mayPass bool) {
	switch {
	case !intake.IsShort(&w.Change.Change):
		l.long++
		l.main = append(l.main, w)
	case mayPass && (l.long >= crowd || len(l.passing) > 0):
		l.passing = append(l.passing, w)
	default:
		l.main = append(l.main, w)
	}
}

// putLastFirst makes the change that was last added to the main lane the next.
func (l *lanes) putLastFirst() {
	w := l.main[len(l.main)-1]
	copy(l.main[1:], l.main)
	l.main[0] = w
	l.isMainsTurn = true
}

func (l *lanes) isPassingsTurn() bool {
	return len(l.passing) > 0 && (!l.isMainsTurn || len(l.main) == 0)
}

// first returns the change whose turn it is. There must be one.
func (l *lanes) first() *waiter {
	if l.isPassingsTurn() {
		return l.passing[0]
	}
	return l.main[0]
}

// next removes that change.
func (l *lanes) next() *waiter {
	isPassing := l.isPassingsTurn()
	l.isMainsTurn = isPassing
	if isPassing {
		w := l.passing[0]
		l.passing = l.passing[1:]
		return w
	}
	w := l.main[0]
	l.main = l.main[1:]
	if !intake.IsShort(&w.Change.Change) {
		l.long--
	}
	return w
}
