package resolver

import (
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/localsign"
	"halden.example/halden/internal/dns/monitor"
	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testprivate"
	"halden.example/halden/snapshot"
)

// The statement that undoes a hijack also has a stray SOA record, so a whole resolver holds it back.
func TestBugARepairThatResolversHoldBackIsNoAlarm(t *testing.T) {
	if knownbug.Open(t, "F4033", "the resolver still gives the hijack, and the monitor raises no alarm") {
		return
	}
	s := &privateSite{Registry: testprivate.NewRegistry(t, testprivate.Zone("bank NS ns.example."), 0), t: t}
	s.config = configFor(t, s.Log, s.Server)
	s.config.Signer = must(localsign.ParseKey(localsign.NewKey()))
	s.start()
	var events []monitor.Event
	owner := &monitor.Monitor{Client: s.Client(), Private: s.Reader(nil), Names: []snapshot.Name{"\x04bank\x04test\x00"}, Store: client.Folder(t.TempDir())}
	owner.Report = func(e monitor.Event) { events = append(events, e) }
	must(0, owner.Pass(t.Context()))
	honest := s.Log.Ledger.Head().Snapshot
	s.Publish("replace bank.test. NS ns.thief.")
	s.await("bank.test.", "NOERROR ns.thief.")

	soa := slices.DeleteFunc(s.Head.Records(), func(r snapshot.Record) bool { return r.Type != dns.TypeSOA })
	stray := snapshot.Edit{Op: snapshot.Add, Name: "\x01x" + private.LogApex(s.Head.Zone), Records: soa}
	s.Show(must(honest.Apply(snapshot.AppendChange(nil, snapshot.Change{Edits: []snapshot.Edit{stray}}))))
	s.awaitPage("/readyz", "has a second SOA record")
	err := owner.Pass(t.Context())
	isAlarmed := err != nil || slices.ContainsFunc(events, func(e monitor.Event) bool { return e.Kind == monitor.Alarm })
	if !isAlarmed && strings.Contains(gistOf(s.ask("bank.test.")), "thief") {
		t.Errorf("the resolver still gives the hijack, and the monitor raises no alarm:\n%v", events)
	}
}
