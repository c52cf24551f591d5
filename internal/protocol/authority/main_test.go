package authority_test

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"runtime/debug"
	"testing"

	"halden.example/halden/internal/testkit/testworld"
)

var traces = flag.Bool("traces", false, "print a hash of each network's messages, to show that a change has altered none")

func TestMain(m *testing.M) {
	debug.SetMemoryLimit(24 << 30) // the long tests would take 40 GB on 32 cores, half of it garbage
	m.Run()
}

func hashTrace(t *testing.T, w *testworld.World) {
	if *traces {
		hash := sha256.New()
		w.Trace = hash
		t.Cleanup(func() { fmt.Printf("trace of %s: %.8x\n", t.Name(), hash.Sum(nil)) })
	}
}
