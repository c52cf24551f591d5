package monitor

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/dns/private/reader"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testprivate"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

// F4052. The monitor begins while a key is announced that --pass-key lacks, so its reader remembers no zone.
func TestAMonitorWhoseFirstHeadWasRefusedSeesASecondApex(t *testing.T) {
	asOwner(t, 0, func(t *testing.T, o *owner) {
		store, next := client.Folder(t.TempDir()), testprivate.Secret(2)
		says := func(want string) {
			t.Helper()
			config := reader.Config{Oracle: &private.Oracle{URLs: []string{o.Oracle}}, Store: store, FirstKey: o.Head.Key.Key.ID()}
			var said strings.Builder
			m := Monitor{Client: o.Client(), Private: testnet.Must(reader.New(config)), Names: o.names, Light: o.light, Store: store}
			m.Report = func(e Event) { fmt.Fprintln(&said, e) }
			if err := m.Pass(t.Context()); !strings.Contains(said.String(), want) {
				t.Fatalf("the monitor does not say %q, but:\n%s%v", want, &said, err)
			}
		}
		o.SetOracle(testprivate.Handler(o.Keys[0], next))
		o.Head.Next = private.DatedKey{Key: next.Key(), Announced: time.Now().Truncate(time.Second)}
		o.Publish()
		says("which --pass-key lacks")

		root := testzone.Edit(o.Clear, "remove test.", "add . 60 SOA ns.example. admin.example. 1 1800 900 604800 60", "add . 60 NS ns.example.")
		o.edit(snapshot.Diff(snapshot.Empty(), testprivate.Blind(t, root, o.Keys[0]))...)
		says("it has a second apex")
	})
}
