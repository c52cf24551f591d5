package emulator

import (
	"cmp"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/halden/lab/nat"
)

// A fabric is the inside of the switch, in its own process.
type fabric struct {
	config Config
	port   uint16
	epoch  time.Time
	ports  []port // by node
	shards []*shard
}

// A port is the state of one node. Any shard may carry any node's packets.
type port struct {
	condition atomic.Pointer[Condition]
	out, in   link
	router    *nat.Router  // or nil
	sent      atomic.Int64 // bytes
}

// A link sends one packet at a time.
type link struct {
	perByte float64 // nanoseconds

	mu     sync.Mutex
	latest time.Duration // when the latest packet came
	queued time.Duration // how long the link was then busy for
}

// pass queues a packet that comes at the given time, and returns when it will
// have passed, or false if the queue is full.
//
// A shard that runs late brings packets from the link's past. They wait for the
// queue as it is now, but not for the time in between, or the switch's own lateness
// would look like a full queue.
func (l *link) pass(at time.Duration, size int) (time.Duration, bool) {
	if l.perByte == 0 {
		return at, true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if at > l.latest {
		l.latest, l.queued = at, max(l.queued-(at-l.latest), 0)
	}
	if l.queued > maxQueue {
		return 0, false
	}
	l.queued += time.Duration(l.perByte * float64(size+headers))
	return at + l.queued, true
}

// startFabric starts a fabric, which runs until the process ends.
func startFabric(c Config) (*fabric, error) {
	f := &fabric{config: c, epoch: time.Now(), ports: make([]port, len(c.Nodes))}
	for i, node := range c.Nodes {
		f.ports[i].condition.Store(new(Condition))
		if node.NAT {
			f.ports[i].router = nat.NewRouter()
		}
		if node.Mbit > 0 {
			f.ports[i].out.perByte = 8000 / node.Mbit
			f.ports[i].in.perByte = 8000 / node.Mbit
		}
	}
	// During a batch every witness sends 5,000 packets a second, and eight keep a shard well within its core.
	for range cmp.Or(c.Shards, min(runtime.NumCPU()/3, len(c.Nodes)/8), 1) {
		sock, err := openSocket(f.port)
		if err != nil {
			return nil, err
		}
		f.port = sock.port
		f.shards = append(f.shards, newShard(f, sock))
	}
	if err := f.shards[0].socket.shareByPair(len(f.shards)); err != nil {
		return nil, err
	}
	// A shard makes only raw system calls, and so keeps its processor while it sleeps.
	runtime.GOMAXPROCS(len(f.shards) + 2)
	for _, shard := range f.shards {
		go shard.run()
	}
	return f, nil
}

func (f *fabric) nodeAt(net byte, ip [4]byte) (int, bool) {
	node := int(ip[2])<<8 + int(ip[3]) - 1
	return node, ip[0] == 127 && ip[1] == net && 0 <= node && node < len(f.ports)
}
