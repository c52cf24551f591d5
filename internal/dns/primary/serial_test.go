package primary

import "testing"

func TestASerialIsRaisedOnlyForAVersionThatWasNeverPublished(t *testing.T) {
	// Each look is the published zone, the primary's, and what should be sent for that.
	for name, looks := range map[string][][3]string{
		"one change by hand":  {{"3 a", "3 a", "3 a"}, {"4 a hand", "4 b", "5 b"}, {"4 a hand", "4 b", "5 b"}, {"5 b", "4 b", "5 b"}, {"5 b", "5 c", "6 c"}, {"6 c", "9 d", "9 d"}},
		"several":             {{"3 a", "3 a", "3 a"}, {"7 a hand", "3 a", "3 a"}, {"7 a hand", "4 b", "8 b"}},
		"a late replica":      {{"3 a", "3 a", "3 a"}, {"5 a", "4 bad", "4 bad"}, {"5 a", "4 bad", "4 bad"}},
		"a serial used twice": {{"3 a", "3 a", "3 a"}, {"3 a", "3 b", "3 b"}},
		"an older primary":    {{"3 a", "3 a", "3 a"}, {"3 a", "2 b", "2 b"}},
	} {
		f := Follower{config: Config{Zone: "\x00"}}
		for i, look := range looks {
			if f.renumber(zoneOf(look[0]), zoneOf(look[1])).Root() != zoneOf(look[2]).Root() {
				t.Errorf("%s, look %d: with %q published, %q does not become %q", name, i+1, look[0], look[1], look[2])
			}
		}
	}
}
