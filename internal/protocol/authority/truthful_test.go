package authority_test

import (
	"strings"
	"testing"
	"time"
)

func TestTicksThatGotNoStatementShowInTheWait(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*network, *replica) (goOn func()){
		"paused": func(n *network, r *replica) func() { r.paused = true; return func() { n.resume(r) } },
		"killed": func(n *network, r *replica) func() { n.kill(r); return func() { n.start(r) } },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1)
			n.publishes(5, time.Minute)
			since := n.head()
			worst := func() (ms float64) {
				for _, p := range n.leader().Status().Counters.Recent {
					if p.Number > since {
						ms = max(ms, p.WaitMS)
					}
				}
				return ms
			}
			if n.publishes(5, time.Minute); worst() >= 1000 {
				t.Errorf("with no fault, a tick has waited %v ms", worst())
			}
			n.untilPhase(500 * time.Millisecond) // no statement is under way
			since = n.head()
			goOn := stop(n, n.leader())
			n.Run(25 * time.Second)
			goOn()
			if n.publishes(4, time.Minute); worst() < 23000 {
				t.Errorf("after 25 s without a statement, the worst wait is %v ms", worst())
			}
		})
	}
}

func TestAZoneThatWasBrokenByForceShowsUntilItIsMended(t *testing.T) {
	n := newNetwork(t, 3)
	want := func(fault string) {
		t.Helper()
		n.publishes(15, time.Minute)
		for _, r := range n.replicas {
			if got := r.Status().ZoneFault; (got == "") != (fault == "") || !strings.Contains(got, fault) {
				t.Errorf("the fault is %q, not %q", got, fault)
			}
		}
	}
	key, signed := zoneKey(1)
	n.wantVerdict("", "signing", signed(key)+signed("test. 3600 NS ns.test.")+
		signed("test. 3600 SOA ns.test. admin.test. 2 1800 900 604800 86400")+signed("test. 3600 NSEC test. NS SOA RRSIG NSEC DNSKEY"), false)
	want("")
	n.wantVerdict("", "by hand", "replace test. 3600 NS ns.example.", true)
	want("NS records of test. does not verify")
	n.wantVerdict("", "repair", signed("test. 3600 NS ns.example."), false)
	want("")
}
