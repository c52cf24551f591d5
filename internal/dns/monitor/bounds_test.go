package monitor

import (
	"fmt"
	"iter"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// F5059: the second name rests on a link near the end of the chain, far beyond where the first is cut short.
func TestAChainOfAliasesHoldsUpNoReportAndNoOtherName(t *testing.T) {
	log, edits := testlog.New(network), []string{"add . SOA a. b. 1 1 1 1 1", "add bank. NS ns.example.", "add shop. NS c299."}
	for i := range 300 {
		edits = append(edits, fmt.Sprintf("add c%d. CNAME c%d.", i, i+1))
	}
	log.Publish(edits...)
	var asked atomic.Int32
	api := testlog.Handler(log.Config())
	m := monitorOf(testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/lookup/") {
			asked.Add(1)
		}
		api.ServeHTTP(w, r)
	})), nil, true, "\x04bank\x00", "\x04shop\x00")
	testnet.Must(0, m.Pass(t.Context()))

	reported, delivered := "", ""
	asked.Store(0)
	m.Report = func(e Event) { reported += e.String() }
	m.Flush = func() error {
		if asked.Load() == 0 {
			delivered = reported
		}
		return nil
	}
	log.Publish("replace bank. NS c0.")
	testnet.Must(0, m.Pass(t.Context()))
	if !strings.Contains(delivered, "bank. changed") || len(m.since) > 60 || !strings.Contains(reported, "bank. is not covered in full") {
		t.Errorf("it keeps %d names, delivers %q at once, and reports %q", len(m.since), delivered, reported)
	}
	log.Publish("add c300. A 203.0.113.66")
	testnet.Must(0, m.Pass(t.Context()))
	if !strings.Contains(reported, "and shop. rests on it") || strings.Count(reported, "not covered") != 1 {
		t.Error(reported)
	}
}

type countedSource struct {
	*snapshot.Snapshot
	looks *int
}

func (s countedSource) All() iter.Seq2[snapshot.Name, []snapshot.Record] {
	*s.looks++
	return s.Snapshot.All()
}

// F5059
func TestAChainOfDNAMERecordsTakesTwoLooksAtTheZone(t *testing.T) {
	edits := []string{"add example. DNAME link0."}
	for i := range 40 {
		edits = append(edits, fmt.Sprintf("add link%d. DNAME link%d.", i, i+1))
	}
	s := countedSource{testnet.Must(snapshot.Empty().Apply(testlog.Changes(edits...))), new(int)}
	new(Monitor).dependenciesOf(s, []snapshot.Name{"\x07example\x00"})
	if *s.looks != 2 {
		t.Errorf("it takes %d looks", *s.looks)
	}
}
