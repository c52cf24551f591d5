package watch

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/compare"
	"halden.example/halden/internal/dns/dnsserver"
	"halden.example/halden/internal/dns/monitor"
	"halden.example/halden/internal/ops/alert"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// F5058: the monitor has never stored a place, and then gets a longer list.
func TestAMonitorThatCanSaveNothingMissesNothing(t *testing.T) {
	t.Parallel()
	for _, light := range []bool{false, true} {
		t.Run(fmt.Sprint("light=", light), func(t *testing.T) {
			t.Parallel()
			o := newOwner(t, "bank\n")
			w, disk, alerts := o.watch(light), smallDisk{client.Folder(o.folder), new(atomic.Bool)}, filepath.Join(o.folder, "alerts")
			disk.full.Store(true)
			testnet.Must(0, errors.Join(os.Remove(alerts), os.WriteFile(alerts, nil, 0o600)))
			w.Monitor.Store, w.Follow, w.Every = disk, true, time.Hour
			var running sync.WaitGroup
			t.Cleanup(running.Wait)
			running.Go(func() { w.Run(t.Context()) })
			o.await("watching bank.")
			hijack := func(name string) {
				o.log.Publish("replace " + name + " NS ns.thief.")
				o.log.Publish("replace " + name + " NS ns.example.")
				o.expect(alert.Change, "+ "+name+" 3600 IN NS ns.thief.")
				o.expect(alert.Change, "- "+name+" 3600 IN NS ns.thief.")
			}
			hijack("bank.")
			o.edit("bank\nshop\n")
			o.await("watching shop.")
			hijack("shop.")
			hijack("bank.")
		})
	}
}

// F5461: the list is half written while the monitor runs, and still so when it starts again.
func TestANameThatAListLeavesOutIsStillWatched(t *testing.T) {
	t.Parallel()
	for _, light := range []bool{false, true} {
		t.Run(fmt.Sprint("light=", light), func(t *testing.T) {
			t.Parallel()
			o := newOwner(t, "bank\nshop\n")
			testnet.Must(0, o.watch(light).Run(t.Context()))
			o.edit("bank\n")
			w := o.watch(light)
			w.Monitor.Forget, w.Monitor.Retain = false, true
			o.follow(w, time.Hour)
			o.expect(alert.Failing, "still watched: shop.")
			o.edit("other\n")
			o.expect(alert.Failing, "still watched: bank. shop.")
			o.log.Publish("replace shop. NS ns.thief.", "add other. NS ns.thief.")
			o.expect(alert.Change, "and 1 more")
			if _, err := w.health(); !strings.Contains(fmt.Sprint(err), "--forget") {
				t.Error(err)
			}
		})
	}
}

// F5066
func TestEachRunKnowsWhichNamesDifferedInTheDNS(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	o := newOwner(t, "bank\n")
	o.log.Run(t)
	var served atomic.Value
	port := testnet.Must(dnsserver.Listen("127.0.0.1:0"))
	go port.Serve(t.Context(), dns.HandlerFunc(func(out dns.ResponseWriter, query *dns.Msg) {
		reply := new(dns.Msg).SetReply(query)
		if query.Question[0].Qtype != dns.TypeDS {
			reply.Ns = []dns.RR{testnet.Must(dns.NewRR(fmt.Sprint("bank. NS ", served.Load())))}
		}
		out.WriteMsg(reply)
	}), nil)
	for _, run := range []struct {
		server string
		alerts int
	}{{"ns.thief.", 1}, {"ns.thief.", 0}, {"ns.example.", 0}, {"ns.thief.", 1}} {
		served.Store(run.server)
		w, before := o.watch(true), len(o.alerts)
		w.Checker = &compare.Checker{Maker: &w.maker, Servers: []netip.AddrPort{port.Addr().AddrPort()}}
		testnet.Must(0, w.Run(t.Context()))
		if got := len(o.alerts) - before; got != run.alerts {
			t.Fatalf("%d alerts in place of %d, with %s", got, run.alerts, run.server)
		}
	}
}

// F5056: the repair comes with a second SOA record.
func TestARepairThatResolversHoldBackIsAnAlarm(t *testing.T) {
	t.Parallel()
	begin := func() (o *owner, watch func() *Watch) {
		o = newOwner(t, "bank\n")
		o.log.Publish("add . NS a.")
		watch = func() *Watch {
			w := o.watch(false)
			w.AsResolver = true
			return w
		}
		testnet.Must(0, watch().Run(t.Context()))
		o.log.Publish("replace bank. NS ns.thief.")
		testnet.Must(0, watch().Run(t.Context()))
		o.expect(alert.Change, "+ bank. 3600 IN NS ns.thief.")
		o.log.Publish("replace bank. NS ns.example.", "add shop. SOA a. b. 1 1 1 1 1")
		return o, watch
	}
	o, watch := begin()
	for range 2 {
		if err := watch().Run(t.Context()); !strings.Contains(fmt.Sprint(err), "hold the zone of statement 4 back") {
			t.Fatal(err)
		}
	}
	o.expect(alert.Change, "- bank. 3600 IN NS ns.thief.")
	o.expect(alert.Failing, "second SOA record")
	o.log.Publish("remove shop. SOA")
	testnet.Must(0, watch().Run(t.Context()))
	o.log.Publish("add shop. SOA a. b. 1 1 1 1 1") // F5385: a name may fail for what is wrong with another
	if watch().Run(t.Context()) == nil {
		t.Error("the zone is broken, and all seems well")
	}
	o.expect(alert.Failing, "statement 6")

	o, watch = begin()
	w := watch()
	o.follow(w, 20*time.Millisecond)
	if got := receive(t, o.alerts).Plain + receive(t, o.alerts).Plain; !strings.Contains(got, "second SOA record") {
		t.Fatal(got)
	}
	if _, err := w.health(); !strings.Contains(fmt.Sprint(err), "second SOA record") {
		t.Error(err)
	}
	o.log.Publish("remove shop. SOA")
	o.expect(alert.Recovered, "sound again")
}

func TestBugALightMonitorCannotTellThatARepairIsHeldBack(t *testing.T) {
	if knownbug.Open(t, "F4033", "all seems well") {
		return
	}
	o := newOwner(t, "bank\n")
	o.log.Publish("add . NS a.")
	testnet.Must(0, o.watch(true).Run(t.Context()))
	o.log.Publish("replace bank. NS ns.thief.")
	o.log.Publish("replace bank. NS ns.example.", "add shop. SOA a. b. 1 1 1 1 1")
	w := o.watch(true)
	w.AsResolver = true
	if w.Run(t.Context()) == nil {
		t.Error("all seems well")
	}
}

// F5059
func TestAPassThatDoesNotEndIsAFailure(t *testing.T) {
	t.Parallel()
	o := newOwner(t, "bank\n")
	w, pace := o.watch(false), &outage{task: "keep up"}
	testnet.Must(0, w.Run(t.Context()))
	w.notePass(t.Context(), nil)
	w.passed = time.Now().Add(-behindAfter - time.Second)
	if _, err := w.health(); !errors.Is(err, errBehind) {
		t.Error(err)
	}
	w.passed = time.Now().Add(-failingAfter)
	w.timePass(pace)
	w.notePass(t.Context(), nil)
	w.timePass(pace)
	testnet.Must(0, w.Outbox.Flush(t.Context()))
	o.expect(alert.Failing, "far behind")
	o.expect(alert.Recovered, "can keep up again")
}

// F5461
func TestAMonitorStartsWithItsStoredNamesIfItsListIsCutShort(t *testing.T) {
	t.Parallel()
	o := newOwner(t, "bank\nshop\n")
	testnet.Must(0, o.watch(false).Run(t.Context()))
	o.edit("bank\nsh")
	w := o.watch(false)
	names, _, err := w.Lists.ReadToRun(w.Monitor.Store)
	w.Monitor.Names = testnet.Must(names, err)
	o.follow(w, time.Hour)
	o.expect(alert.Failing, "ends in mid-line")
	o.log.Publish("replace shop. NS ns.thief.")
	o.expect(alert.Change, "shop. changed")
}

// F5462: the run from cron asks just after an edit, and only its first answer differs from the log.
func TestAnEditExcusesNoLieToARunFromCron(t *testing.T) {
	t.Parallel()
	for _, light := range []bool{false, true} {
		for first, isLie := range map[string]bool{"ns.thief.": true, "ns.example.": false} {
			t.Run(fmt.Sprint(first, " light=", light), func(t *testing.T) {
				t.Parallel()
				o := newOwner(t, "bank\n")
				o.log = testlog.New(network)
				o.log.Age = 10 * time.Minute
				o.log.Publish("add . SOA a. b. 1 1 1 1 1", "add bank. NS ns.example.")
				o.servers = []string{o.log.Serve(t)}
				testnet.Must(0, o.watch(light).Run(t.Context()))
				o.log.Grow(20)
				o.log.Age = 0
				o.log.Publish("replace bank. NS ns.new.")

				var served atomic.Value
				served.Store(first)
				var running sync.WaitGroup
				t.Cleanup(running.Wait)
				running.Go(func() { // the log stands still until the first round has ended
					for sleep(t.Context(), 50*time.Millisecond) {
						if served.Load() != first {
							o.log.Publish()
						}
					}
				})
				lag := map[bool]time.Duration{true: 100 * time.Millisecond, false: time.Minute}[isLie] // a lie is reported only after it
				port := testnet.Must(dnsserver.Listen("127.0.0.1:0"))
				go port.Serve(t.Context(), dns.HandlerFunc(func(out dns.ResponseWriter, query *dns.Msg) {
					reply := new(dns.Msg).SetReply(query)
					if query.Question[0].Qtype == dns.TypeDS { // the round's last question
						served.Store("ns.new.")
					} else {
						reply.Ns = []dns.RR{testnet.Must(dns.NewRR(fmt.Sprint("bank. NS ", served.Load())))}
					}
					out.WriteMsg(reply)
				}), nil)
				w := o.watch(light)
				w.Checker = &compare.Checker{Maker: &w.maker, Servers: []netip.AddrPort{port.Addr().AddrPort()}, Lag: lag}
				testnet.Must(0, w.Run(t.Context()))
				if w.Seen(monitor.Served) != isLie {
					t.Errorf("a difference is reported: %v", !isLie)
				}
			})
		}
	}
}
