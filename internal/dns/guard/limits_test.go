package guard

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestACacheKeepsWhatIsUsedAndNoMoreThanItsBytes(t *testing.T) {
	const bytes = 10_000
	var c cache[int, bool]
	for i := range 10 * generation / bytes {
		c.put(i, true, bytes)
		if !c.get(0) {
			t.Fatalf("after %d entries, the one in use is gone", i)
		}
	}
	if held := (len(c.young) + len(c.old)) * bytes; held > 2*generation || c.get(1) {
		t.Errorf("it holds %d bytes", held)
	}
}

// F5048
func TestQuestionsOverTCPShareAConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := requestTo(stranger, "old.")
		near, far := net.Pipe()
		go func() {
			for wire, err := readFrame(far); err == nil; wire, err = readFrame(far) {
				wire[2] |= 0x80 // which makes it a reply
				writeFrame(far, wire)
			}
		}()
		var u upstream
		var isClosed atomic.Bool
		u.idle.put(streamEnds{server: r.to}, &stream{Conn: near, done: func() { isClosed.Store(near.Close() == nil) }})
		for range 3 {
			time.Sleep(keepIdle / 2)
			if isClosed.Load() {
				t.Fatal("the connection is closed while it is in use")
			}
			if _, _, err := u.exchangeTCP(r, r.to); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(2 * keepIdle)
		if !isClosed.Load() || len(u.idle.byEnds) > 0 {
			t.Error("the idle connection stays")
		}
	})
}

type closerFunc func()

func (f closerFunc) Close() error {
	f()
	return nil
}

func TestAFullCrowdClosesItsOldest(t *testing.T) {
	c := crowd{limit: 2}
	var closed []int
	add := func(i int) func() { return c.add(closerFunc(func() { closed = append(closed, i) })) }
	add(1)
	add(2)()
	add(3)
	add(4)
	if !slices.Equal(closed, []int{2, 1}) {
		t.Errorf("it closed %v", closed)
	}
}
