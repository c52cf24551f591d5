package gate

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

// Sound and forged zones are published in any order, among restarts, changes of the policy and damage to the file.
func TestARestartSparesOnlyTheSignaturesThatHavePassed(t *testing.T) {
	t.Parallel()
	ds := "d1.test. DS 1 13 2 " + strings.Repeat("00", 31)
	first := signOnly(testzone.Edit(testzone.New(3), "add "+ds+"00"))
	large := snapshot.NewPager(nil, 1).Adopt
	zones := []*snapshot.Snapshot{large(first), large(signOnly(testzone.New(4))), large(testzone.Edit(first, "replace "+ds+"01"))}
	spared := 0
	for seed := range uint64(10) {
		r, fs := rand.New(rand.NewPCG(seed, 0)), new(disk.Memory)
		var policy Policy
		var w *Watch
		var kept *snapshot.Snapshot
		for step := range 40 {
			if w == nil || r.IntN(2) == 0 {
				w, policy.Off = new(Watch), r.IntN(4) == 0
			}
			if data, _ := disk.ReadFile(fs, verifiedFile); kept != nil && r.IntN(10) == 0 {
				data[r.IntN(len(data))]++
				if kept = nil; disk.WriteFile(fs, verifiedFile, data) != nil {
					t.Fatal("the file cannot be damaged")
				}
			}
			s := zones[r.IntN(len(zones))]
			w.Check = func(old *zone.Verified, s *snapshot.Snapshot, trusted bool) (*zone.Verified, error) {
				if want := old == nil && s == kept; !policy.Off && trusted != want {
					t.Errorf("seed %d, step %d: the signatures are trusted: %t", seed, step, trusted)
				} else if !policy.Off && want {
					spared++
				}
				good, err := Check(old, s, trusted)
				if err == nil && !policy.Off {
					kept = s
				}
				return good, err
			}
			w.Tend(fs, policy, s, start.Add(time.Duration(step)*rereadAfter))
			if passed := w.last.zone == s; !policy.Off && passed != (zone.Verify(s, nil) == nil) {
				t.Fatalf("seed %d, step %d: unlike a whole check, the watch passes the zone: %t", seed, step, passed)
			}
		}
	}
	if spared == 0 {
		t.Error("no restart was spared anything")
	}
}
