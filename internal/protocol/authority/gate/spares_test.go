package gate

import (
	"testing"

	"halden.example/halden/internal/testkit/testzone"
)

func TestASpareNSECRecordIsRefusedUnlessItIsPublished(t *testing.T) {
	s := verifiedState(testzone.SignWithoutDigest(testzone.New(3), testzone.Expiry, []byte{1}, 1))
	spare := parse("add ns.d1.test. NSEC test. A")
	wantError(t, s.take(Policy{}, spare, start), "not in the zone's chain")
	wantError(t, s.take(forced, spare, start), "")
	wantError(t, s.take(Policy{}, parse("replace d2.test. NS elsewhere."), start), "")
}
