package monitor

import (
	"fmt"
	"net/http"
	"runtime"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// F1085: a run of old statements comes with the certificate of its last.
func TestAnOldChangeIsDatedByItsOwnCertificate(t *testing.T) {
	log, fork := testlog.New(network), testlog.New(network)
	log.Age, fork.Age = time.Hour, 2*time.Hour
	log.Publish("add example. NS ns.example.")
	fork.Publish()
	log.Age = 0
	log.Grow(100)
	for name, c := range map[string]struct {
		certificate http.Handler
		age         time.Duration
	}{
		"its own":       {testlog.Handler(log.Config()), time.Hour},
		"none":          {http.NotFoundHandler(), 0},
		"another log's": {testlog.Handler(fork.Config()), 0},
	} {
		server := http.NewServeMux()
		server.Handle("/", testlog.Handler(log.Config()))
		server.Handle("/certificate/1", c.certificate)
		times := map[Kind]time.Time{}
		m := Monitor{
			Client: testnet.Must(client.New(client.Config{Roster: network.Roster, Servers: []string{testlog.Serve(t, server)}, MaxAge: time.Hour})),
			Names:  []snapshot.Name{testnet.Must(snapshot.ParseName("example"))}, Replay: true, Report: func(e Event) { times[e.Kind] = e.Time },
		}
		if err := m.Pass(t.Context()); err != nil || time.Since(times[Change]).Round(time.Hour) != c.age {
			t.Errorf("%s: the change is dated %v ago, not %v: %v", name, time.Since(times[Change]), c.age, err)
		}
	}
}

// F1091: memory stands for time here, since it does not depend on the machine.
func TestAPassGrowsInProportionToItsNames(t *testing.T) {
	log := testlog.New(network)
	log.Publish()
	cost := func(names int) uint64 {
		m := Monitor{
			Client: testnet.Must(client.New(client.Config{Roster: network.Roster, Servers: []string{log.Serve(t)}, MaxAge: time.Hour})),
			Store:  client.Folder(t.TempDir()), Report: func(Event) {},
		}
		for i := range names {
			m.Names = append(m.Names, testnet.Must(snapshot.ParseName(fmt.Sprint("n", i))))
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		testnet.Must(0, m.Pass(t.Context()))
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	if few, many := cost(2000), cost(16000); many > 12*few {
		t.Errorf("2,000 names take %d bytes, and 16,000 take %d", few, many)
	}
}
