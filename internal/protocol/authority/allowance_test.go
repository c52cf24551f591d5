package authority

import (
	"testing"
	"time"
)

// tickWith sends as many of the bytes as the allowance has room for, and has the round take so long.
func (a *allowance) tickWith(bytes int, took time.Duration) int {
	a.begin(a.tick+1, 1)
	a.spent = min(bytes, a.left())
	sent := a.spent
	a.begin(a.tick+1, 1)
	a.noteRound(took, sent)
	return sent
}

func TestTheAllowanceSettlesWhereRoundsAreSlow(t *testing.T) {
	var a allowance
	took := func(bytes int) time.Duration { return slowRound/2 + slowRound/2*time.Duration(bytes)/200_000 }
	for i := range 20 {
		a.begin(a.tick+1, 1)
		sent := min(400_000, a.left())
		if a.tickWith(sent, took(sent)); i > 5 && (sent < 190_000 || sent > 210_000) {
			t.Errorf("tick %d sent %d bytes, where 200,000 take slowRound", i, sent)
		}
	}
}

func TestOnlyRoundsThatCarryChangesRaiseTheAllowance(t *testing.T) {
	var a allowance
	a.tickWith(capacity, time.Minute)
	for range 10 {
		a.tickWith(0, slowRound/5)
	}
	if sent := a.tickWith(capacity, slowRound/5); sent != leastAllowance {
		t.Errorf("after a stall and ten empty rounds, it sent %d bytes", sent)
	}
	for range 4 {
		a.tickWith(capacity, slowRound/5)
	}
	if sent := a.tickWith(capacity, slowRound/5); sent != sureRate {
		t.Errorf("after five full ones, it sent %d bytes", sent)
	}
	for range 3 {
		a.tickWith(capacity, slowRound/5)
	}
	if sent := a.tickWith(capacity, slowRound/5); sent != capacity {
		t.Errorf("after four more, it sent %d bytes", sent)
	}
}

func TestOnlyQuickRoundsAllowMoreThanTheSureRate(t *testing.T) {
	a := allowance{limit: capacity}
	a.tickWith(capacity, quickRound)
	for _, took := range []time.Duration{quickRound, slowRound - 1, quickRound, quickRound - 1} {
		if sent := a.tickWith(capacity, took); sent != sureRate {
			t.Fatalf("before a round of %v, it sent %d bytes", took, sent)
		}
	}
	if sent := a.tickWith(capacity, 0); sent != sureRate*growth {
		t.Errorf("after one quick round, it sent %d bytes", sent)
	}
}
