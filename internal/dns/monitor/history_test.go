package monitor

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// list returns the history of "a.".
func list(t *testing.T, h History, servers ...string) (events []Event, err error) {
	h.Client = testnet.Must(client.New(client.Config{Roster: network.Roster, Servers: servers, MaxAge: 2 * time.Hour}))
	h.Name, h.Report = "\x01a\x00", func(e Event) error { events = append(events, e); return nil }
	_, _, err = h.List(t.Context())
	return events, err
}

func numbersOf(events []Event) (numbers []uint64) {
	for _, e := range events {
		numbers = append(numbers, e.Number)
	}
	return numbers
}

// Statement 10 is stamped again 2.6 s after the next. Statement 25 is after an outage, and the three after it keep their stamps.
func TestHistoryListsAllBetweenItsDatesThoughStampsGoBack(t *testing.T) {
	log, began := testlog.New(network), time.Now().Add(-time.Hour).UnixMilli()
	for n := int64(1); n <= 50; n++ {
		tip := testnet.Must(log.Ledger.Head().Next(nil, testlog.Changes(fmt.Sprint("replace a. TXT ", n)), nil))
		stamp := began + 1000*n + map[int64]int64{10: 3600, 25: 600_000}[n] + min(n/29, 1)*600_000
		testnet.Must(0, log.Ledger.Publish([]*ledger.Tip{tip}, network.Certify(tip.Checkpoint, stamp)))
	}
	url := log.Serve(t)
	all := testnet.Must(list(t, History{Replay: true}, url))
	for _, n := range []int{10, 11, 13, 25, 26, 28} {
		date := all[n-1].Time
		for _, h := range []History{{Replay: true, From: date, To: time.Now()}, {Replay: true, To: date}, {Replay: true, From: date, To: date}} {
			want := numbersOf(slices.DeleteFunc(slices.Clone(all), func(e Event) bool { return e.Time.Before(h.From) || e.Time.After(h.To) }))
			if got := numbersOf(testnet.Must(list(t, h, url))); !slices.Equal(got, want) {
				t.Errorf("by the stamp of %d: got %v, want %v", n, got, want)
			}
		}
	}
}

// The honest archive was cut off after statement 3, and the other lists nothing.
func TestHistoryDoesNotMakeDoWithTheListOfALiar(t *testing.T) {
	log, copied := testlog.New(network), testlog.New(network)
	for _, l := range []*testlog.Log{log, copied} {
		l.Publish()
		l.Publish("add a. NS ns.thief.")
		l.Publish()
	}
	log.Publish("remove a.")
	archive := func(l *testlog.Log, edited http.HandlerFunc) string {
		server := http.NewServeMux()
		server.Handle("/", testlog.Handler(l.Config()))
		server.Handle("/edited/{first}/{last}/{name}", edited)
		return testlog.Serve(t, server)
	}
	liar := archive(log, func(http.ResponseWriter, *http.Request) {})
	lagging := archive(copied, func(w http.ResponseWriter, r *http.Request) {
		if testnet.Must(strconv.Atoi(r.PathValue("last"))) > 3 {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprintln(w, 2)
	})
	restarting := archive(copied, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) })
	for _, honest := range []string{lagging, restarting} {
		if got := numbersOf(testnet.Must(list(t, History{}, honest, liar))); !slices.Equal(got, []uint64{2, 4}) {
			t.Errorf("it lists statements %v", got)
		}
	}

	// Now too much is unlisted to read it all.
	tips := []*ledger.Tip{log.Ledger.Head()}
	for i := range 3600 {
		tips = append(tips, testnet.Must(tips[i].Next(nil, nil, nil)))
	}
	log.Certify(tips[1:]...)
	if events, err := list(t, History{}, lagging, liar); err == nil || len(events) != 1 {
		t.Errorf("it lists statements %v, with the error %v", numbersOf(events), err)
	}
}

func TestTheLinesOfAHistoryHaveTheEffectOfItsEdits(t *testing.T) {
	log := testlog.New(network)
	tip := log.PublishBatch(nil, slices.Concat(testlog.Changes("replace a. NS ns.good."), testlog.Changes("replace a. NS ns.one.", "replace a. NS ns.two.")))
	lines := testnet.Must(list(t, History{Replay: true}, log.Serve(t)))[0].Edits
	if testnet.Must(snapshot.Empty().Apply(testlog.Changes(lines...))).Root() != tip.Snapshot.Root() {
		t.Errorf("%q make another zone", lines)
	}
}

// The name is edited just before a handover, within the margin of a --from that is after it.
func TestHistoryUnderALaterRosterDatesNothingFromBeforeIt(t *testing.T) {
	log, next := testlog.New(network), testnet.Generation(2, 3, 2)
	log.Publish("replace a. TXT before")
	log.HandOver(next)
	log.Publish()
	time.Sleep(2 * time.Millisecond) // stamps are in milliseconds
	from := time.Now().Truncate(time.Millisecond)
	want := []uint64{log.Publish("replace a. TXT thief").Number}
	var got []uint64
	h := History{Name: "\x01a\x00", From: from, Replay: true, Report: func(e Event) error { got = append(got, e.Number); return nil }}
	h.Client = testnet.Must(client.New(client.Config{Roster: next.Roster, Servers: []string{log.Serve(t)}}))
	if _, _, err := h.List(t.Context()); err != nil || !slices.Equal(got, want) {
		t.Errorf("got %v, want %v: %v", got, want, err)
	}
}
