package emulator

import (
	"bytes"
	"encoding/binary"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"halden.example/halden/internal/testkit/prereq"
)

const ms = time.Millisecond

type network struct {
	*Switch
	conns []*net.UDPConn
	epoch time.Time
}

func start(t testing.TB, c Config) *network {
	s, err := Start(c)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	n := &network{Switch: s, epoch: time.Now()}
	for i := range c.Nodes {
		conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(s.Listen(i)))
		if err != nil {
			t.Fatal(err)
		}
		conn.SetReadBuffer(4 << 20)
		t.Cleanup(func() { conn.Close() })
		n.conns = append(n.conns, conn)
	}
	return n
}

// send sends a packet that holds the time.
func (n *network) send(from, to, size int) {
	data := make([]byte, size)
	binary.BigEndian.PutUint64(data, uint64(time.Since(n.epoch)))
	n.conns[from].WriteToUDPAddrPort(data, n.Advertise(to))
}

// echo answers whatever comes to a node, at the address that it seems to come from.
func (n *network) echo(node int) {
	for data := make([]byte, maxPacket); ; {
		size, from, err := n.conns[node].ReadFromUDPAddrPort(data)
		if err != nil {
			return
		}
		n.conns[node].WriteToUDPAddrPort(data[:size], from)
	}
}

// collect returns the ages of the packets that come to a node, until a second of silence.
// While more reports that some are still to come, it waits a minute instead.
func (n *network) collect(node int, more func(got int) bool) (ages []time.Duration) {
	n.read(node, more, func(data []byte) {
		ages = append(ages, time.Since(n.epoch)-time.Duration(binary.BigEndian.Uint64(data)))
	})
	return ages
}

func (n *network) read(node int, more func(got int) bool, use func([]byte)) {
	for data, got, silent := make([]byte, 1<<16), 0, 0; silent == 0 || silent < 60 && more(got); {
		n.conns[node].SetReadDeadline(time.Now().Add(time.Second))
		if size, err := n.conns[node].Read(data); err != nil {
			silent++
		} else {
			use(data[:size])
			got, silent = got+1, 0
		}
	}
}

func fewerThan(want int) func(int) bool { return func(got int) bool { return got < want } }

// It fails if the round trips are off by more than a few milliseconds, which they are
// on a busy machine. Run it with -benchtime 1x.
func BenchmarkRoundTripsAndLoss(b *testing.B) {
	for name, c := range map[string]struct {
		degrade Condition
		floor   time.Duration
		loss    float64
	}{
		"healthy":  {Condition{}, 100 * ms, 0.05},
		"degraded": {Condition{Delay: 100 * ms, Loss: 0.15}, 300 * ms, 0.20},
	} {
		b.Run(name, func(b *testing.B) {
			const pings, jitter = 3000, 40 * ms
			n := start(b, Config{
				Nodes: []Node{{Site: 0}, {Site: 1}}, Delays: [][]time.Duration{{0, 70 * ms}, {30 * ms, 0}},
				Jitter: jitter, Loss: 0.05,
			})
			n.Set(c.degrade, 1)
			go n.echo(1)
			go func() {
				for range pings {
					n.send(0, 1, 100)
					unix.Nanosleep(new(unix.NsecToTimespec(int64(ms/2))), nil)
				}
			}()
			trips := n.collect(0, fewerThan(0))
			slices.Sort(trips)

			back := (1 - c.loss) * (1 - c.loss)
			if want := pings * back; math.Abs(float64(len(trips))-want) > 5*math.Sqrt(want*(1-back)) {
				b.Fatalf("%d of %d pings came back, want about %.0f", len(trips), pings, want)
			}
			if trips[0] < c.floor {
				b.Errorf("a round trip took %v, less than the matrix's %v", trips[0], c.floor)
			}
			// The sum of two uniform jitters is triangular. A busy machine can only
			// add to it, so the bound above is looser than the one below.
			for q, share := range map[float64]float64{0.125: 0.5, 0.5: 1, 0.875: 1.5} {
				got, want := trips[int(q*float64(len(trips)))], c.floor+time.Duration(share*float64(jitter))
				b.Logf("quantile %v: %v, in theory %v", q, got, want)
				if stats := n.Stats(); got < want-4*ms || got > want+15*ms+4*stats.Lateness(0.99) {
					b.Errorf("quantile %v of the round trips is %v, want %v", q, got, want)
				}
			}
		})
	}
}

func TestCaps(t *testing.T) {
	t.Parallel()
	for name, nodes := range map[string][]Node{"out": {{Mbit: 1}, {}}, "in": {{}, {Mbit: 1}}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const packets, size, each = 100, 1250 - headers, 10 * ms
			n := start(t, Config{Nodes: nodes, Delays: [][]time.Duration{{0}}})
			began := time.Now()
			for range packets {
				n.send(0, 1, size)
			}
			room := int((time.Since(began)+maxQueue)/each) + 1
			ages := n.collect(1, func(got int) bool { return got+int(n.Stats().OverCap) < packets })
			if len(ages) < int(maxQueue/each) || len(ages) > room {
				t.Fatalf("%d packets passed, want those that fit the queue: at most %d", len(ages), room)
			}
			if last := slices.Max(ages); last < maxQueue-each {
				t.Errorf("the last packet of a full queue waited only %v", last)
			}
			if got := n.Stats().OverCap; got != int64(packets-len(ages)) {
				t.Errorf("%d packets were counted as over the cap, want %d", got, packets-len(ages))
			}
			if got := n.Stats().Sent[0]; got != packets*1250 {
				t.Errorf("%d bytes were counted, want %d", got, packets*1250)
			}
		})
	}
}

// Node 0 has the cap, and each of its peers is on another shard. They must share one queue.
func TestCapsAcrossShards(t *testing.T) {
	t.Parallel()
	for name, ends := range map[string]func(peer int) (from, to int){
		"out": func(peer int) (int, int) { return 0, peer },
		"in":  func(peer int) (int, int) { return peer, 0 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const shards, packets, size, each = 4, 100, 1250 - headers, 10 * ms
			n := start(t, Config{Nodes: append([]Node{{Mbit: 1}}, make([]Node, shards)...), Delays: [][]time.Duration{{0}}, Shards: shards})
			began := time.Now()
			for i := range packets {
				from, to := ends(1 + i%shards)
				n.send(from, to, size)
			}
			room := int64((time.Since(began)+maxQueue)/each) + 1

			var passed atomic.Int64
			var all sync.WaitGroup
			for node := range n.conns {
				all.Go(func() {
					n.read(node, func(int) bool { return passed.Load()+n.Stats().OverCap < packets }, func([]byte) { passed.Add(1) })
				})
			}
			all.Wait()
			got, stats := passed.Load(), n.Stats()
			if got < int64(maxQueue/each) || got > room || got+stats.OverCap != packets || stats.Shards != shards {
				t.Errorf("%d packets passed and %d were dropped, by %d shards; one queue has room for %d", got, stats.OverCap, stats.Shards, room)
			}
		})
	}
}

// A node may hand the kernel many packets at once. That must not make them one.
func TestRunsOfPacketsAreTakenApart(t *testing.T) {
	t.Parallel()
	const runs, each, size, jitter = 20, 40, 1000, 400 * ms
	n := start(t, Config{Nodes: make([]Node, 2), Delays: [][]time.Duration{{0}}, Jitter: jitter, Loss: 0.25})
	raw, _ := n.conns[0].SyscallConn()
	raw.Control(func(fd uintptr) {
		if err := unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_SEGMENT, size); err != nil {
			prereq.Missing(t, "this kernel cannot cut up writes: %v", err)
		}
	})
	for run := range runs {
		n.conns[0].WriteToUDPAddrPort(bytes.Repeat([]byte{byte(run)}, each*size), n.Advertise(1))
	}
	var arrived [runs]int
	changes := 0 // from one run's packets to another's
	last := byte(0)
	n.read(1, func(got int) bool { return got+int(n.Stats().Lost) < runs*each }, func(data []byte) {
		if len(data) != size {
			t.Fatalf("a packet of %d bytes", len(data))
		}
		if arrived[data[0]]++; data[0] != last {
			changes++
		}
		last = data[0]
	})
	if slices.Contains(arrived[:], 0) || slices.Min(arrived[:]) == each || changes < 2*runs {
		t.Errorf("runs were lost or delayed as one: %v arrived, with %d changes", arrived, changes)
	}
	if got := n.Stats().Sent[0]; got != runs*each*(size+headers) {
		t.Errorf("%d bytes were counted", got)
	}
}

func TestFailureIsReported(t *testing.T) {
	t.Parallel()
	n := start(t, Config{Nodes: make([]Node, 2), Delays: [][]time.Duration{{0}}})
	if n.Set(Condition{}, 0); n.Err() != nil {
		t.Fatal(n.Err())
	}
	n.process.stop()
	if n.Set(Condition{}, 0); n.Err() == nil {
		t.Error("nothing is said of an order that was not carried out")
	}
}

func TestLateShardFindsNoFullQueue(t *testing.T) {
	l := link{perByte: 1000}
	l.pass(time.Second, 1000-headers)
	if left, ok := l.pass(500*ms, 1000-headers); !ok || left != 502*ms {
		t.Errorf("a packet from half a second ago passed at %v: %v", left, ok)
	}
}

func TestCuts(t *testing.T)             { testCuts(t, 1) }
func TestCutsAcrossShards(t *testing.T) { testCuts(t, 4) }

func testCuts(t *testing.T, shards int) {
	t.Parallel()
	conditions := []Condition{{}, {}, {Side: 1}, {Side: 1}, {Side: 2, Hears: true}, {Down: true}}
	heard := []int{1, 1, 1, 1, 2, 0} // from the nodes that are up
	n := start(t, Config{Nodes: make([]Node, len(conditions)), Delays: [][]time.Duration{{ms}}, Shards: shards})
	for node, c := range conditions {
		n.Set(c, node)
	}
	var all sync.WaitGroup
	for to := range conditions {
		for from := range 5 {
			if from != to {
				n.send(from, to, 8)
			}
		}
		all.Go(func() {
			if got := len(n.collect(to, fewerThan(heard[to]))); got != heard[to] {
				t.Errorf("node %d heard %d others, want %d", to, got, heard[to])
			}
		})
	}
	if all.Wait(); n.Stats().Shards != shards {
		t.Errorf("%d shards carried packets, want %d", n.Stats().Shards, shards)
	}
}

func TestDelayLongerThanTheWheel(t *testing.T) {
	t.Parallel()
	const delay = slots*step + 100*ms
	n := start(t, Config{Nodes: make([]Node, 2), Delays: [][]time.Duration{{delay}}})
	n.send(0, 1, 8)
	if ages := n.collect(1, fewerThan(1)); len(ages) != 1 || ages[0] < delay {
		t.Errorf("packets came after %v, want one after %v", ages, delay)
	}
}

// BenchmarkBurst sends a round's worth of packets among 2,000 nodes, as fast as
// eight threads can.
func BenchmarkBurst(b *testing.B) {
	const nodes, senders, burst = 2000, 8, 20_000
	n := start(b, Config{Nodes: make([]Node, nodes), Delays: [][]time.Duration{{5 * ms}}, Jitter: 10 * ms})
	for b.Loop() {
		var all sync.WaitGroup
		for first := range senders {
			all.Go(func() {
				for i := first; i < burst; i += senders {
					n.send(i%nodes, i*7%nodes, 600)
				}
			})
		}
		all.Wait()
	}
	stats := n.Stats()
	b.ReportMetric(float64(stats.Packets)/b.Elapsed().Seconds(), "packets/s")
	b.ReportMetric(stats.Lateness(0.5).Seconds()*1000, "late-ms-p50")
	b.ReportMetric(stats.Lateness(0.99).Seconds()*1000, "late-ms-p99")
	b.ReportMetric(float64(stats.Overrun), "overrun")
}

func TestARouterLetsInOnlyAnswers(t *testing.T) {
	t.Parallel()
	n := start(t, Config{Nodes: []Node{{NAT: true}, {}}, Delays: [][]time.Duration{{0}}})
	n.send(1, 0, 100)
	if got := n.collect(0, func(got int) bool { return got == 0 && n.Stats().Blocked == 0 }); len(got) > 0 {
		t.Fatal("a packet got in unasked")
	}
	go n.echo(1)
	n.send(0, 1, 100)
	if got := n.collect(0, fewerThan(1)); len(got) != 1 {
		t.Fatal("the answer was kept out")
	}
}
