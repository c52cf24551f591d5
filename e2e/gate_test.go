package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/snapshot"
)

// Pairs of submitters send a CNAME record and other data for one name at once, beginning at
// different replicas, while leaders are killed. The zone must hold exactly what was acknowledged.
func TestRivalSubmittersWhileLeadersDie(t *testing.T) {
	t.Parallel()
	n := setUp(t, "abc", 2, "w1", "w2")
	token := must(config.ReadToken(n.path("token")))
	var names atomic.Int32
	var stop atomic.Bool
	var winners sync.Map // of each name, the type that was acknowledged
	var pairs sync.WaitGroup
	for pair := range 32 {
		pairs.Go(func() {
			for !stop.Load() {
				name := fmt.Sprintf("n%d.", names.Add(1))
				var both sync.WaitGroup
				for side, record := range []string{"CNAME example.", "NS ns.example."} {
					first := (pair + side) % 3
					c := &writeapi.Client{Servers: append(n.servers[first:3:3], n.servers[:first]...), Token: token}
					both.Go(func() {
						edits := must(zone.ParseEdits(strings.NewReader("add " + name + " " + record)))
						_, err := c.Submit(t.Context(), name+record, edits)
						if refusal, ok := errors.AsType[*writeapi.Refusal](err); ok && refusal.Status == http.StatusUnprocessableEntity {
							return
						}
						if _, twice := winners.LoadOrStore(edits[0].Name, edits[0].Type); err != nil || twice {
							t.Errorf("%s %s: %v; the other was taken too: %v", name, record, err, twice)
						}
					})
				}
				both.Wait()
			}
		})
	}
	for range 3 {
		n.awaitSigning("w1")
		leader := n.leaderAmong("abc")
		leader.stop(syscall.SIGKILL)
		n.awaitSigning("w1")
		n.start(leader.name)
	}
	stop.Store(true)
	pairs.Wait()

	reader := n.client()
	eventually(t, func() error {
		s, _, err := reader.Snapshot(t.Context())
		for i := int32(1); err == nil && i <= names.Load(); i++ {
			name := must(snapshot.ParseName(fmt.Sprint("n", i)))
			if winner, _ := winners.Load(name); len(s.Lookup(name)) != 1 || s.Lookup(name)[0].Type != winner {
				err = fmt.Errorf("%v has %v, and type %v was acknowledged", name, s.Lookup(name), winner)
			}
		}
		return err
	})
	t.Logf("%d pairs", names.Load())
}
