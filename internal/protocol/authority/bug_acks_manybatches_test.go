package authority_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/snapshot"
)

// manyBatchesChange takes 60 KB for each name. A replica that is 100 ms away copies 40 of those in about a second.
func manyBatchesChange(i, names int) snapshot.Change {
	var text strings.Builder
	data := strings.Repeat(` "`+strings.Repeat("x", 249)+`"`, 240)
	for name := range names {
		fmt.Fprintf(&text, "replace n%d.c%d.test. 60 TXT%s\n", name, i, data)
	}
	return parseChange(fmt.Sprint("batch-", i), text.String())
}

// manyBatchesReplaceDisks has large changes queue up during an outage of the witnesses, each acknowledged and on all three disks.
// The disks are then replaced one at a time, as docs/authority.md says: the next only once the last replica votes, and a pause after that.
func manyBatchesReplaceDisks(t *testing.T, count, names int, pause time.Duration) {
	n := newNetwork(t, 3, func(n *network) { n.trip, n.loss = 100*time.Millisecond, 0 })
	n.silenceWitnesses()
	for i := range count {
		n.must(n.submit(n.leader(), manyBatchesChange(i, names)))
	}
	n.Run(time.Minute)
	for _, r := range n.replicas {
		n.wipe(r)
		n.start(r)
		n.Run(3 * time.Second)
		n.await(time.Minute, "its vote", func() bool {
			return !slices.ContainsFunc(n.leader().Replicas(), func(s authority.ReplicaInfo) bool { return !s.InTouch || !s.Voter })
		})
		n.Run(pause)
		files, _ := r.disk.List()
		files = slices.DeleteFunc(files, func(name string) bool { return !strings.HasPrefix(name, "stored-") })
		t.Logf("%s has voted for %v, and has %d of the %d changes", r.peer, pause, len(files), count)
	}
	n.drop = nil
	n.Run(10 * time.Minute)
	if lost := slices.DeleteFunc(slices.Clone(n.acked), func(c snapshot.Change) bool { return n.numberOf(c) != 0 }); len(lost) > 0 {
		t.Errorf("%d of %d acknowledged changes were never published", len(lost), count)
	}
}

// A replica that lacks more than 32 changes never gets any, however long the pause: each pushes another out of its fetcher.
func TestBugManyLargeChangesOutlastTheReplacementOfOneDiskAtATime(t *testing.T) {
	for _, count := range []int{32, 33} { // the first is the control
		t.Run(fmt.Sprint(count, " changes"), func(t *testing.T) { manyBatchesReplaceDisks(t, count, 40, 15*time.Second) })
	}
}

// A replica with an empty disk votes before it has copied a change of 42 MB.
func TestBugALargeChangeOutlastsTheReplacementOfOneDiskAtATime(t *testing.T) {
	if knownbug.Open(t, "F9") {
		return
	}
	for _, pause := range []time.Duration{time.Minute, time.Second} { // the first is the control
		t.Run(fmt.Sprint(pause), func(t *testing.T) { manyBatchesReplaceDisks(t, 1, 700, pause) })
	}
}
