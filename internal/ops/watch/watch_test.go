package watch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/compare"
	"halden.example/halden/internal/dns/dnsserver"
	"halden.example/halden/internal/dns/monitor"
	"halden.example/halden/internal/dns/proof"
	"halden.example/halden/internal/ops/alert"
	"halden.example/halden/internal/ops/succession"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

var network = testnet.New(4, 3)

// An owner has a log, a list of names, and a URL for alerts.
type owner struct {
	*testing.T
	log                *testlog.Log
	servers            []string
	folder, list, post string
	alerts             chan alert.Alert
	events             chan monitor.Event
}

func newOwner(t *testing.T, names string) *owner {
	o := &owner{T: t, log: testlog.New(network), folder: t.TempDir(), alerts: make(chan alert.Alert, 100), events: make(chan monitor.Event, 10000)}
	o.log.Publish("add . SOA a. b. 1 1 1 1 1", "add bank. NS ns.example.", "add shop. NS ns.example.")
	o.servers, o.list = []string{o.log.Serve(t)}, filepath.Join(o.folder, "names")
	o.edit(names)
	o.post = testlog.Serve(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var a alert.Alert
		json.NewDecoder(r.Body).Decode(&a)
		o.alerts <- a
	}))
	return o
}

func (o *owner) edit(names string) { testnet.Must(0, os.WriteFile(o.list, []byte(names), 0o644)) }

func (o *owner) watch(light bool) *Watch {
	store, lists := client.Folder(o.folder), &Lists{NamesFile: o.list}
	m := &monitor.Monitor{Store: store, Light: light, Forget: true, NewOnly: true}
	m.Client = testnet.Must(client.New(client.Config{Roster: network.Roster, Servers: o.servers, Store: store, MaxAge: time.Hour}))
	m.Names, _, _ = lists.Read()
	return &Watch{Monitor: m, Lists: lists, Outbox: testnet.Must(alert.Open(o.folder, testnet.Must(alert.Post(o.post)))),
		Print: func(e monitor.Event) { o.events <- e }, Flush: func() error { return nil }, Complain: func(error) {}}
}

func (o *owner) follow(w *Watch, every time.Duration) {
	w.Follow, w.Every = true, every
	var running sync.WaitGroup
	o.Cleanup(running.Wait)
	running.Go(func() { w.Run(o.Context()) })
	o.await("checked up to")
}

func receive[T any](t *testing.T, from chan T) (value T) {
	t.Helper()
	select {
	case value = <-from:
	case <-time.After(2 * time.Minute):
		t.Fatal("nothing comes")
	}
	return value
}

func (o *owner) await(text string) {
	for !strings.Contains(receive(o.T, o.events).String(), text) {
	}
}

func (o *owner) expect(kind alert.Kind, text string) alert.Alert {
	o.Helper()
	a := receive(o.T, o.alerts)
	if a.Kind != kind || !strings.Contains(a.Plain, text) {
		o.Fatalf("got %s: %s\nwant %s: %s", a.Kind, a.Plain, kind, text)
	}
	return a
}

func TestAFollowerAlertsWithAProofAndReloadsItsList(t *testing.T) {
	t.Parallel()
	for light, statements := range map[bool]int{false: 2, true: 1} {
		t.Run(fmt.Sprint("light=", light), func(t *testing.T) {
			t.Parallel()
			o := newOwner(t, "bank\n")
			o.follow(o.watch(light), time.Hour)
			o.log.Publish("replace bank. NS ns.bank.", "add ns.bank. A 192.0.2.66", "remove shop. TXT")
			a := o.expect(alert.Change, "bank. and 1 more: changed")
			if facts := testnet.Must(testnet.Must(proof.Parse([]byte(a.Proof))).Open([]*cosign.Roster{network.Roster})); len(facts) != statements {
				t.Errorf("its proof has %d statements", len(facts))
			}

			o.edit("bank\nhttps://shop\n")
			o.expect(alert.Failing, "the earlier one is still watched")
			o.log.Publish("replace bank. NS ns.example.")
			o.expect(alert.Change, "bank. changed in statement 3")

			o.edit("www.shop\n")
			o.expect(alert.Uncovered, "no longer watched after statement 3: bank.")
			o.expect(alert.Uncovered, "www.shop. is not covered")
			o.log.Publish("remove bank.")
			o.log.Publish("replace shop. NS ns.thief.")
			o.expect(alert.Change, "shop. changed in statement 5")
		})
	}
}

func TestAServerThatHangsDelaysNoAlert(t *testing.T) {
	t.Parallel()
	o := newOwner(t, "bank\n")
	var hanging atomic.Bool
	asked := make(chan context.Context, 100)
	o.servers = append(o.servers, testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if hanging.Load() && r.URL.Path == "/head" {
			asked <- r.Context()
			<-r.Context().Done()
		}
		testlog.Handler(o.log.Config()).ServeHTTP(w, r)
	})))
	o.follow(o.watch(false), 50*time.Millisecond)
	hanging.Store(true)
	request := receive(t, asked)
	o.log.Publish("replace bank. NS ns.thief.")
	o.expect(alert.Change, "ns.thief.")
	if request.Err() != nil {
		t.Error("the alert has waited until that server was given up")
	}
}

func TestThePlaceMovesOnlyOnceTheAlertIsSavedAndARepeatIsKnown(t *testing.T) {
	t.Parallel()
	o := newOwner(t, "bank\n")
	testnet.Must(0, o.watch(false).Run(t.Context()))
	place, marks := filepath.Join(o.folder, "monitor"), filepath.Join(o.folder, "outbox")
	before := testnet.Must(os.ReadFile(place))
	o.log.Publish("replace bank. NS ns.thief.")

	w := o.watch(false)
	testnet.Must(0, os.Remove(marks))
	if err := w.Run(t.Context()); !strings.Contains(fmt.Sprint(err), "saving an alert") || len(o.alerts) != 1 {
		t.Fatal(err)
	}
	unsaved := o.expect(alert.Change, "ns.thief.")
	testnet.Must(0, o.watch(false).Run(t.Context()))
	if again := o.expect(alert.Change, "ns.thief."); again.ID != unsaved.ID {
		t.Errorf("first %s, and then %s", unsaved.ID, again.ID)
	}

	testnet.Must(0, os.WriteFile(place, before, 0o600)) // as after a crash
	if err := o.watch(false).Run(t.Context()); err != nil || len(o.alerts) > 0 {
		t.Errorf("%d more alerts, %v", len(o.alerts), err)
	}
}

func TestADifferenceInTheDNSIsAnAlertEachTimeItBegins(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	o := newOwner(t, "bank.tld\nbank.typo\n")
	o.log.Publish("remove .", "remove bank.", "remove shop.", "add tld. SOA a. b. 1 1 1 1 1", "add bank.tld. NS ns.example.")
	o.log.Run(t)
	var served atomic.Value
	port := testnet.Must(dnsserver.Listen("127.0.0.1:0"))
	go port.Serve(t.Context(), dns.HandlerFunc(func(out dns.ResponseWriter, query *dns.Msg) {
		reply := new(dns.Msg).SetReply(query)
		if query.Question[0].Qtype != dns.TypeDS {
			reply.Ns = []dns.RR{testnet.Must(dns.NewRR(fmt.Sprint("bank.tld. NS ", served.Load())))}
		}
		out.WriteMsg(reply)
	}), nil)

	w := o.watch(false)
	w.Run(t.Context()) // it fails for the typing error, which must not keep the other name from being compared
	w.Every, w.Checker = time.Hour, &compare.Checker{Maker: &w.maker, Servers: []netip.AddrPort{port.Addr().AddrPort()}}
	c := newComparison(nil)
	for _, round := range []struct {
		server string
		alerts int
	}{{"ns.thief.", 1}, {"ns.thief.", 1}, {"ns.example.", 1}, {"ns.thief.", 2}} {
		served.Store(round.server)
		testnet.Must(0, errors.Join(w.compare(t.Context(), c), w.Outbox.Flush(t.Context())))
		if len(o.alerts) != round.alerts {
			t.Fatalf("%d alerts in place of %d, with %s", len(o.alerts), round.alerts, round.server)
		}
	}
	o.expect(alert.Served, "only in the DNS: bank.tld. 3600 IN NS ns.thief.")
}

func TestAMonitorThatCannotCheckSaysSoOnceAndSendsNoHeartbeat(t *testing.T) {
	t.Parallel()
	o := newOwner(t, "bank\n")
	var beats atomic.Int32
	heartbeat := testlog.Serve(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { beats.Add(1) }))
	var w *Watch
	for _, server := range []string{o.servers[0], "http://127.0.0.1:1"} {
		o.servers = []string{server}
		w = o.watch(false)
		w.Heartbeat = heartbeat
		w.Run(t.Context())
		if beats.Load() != 1 {
			t.Fatalf("%d beats", beats.Load())
		}
	}
	for _, since := range []time.Duration{failingAfter / 2, failingAfter, 2 * failingAfter} {
		w.reading.since = time.Now().Add(-since)
		w.notePass(t.Context(), client.ErrStale)
	}
	if _, err := w.health(); !strings.Contains(fmt.Sprint(err), "stale head") {
		t.Error(err)
	}
	w.notePass(t.Context(), nil)
	testnet.Must(0, w.Outbox.Flush(t.Context()))
	o.expect(alert.Failing, "has not been able to read the log")
	o.expect(alert.Recovered, "can read the log again")
}

// F3600, F3601
func TestAnAlertThatCannotBeSavedIsSentAtOnceAndSavedLater(t *testing.T) {
	t.Parallel()
	o := newOwner(t, "bank\nshop\n")
	w, alerts := o.watch(false), filepath.Join(o.folder, "alerts")
	o.follow(w, 20*time.Millisecond)
	testnet.Must(0, errors.Join(os.Remove(alerts), os.WriteFile(alerts, nil, 0o600))) // nothing in it can be read or written
	o.log.Publish("replace bank. NS ns.thief.")
	first := o.expect(alert.Change, "bank. changed")
	o.log.Publish("replace shop. NS ns.thief.")
	o.expect(alert.Change, "shop. changed")

	testnet.Must(0, os.Remove(alerts))
	if again := o.expect(alert.Change, "bank. changed"); again.ID != first.ID || first.Proof == "" || !w.Outbox.Has(first.ID) {
		t.Errorf("first %+v, and then %+v", first, again)
	}
}

// F3602
func TestANameThatEveryServerRefusesIsAFailure(t *testing.T) {
	t.Parallel()
	o := newOwner(t, "bank\nshop\n")
	port := testnet.Must(dnsserver.Listen("127.0.0.1:0"))
	go port.Serve(t.Context(), dns.HandlerFunc(func(out dns.ResponseWriter, query *dns.Msg) {
		reply := new(dns.Msg).SetReply(query)
		if q := query.Question[0]; q.Name == "bank." {
			reply.Rcode = dns.RcodeRefused
		} else if q.Qtype != dns.TypeDS {
			reply.Ns = []dns.RR{testnet.Must(dns.NewRR("shop. NS ns.example."))}
		}
		out.WriteMsg(reply)
	}), nil)
	w := o.watch(false)
	w.Checker = &compare.Checker{Maker: &w.maker, Servers: []netip.AddrPort{port.Addr().AddrPort()}}
	if err := w.Run(t.Context()); !strings.Contains(fmt.Sprint(err), "no DNS server has answered") {
		t.Error(err)
	}
}

// A smallDisk saves nothing while it is full.
type smallDisk struct {
	client.Folder
	full *atomic.Bool
}

func (d smallDisk) Save(name string, data []byte) error {
	if d.full.Load() {
		return syscall.ENOSPC
	}
	return d.Folder.Save(name, data)
}

// F3601
func TestAFullDiskHidesNoChangeAndNoHandover(t *testing.T) {
	t.Parallel()
	o := newOwner(t, "bank\n")
	w, disk := o.watch(false), smallDisk{client.Folder(o.folder), new(atomic.Bool)}
	forClient, forPlace := SplitStore(disk)
	w.Monitor.Store = forPlace
	w.Monitor.Client = testnet.Must(client.New(client.Config{Roster: network.Roster, Servers: o.servers, Store: forClient, MaxAge: time.Hour}))
	o.follow(w, 20*time.Millisecond)
	disk.full.Store(true)
	next := *network
	next.Roster = testnet.Must(succession.Draft(network.Roster, succession.Amendment{Threshold: 4}))
	o.log.HandOver(&next)
	o.log.Publish("replace bank. NS ns.thief.")
	o.expect(alert.Change, "ns.thief.")

	disk.full.Store(false)
	o.await("checked up to statement 3")
	if stored := o.watch(false).Monitor.Client.Mark(); stored.Number != 3 {
		t.Errorf("the disk has statement %d", stored.Number)
	}
}
