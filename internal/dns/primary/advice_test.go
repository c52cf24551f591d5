package primary

import (
	"regexp"
	"testing"
)

// The primary is restored from a backup, and its operator does each thing that the status offers.
func TestTheAdviceForARestoredPrimaryPublishesItsZone(t *testing.T) {
	for _, kind := range []string{"", " signed"} {
		played := 0
		for advice, steps := range map[string]func(serial string) []string{
			`halden serial (\d+)`:             func(serial string) []string { return []string{"order " + serial, "offer 150 c" + kind} },
			`raise the serial there to (\d+)`: func(serial string) []string { return []string{"offer " + serial + " c" + kind} },
		} {
			s := &site{authority: newAuthority("7 a")}
			f := s.replica()
			s.play(t, f, "offer 200 b"+kind, "refuse 150 c"+kind)
			if m := regexp.MustCompile(advice).FindStringSubmatch(f.Status().Problem); m != nil {
				s.play(t, f, append(steps(m[1]), "want 201 c"+kind)...)
				played++
			}
		}
		if played == 0 {
			t.Errorf("there is no advice for a%s zone", kind)
		}
	}
}
