package node

import (
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestConnectionsShareOneBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := meter(nil, 800).(*meteredListener)
		began := time.Now()
		var readers sync.WaitGroup
		for range 10 {
			near, far := net.Pipe()
			go io.Copy(io.Discard, far)
			readers.Go(func() {
				defer near.Close()
				meteredConn{near, l}.Write(make([]byte, 409<<13))
			})
		}
		readers.Wait()
		// 4,100 units, of which the first 100 are free.
		if took := time.Since(began).Round(time.Millisecond); took != 5*time.Second {
			t.Errorf("took %v on the test's own clock", took)
		}
	})
}
