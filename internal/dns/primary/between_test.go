package primary

import (
	"strings"
	"testing"
	"time"
)

// F2654.
func TestAVersionBetweenTheTwoCommandsRaisesAnAlarm(t *testing.T) {
	live(t, "100 old", func(t *testing.T, p *livePrimary) {
		f := p.start(true)
		must(0, p.publish("1 new", false))
		p.load("101 old")
		p.after(time.Minute, "101 old")
		p.load("1 new")
		p.locked(func() { p.setHighest(1) })
		if pass(time.Hour); !strings.Contains(f.Status().Problem, `"halden serial 0"`) {
			t.Errorf("the old zone stays, and the status is %+v", f.Status())
		}
		p.locked(func() { p.setHighest(0) })
		if p.after(time.Minute, "102 new"); f.Status().Problem != "" {
			t.Errorf("the alarm goes on: %+v", f.Status())
		}
	})
}

func TestAVersionOnItsWayAtTheOrderRaisesAnAlarm(t *testing.T) {
	live(t, "100 old", func(t *testing.T, p *livePrimary) {
		f := p.start(true)
		must(0, p.publish("1 new", false))
		p.before = func() { p.locked(func() { p.setHighest(1) }) }
		p.load("101 old")
		p.after(pollEvery, "101 old")
		p.load("1 new")
		if pass(time.Hour); !strings.Contains(f.Status().Problem, `"halden serial 0"`) {
			t.Errorf("the old zone stays, and the status is %+v", f.Status())
		}
	})
}

func TestAnOrderTakesItsSerialOnlyForTheZoneThatHadIt(t *testing.T) {
	playStories(t, map[string]string{
		"a version between":        "offer 100 old, send 1 new, offer 101 old, order 1, refuse 1 new, hand x, refuse 1 new, offer 2 next, want 103 next",
		"and the order again":      "offer 100 old, send 1 new, order 1, offer 101 old, order 1, refuse 1 new",
		"no zone by hand":          "offer 100 old, order 1, refuse 1 new, order 0, offer 1 new, want 101 new",
		"the zone after the order": "offer 100 old, order 1, send 1 new, hand x, offer 1 new, want 2 new x",
	})
	old := &site{authority: newAuthority("7 a")}
	old.play(t, nil, "order 9", "send 9 new")
	old.idle(lookBack)
	old.play(t, old.replica(), "hand x", "refuse 9 other", "offer 9 new", "want 10 new x")

	// These need the log from before the order.
	for _, story := range []string{
		"offer 100 old, send 1 new, hand x, order 1, refuse 1 other, offer 1 new, want 2 new x",
		"offer 100 a, hand x, order 100, offer 100 a, want 101 a x",
	} {
		s := &site{authority: newAuthority("7 a")}
		steps := strings.Split(story, ", ")
		s.play(t, s.replica(), steps...)
		s.prune(t, s.replica())
		s.play(t, s.replica(), steps[len(steps)-2:]...)
	}
}
