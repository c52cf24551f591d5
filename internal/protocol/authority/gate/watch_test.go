package gate

import (
	"strings"
	"testing"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

// verifiedState is that of a gate that has found s good, if it is.
func verifiedState(s *snapshot.Snapshot) state {
	verified, _ := (*zone.Verified)(nil).Next(s)
	return state{snapshot: s, verified: verified}
}

func signOnly(s *snapshot.Snapshot) *snapshot.Snapshot {
	return testzone.SignWithoutDigest(s, testzone.Expiry, []byte{1}, 1)
}

func TestANewGateBeginsWithWhatTheWatchHasVerified(t *testing.T) {
	t.Parallel()
	plain := testzone.New(300)
	first, second := signOnly(plain), signOnly(testzone.Edit(plain, "add a.test. NS example.", "advance test."))
	b := newBench(first)
	b.watch.Tend(b, Policy{}, first, start)
	if b.offer("second", encode(snapshot.Diff(first, second))); len(b.work) != 1 {
		t.Fatal("the gate does not wait for the watch")
	}
	b.finishOne()
	b.finishOne()
	if b.want(t, "second"); b.verified.Read() > first.Size()/20 {
		t.Errorf("the gate read %d bytes of %d", b.verified.Read(), first.Size())
	}
}

func TestTheWatchVouchesForNothingThatWasForced(t *testing.T) {
	t.Parallel()
	ds := "d1.test. DS 1 13 2 " + strings.Repeat("00", 31)
	first := signOnly(testzone.Edit(testzone.New(3), "add "+ds+"00"))
	b := newBench(first)
	b.offer("sound", parse("replace d0.test. NS elsewhere."))
	b.finishOne()
	forgery := parse("replace " + ds + "01")
	c := changeOf(forgery)
	c.Force = true
	b.Offer(c)
	b.offer("nothing", parse("remove absent.test."))
	b.finishOne()
	b.watch.Tend(b, Policy{}, b.snapshot, start)
	b.finishOne()
	b.offer("later", parse("replace d2.test. NS elsewhere."))
	b.finishOne()
	if root := b.snapshot.Root(); b.isGood() || b.watch.HasPassed(root) || b.verified.Zone().Root() == root || !strings.Contains(b.watch.Fault(), "d1.test.") {
		t.Errorf("the broken zone is vouched for; the watch says %q", b.watch.Fault())
	}
	if b.want(t, "sound", "", "nothing", "later"); b.watch.Expiry().Unix() != testzone.Expiry {
		t.Errorf("the broken zone is said to expire at %v", b.watch.Expiry())
	}
}
