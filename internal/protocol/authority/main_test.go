package authority_test

import (
	"runtime/debug"
	"testing"
)

func TestMain(m *testing.M) {
	debug.SetMemoryLimit(24 << 30) // the long tests would take 40 GB on 32 cores, half of it garbage
	m.Run()
}
