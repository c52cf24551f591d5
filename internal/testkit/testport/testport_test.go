package testport_test

import (
	"context"
	"net"
	"os/exec"
	"sync"
	"testing"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testport"
)

// A child has a copy of every socket of its parent from the fork until the exec. So while other
// tests start programs, the socket with which testport.Free tries a port can outlive its Close,
// and the program that is given the address finds it in use.
func TestBugFreeAddressIsStillHeldByAChild(t *testing.T) {
	prereq.Long(t)
	ctx, stop := context.WithCancel(t.Context())
	var others sync.WaitGroup
	defer others.Wait()
	defer stop()
	for range 8 {
		others.Go(func() {
			for ctx.Err() == nil {
				exec.Command("true").Run()
			}
		})
	}
	const tries = 600 // of the 5,300 addresses that there are
	taken := 0
	for range tries {
		exec.Command("true").Run()
		l, err := net.Listen("tcp", testport.Free())
		if err == nil {
			l.Close()
		} else if taken++; taken == 1 {
			t.Error(err)
		}
	}
	if taken > 0 {
		t.Errorf("%d of %d free addresses were in use", taken, tries)
	}
}
