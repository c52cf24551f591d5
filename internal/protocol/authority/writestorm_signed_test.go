package authority_test

import (
	"fmt"
	"strings"
	"time"
)

// The zone of a signed storm has the names a, b and c, and one key or two. The first key signs all but some of
// their texts, so the gate takes or refuses a change according to what came before.
var (
	firstKey, byFirstKey   = zoneKey(1)
	secondKey, bySecondKey = zoneKey(2)
)

// newSigned stands in for [storm.newSubmission].
func (s *storm) newSigned(edit string, names int) *submission {
	switch name, large := anyOf(s, []string{"a", "b", "c"}), names > 1; {
	case edit == "remove x.test.": // a difference is of this kind, so none can pass it
		return s.signedChange("signs the zone", s.wholeZone(large, firstKey, secondKey))
	case edit == "":
		return s.signedChange("signs "+name, byFirstKey(s.text(name, large)))
	case s.oneIn(2):
		return s.signedChange("signs "+name+" with the second key", bySecondKey(s.text(name, large)))
	case s.oneIn(2):
		return s.signedChange("has one key", byFirstKey(firstKey))
	default:
		return s.signedChange("has both keys", byFirstKey(firstKey, secondKey))
	}
}

// rollKey has a batch bring the second key, and a small change to another name use it at once.
func (s *storm) rollKey(limit time.Duration) {
	s.submit(s.signedChange("signs the zone with one key", s.wholeZone(false, firstKey)), limit)
	s.after(s.upTo(time.Second), func() {
		s.submit(s.signedChange("brings the second key", byFirstKey(firstKey, secondKey)+byFirstKey(s.text("a", true))), limit)
		s.after(s.upTo(time.Second/2), func() { s.submit(s.signedChange("uses the second key", bySecondKey(s.text("b", false))), limit) })
	})
}

func (s *storm) signedChange(what, edits string) *submission {
	s.sent++
	return &submission{Change: parseChange(fmt.Sprint(s.sent), edits), name: fmt.Sprintf("change %d (%d bytes) %q", s.sent, len(edits), what)}
}

func (s *storm) wholeZone(large bool, keys ...string) string {
	edits := byFirstKey(keys...)
	for _, record := range []string{
		"test. 3600 SOA ns.test. admin.test. 2 1800 900 604800 86400", "test. 3600 NS ns.test.", "test. 3600 NSEC a.test. NS SOA RRSIG NSEC DNSKEY",
		s.text("a", large), "a.test. 3600 NSEC b.test. TXT RRSIG NSEC",
		s.text("b", false), "b.test. 3600 NSEC c.test. TXT RRSIG NSEC",
		s.text("c", false), "c.test. 3600 NSEC test. TXT RRSIG NSEC",
	} {
		edits += byFirstKey(record)
	}
	return edits
}

func (s *storm) text(name string, large bool) string {
	record := fmt.Sprintf("%s.test. 3600 TXT %d", name, s.sent)
	if large {
		record += strings.Repeat(" "+strings.Repeat("y", 200), 90)
	}
	return record
}
