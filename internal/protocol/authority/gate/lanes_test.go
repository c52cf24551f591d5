package gate

import (
	"fmt"
	"slices"
	"testing"

	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

// queue offers so many changes with data of that size, and does not wake the gate.
func (b *bench) queue(name string, count, size int) {
	for i := range count {
		key := fmt.Sprint(name, i)
		data, id := parse(blob(key, 65280, size)), snapshot.ChangeID(key)
		copy(data, id[:])
		b.keys[id] = key
		b.Offer(changeOf(data))
	}
}

func TestAShortChangePassesACrowdOfLongerOnes(t *testing.T) {
	b := newBench(testzone.New(10))
	b.queue("long", 4*crowd, 300)
	b.queue("short", 1, 10)
	b.Wake()
	if !slices.Contains(b.verdicts, "short0") {
		t.Errorf("it is not among the first %d verdicts", len(b.verdicts))
	}
}

func TestShortChangesTakeOnlyEveryOtherTurn(t *testing.T) {
	b := newBench(testzone.New(10))
	b.queue("long", crowd, 300)
	b.queue("short", 4*crowd, 10)
	b.Wake()
	b.verdicts = b.verdicts[:4]
	b.want(t, "short0", "long0", "short1", "long1")
}

func TestChangesKeepTheirOrderWithoutACrowd(t *testing.T) {
	b := newBench(testzone.New(10))
	b.queue("long", 2, 300)
	b.queue("short", 1, 10)
	b.Wake()
	b.want(t, "long0", "long1", "short0")
}
