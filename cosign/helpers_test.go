package cosign_test

import (
	"bytes"
	"runtime"
	"strings"
	"sync"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/testnet"
)

var (
	// small has a last byte of its bitmap that is not full.
	small = testnet.New(10, 7)
	full  = sync.OnceValue(func() *testnet.Network { return testnet.New(2000, 1400) })

	first = cosign.Checkpoint{Origin: testnet.Origin, Number: 1, Root: cosign.Hash{1}}
)

const now int64 = 1_800_000_000_000

func must[T any](v T, err error) T { return testnet.Must(v, err) }

// skipIfSlow skips a short run's test of the full roster in wasm, where making and
// using its 2,000 keys takes a minute.
func skipIfSlow(t *testing.T) {
	if testing.Short() && runtime.GOARCH == "wasm" {
		t.Skip("too slow for a short run in wasm")
	}
}

// refused checks that there is an error, and that it gives the right reason.
func refused(t *testing.T, what string, err error, reason string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), reason) {
		t.Errorf("%s: got %v, want an error with %q", what, err, reason)
	}
}

// replaced returns data with the first old replaced, which must be there.
func replaced(data []byte, old, new string) []byte {
	if !bytes.Contains(data, []byte(old)) {
		panic("no " + old + " to replace")
	}
	return bytes.Replace(data, []byte(old), []byte(new), 1)
}

// certificateBy returns a certificate of c by n's witnesses from low up to high.
func certificateBy(n *testnet.Network, c cosign.Checkpoint, low, high int) *cosign.Certificate {
	return n.CertifyBy(c, now, low, high)
}
