package readapi

import "time"

// A meter pays for work whose cost no estimate bounds. It counts from the first payment, and not while that or a later one waits.
type meter struct {
	*request
	paid    int           // microseconds
	worked  time.Duration // up to resumed
	resumed time.Time     // when the last wait ended
}

func (m *meter) spend(cost int) error {
	m.pause()
	err := m.request.spend(cost)
	m.paid, m.resumed = m.paid+cost, time.Now()
	return err
}

func (m *meter) owe(cost int) {
	m.paid += cost
	m.budget.owe(cost)
}

func (m *meter) pause() {
	if !m.resumed.IsZero() {
		m.worked += time.Since(m.resumed)
	}
}

// settle owes the rest. The clock also runs while the process does not, so one request never owes more than [longestProof].
func (m *meter) settle() {
	m.pause()
	m.budget.owe(int(min(m.worked, longestProof).Microseconds()) - m.paid)
}

// longestProof is several times what the dearest name takes, apart from the search for a denial, which pays as it goes.
const longestProof = 20 * time.Millisecond
