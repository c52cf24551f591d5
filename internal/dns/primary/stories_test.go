package primary

import (
	"strings"
	"testing"
)

// Each story showed a bug while versions were told apart by tags in the log. Where the rule of the highest serial
// refuses a version that the tags were meant to let out, the story goes on to the operator's way out.
func TestStoriesThatFailed(t *testing.T) {
	playStories(t, map[string]string{
		"F561": "hand x, offer 8 a, want 9 a, hand y, offer 9 a, want 11 a",
		"F840": "offer 8 b, refuse 9 c broken, hand x, hand y, refuse 7 a, offer 8 b, want 10 b x y, offer 9 c, want 11 c",
		"F841": "offer 8 b, hand x, offer 9 c, want 10 c",
		"F842": "send 8 b, hand x, refuse 7 a, offer 8 b, want 9 b x, offer 9 c, want 10 c",
		"F844": "offer 8 b, hand x, refuse 6 old, offer 8 b, want 9 b x",
		"F850": "send 8 b, hand x, refuse 7 a, refuse 7 a, offer 8 b, want 9 b x",
		"F851": "send 9 b, refuse 9 c, hand x, offer 10 c, want 11 c",
		"F862": "offer 8 b, send 6 c, hand x, hand y, refuse 7 d, order 6, offer 7 d, want 9 d",
		"F865": "send 9 b, send 7 a, refuse 8 b, want 7 a",
		"F866": "send 7000000 a, send 7 a, refuse 8 b, order 7, hand x, offer 8 b, want 9 b",
		"F867": "offer 8 bad, send 7 a, refuse 8 bad, hand x, refuse 7 a, want 8 a x, order 7, offer 8 b, want 9 b",
		"F869": "offer 8 a signed, offer 9 bad signed, send 8 a signed, refuse 9 bad signed, want 8 a signed",
		"F960": "send 2027010100 a, send 1 b, order 1, offer 1 b, hand x, offer 2 c, want 3 c",
		"F961": "offer 101 b, offer 102 c, offer 136 d, send 1 e, refuse 102 c, hand x, offer 137 f, want 137 f",
		"F962": "offer 20 b, hand x, refuse 9 c, send 9 c, order 9, offer 10 d, want 10 d",
	})
}

// F863. With the policy on, the gate refuses a version that takes the signatures off.
func TestAnUnsignedVersionFollowsASignedOne(t *testing.T) {
	for _, story := range []string{"offer 9 c, want 9 c", "hand x, offer 9 c, want 10 c", "send 9 c, offer 9 c, hand x, offer 10 d, want 11 d"} {
		s := &site{authority: newAuthority("7 a signed")}
		s.policy.Off = true
		f := s.replica()
		s.play(t, f, "offer 8 b signed")
		for step := range strings.SplitSeq(story, ", ") {
			s.prune(t, f)
			f = s.replica()
			s.play(t, f, step)
		}
	}
}

// F868: an IXFR goes by the serial alone, and would say that nothing is new.
func TestAnotherZoneUnderARefusedSerialIsFetched(t *testing.T) {
	live(t, "7 a signed", func(t *testing.T, p *livePrimary) {
		f := p.follower(Config{BelieveIXFR: true}, p)
		must(0, look(f))
		if p.load("8 b broken"); look(f) == nil {
			t.Fatal("the broken version is not refused")
		}
		p.load("8 b signed")
		if err := look(f); err != nil {
			t.Fatal(err)
		}
		p.after(0, "8 b signed")
	})
}

// F2390: a zone by hand takes the serial 8, and an edit follows. The primary, which has had 7 all along, then makes an 8 of its own.
func TestAVersionWhoseSerialAZoneByHandTookRaisesAnAlarm(t *testing.T) {
	playStories(t, map[string]string{
		"after an edit":    "offer 7 a, send 8 b, hand x, refuse 7 a, refuse 8 c, offer 8 b, want 9 b x",
		"after a put-back": "send 9 b, send 8 a, hand x, hand y, refuse 9 c, offer 9 b, want 10 a x y",
		"after an order":   "send 1 b, order 1, hand x, refuse 1 c, offer 1 b, want 2 b x",
	})
	// The zone is older than a replica reads.
	s := &site{authority: newAuthority("7 a")}
	s.play(t, nil, "send 8 b")
	s.idle(lookBack)
	s.play(t, s.replica(), "hand x", "refuse 8 c", "offer 8 b", "want 9 b x")
}
