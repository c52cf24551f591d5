package authority_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

func (r *replica) pageBytes() (size int64) {
	for _, name := range testnet.Must(r.disk.List()) {
		if strings.HasPrefix(name, "ledger.pages.") {
			size += testnet.Must(testnet.Must(r.disk.Open(name)).Size())
		}
	}
	return size
}

// Each batch touches every name of a zone that is in pages, and takes the SOA record away.
func TestRefusedBatchesLeaveNoPagesOnAnyReplica(t *testing.T) {
	n := newSeeded(t, 1, 3, func(n *network) { n.config.Ledger.Large = 32 << 10 }) // not in parallel, since it collects the heap
	batch := func(version int, last string) snapshot.Change {
		var text strings.Builder
		for name := range 4000 {
			fmt.Fprintf(&text, "replace n%d.test. 60 TXT %0100d\n", name, version)
		}
		return parseChange(fmt.Sprint("batch ", version), text.String()+last)
	}
	n.commit(n.leader(), batch(0, ""))
	n.Run(5 * time.Second)
	zone := n.followers()[0].pageBytes()
	within := func(most int64, when string) {
		t.Helper()
		for _, r := range n.replicas {
			if r.pageBytes() > most {
				t.Fatalf("%s, %s has %d bytes of pages for a zone of %d", when, r.peer, r.pageBytes(), zone)
			}
		}
	}
	for i := 1; i <= 8; i++ {
		if n.submit(n.leader(), batch(i, "remove test. SOA\n")) == nil {
			t.Fatal("the batch was taken")
		}
		within(4*zone, fmt.Sprint("after refusal ", i))
	}
	n.Run(12 * time.Second)
	within(zone*5/4, "at rest")
	n.commit(n.leader(), batch(9, ""))
}
