package sim

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/fakebls"
	"halden.example/halden/lab/scenario"
	"halden.example/halden/snapshot"
)

// BenchmarkCosts measures the prices by the byte in costs.go.
func BenchmarkCosts(b *testing.B) {
	measure := func(name string, size int, f func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				f()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*size), "ns/byte")
		})
	}
	var second []byte
	for _, name := range []string{"steady", "harder/busy", "harder/migration", "harder/million", "harder/registry"} {
		s := testnet.Must(scenario.Load("../scenarios/" + name + ".json"))
		zone, _, err := s.FirstZone("")
		if err != nil {
			b.Fatal(err)
		}
		var burst []byte
		second = nil
		for _, change := range scenario.NewTraffic(s, zone).Submissions() {
			if change.Burst {
				burst = change.Bytes()
			} else if change.At < time.Second {
				second = append(second, change.Bytes()...)
			}
		}
		measure("applying/"+s.Name, len(second), func() { zone.Apply(second) })
		if burst != nil {
			var image bytes.Buffer
			zone.WriteTo(&image)
			measure("applying-burst/"+s.Name, len(burst), func() { zone.Apply(burst) })
			measure("loading/"+s.Name, zone.Size(), func() { snapshot.Read(bytes.NewReader(image.Bytes())) })
		}
	}
	measure("hashing", len(second), func() { cosign.DigestOf(second) })
	measure("checking", len(second), func() { snapshot.ChangeIDs(second) })

	folder := testnet.Must(disk.OpenFolder(b.TempDir()))
	defer folder.Close()
	file, at := testnet.Must(folder.Create("file")), int64(0)
	write := func(data []byte) {
		disk.Checksum(data)
		file.WriteAt(data, at)
		at = (at + int64(len(data))) % (1 << 30)
	}
	large := bytes.Repeat(second, 10)
	measure("syncing-little", 1000, func() { write(second[:1000]); file.Sync() })
	measure("syncing-much", len(large), func() { write(large); file.Sync() })
	measure("writing", len(second), func() { write(second) })
}

// idle returns a world in which two witnesses with links of 10 Mbit/s are up, and do nothing.
func idle() (w *world, from, to *node) {
	s := testnet.Must(scenario.Parse([]byte(`{"witnesses": 2, "duration_s": 1, "network": {"rtt": "none", "witness_mbit_s": 10}}`)))
	w = newWorld(plan{scenario: s, places: testnet.Must(scenario.NewWorld(s, "")), keys: fakebls.NewNetwork(2, 2)})
	w.run(time.Second)
	for _, n := range w.nodes[:2] {
		n.boot, n.links = 1, map[core.Peer]*link{}
		n.Admit(w.keys.Roster)
	}
	w.nodes[0].Locate(w.nodes[1].name, w.nodes[1].address())
	return w, w.nodes[0], w.nodes[1]
}

func TestALinkQueuesPacketsAndDropsTheRest(t *testing.T) {
	w, from, to := idle()
	for range 1000 {
		from.linkTo(to.name).launch(1250, event{do: func() { to.receivedMessages++ }})
	}
	// Each takes a millisecond.
	if w.run(w.now + 50*time.Millisecond); to.receivedMessages != 50 {
		t.Errorf("%d packets came in 50 ms", to.receivedMessages)
	}
	if w.run(w.now + time.Second); to.receivedMessages != 101 {
		t.Errorf("%d packets came through a queue of 100 ms", to.receivedMessages)
	}
}

func TestWorkInTheBackgroundTakesTimeAndHalfTheProcessor(t *testing.T) {
	w, n, _ := idle()
	n.server, n.pauses = new(witness.Witness), 1 // calls gather in its inbox
	began := w.now
	folder{n.disk, n}.Background(func() { n.spend(100 * time.Millisecond) })
	if n.spend(10 * time.Millisecond); n.time()-began != 20*time.Millisecond {
		t.Errorf("10 ms of work beside it took %v", n.time()-began)
	}
	if w.run(began + 109*time.Millisecond); len(n.inbox) != 0 {
		t.Error("it ended early")
	}
	if w.run(began + 110*time.Millisecond); len(n.inbox) != 1 {
		t.Error("it did not end")
	}
}

func TestDisksShareAPayloadWhereverItLies(t *testing.T) {
	w, a, b := idle()
	payload := make([]byte, 1<<20)
	rand.NewChaCha8([32]byte{}).Read(payload)
	disk.WriteFile(a.disk, "file", payload)
	w.shared.age()
	disk.WriteFile(b.disk, "file", append([]byte("a header of its own"), payload...))
	fresh := 0
	for key, copies := range w.shared.copies.young {
		if w.shared.copies.old[key] == nil {
			fresh += len(copies[0])
		}
	}
	if fresh == 0 || fresh > len(payload)/10 {
		t.Errorf("the second copy took %d bytes", fresh)
	}
}
