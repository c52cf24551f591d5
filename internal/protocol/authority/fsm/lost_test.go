package fsm

import (
	"encoding/binary"
	"testing"
	"time"
)

// refusing returns a state that has made so many refusals in each second, and their attempts.
func refusing(perSecond, seconds int) (*State, []Attempt) {
	st, attempts := New(), []Attempt(nil)
	for i := range perSecond * seconds {
		e := new(Refuse)
		binary.BigEndian.PutUint64(e.ID[:], uint64(i+1))
		st.Tick = int64(time.Hour + time.Duration(i/perSecond)*time.Second)
		st.refusals.add(e, st.Tick)
		attempts = append(attempts, e.Attempt)
	}
	return st, attempts
}

func TestAnEscrowListsOnlyWhatAllWitnessesCanFetchAndStandsForTheRest(t *testing.T) {
	for _, c := range []struct {
		witnesses, perSecond, seconds, entries int
		all                                    bool // each is listed
	}{
		{2000, 6, 60, 360, true}, {2000, 200, 20, 2*65 + 1, false}, {20, 400, 1, 400, true}, {20, 5000, 1, MaxRefusals + 1, false},
	} {
		st, attempts := refusing(c.perSecond, c.seconds)
		if got := len(st.escrowedRefusals(c.witnesses)); got != c.entries {
			t.Errorf("%+v: the escrow has %d", c, got)
		}
		goal, err := ParseOrders(st.Orders(c.witnesses))
		if err != nil {
			t.Fatal(err)
		}
		New().ListLost(goal)
		if goal.Tick = st.Tick; goal.MayHaveRefused(Attempt{force: true}) == c.all {
			t.Errorf("%+v: the wrong answer for a change that was never refused", c)
		}
		for i, a := range attempts {
			if goal.Tick = int64(time.Hour + time.Duration(i/c.perSecond)*time.Second + RefusalLife); !goal.MayHaveRefused(a) {
				t.Fatalf("%+v: refusal %d is forgotten before its time", c, i)
			}
		}
	}
}
