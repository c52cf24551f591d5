package emulator

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// Lateness is counted in buckets that each end a tenth later than the last.
const (
	firstBucket = 50 * time.Microsecond
	growth      = 1.1
	buckets     = 130
)

// Stats counts packets.
type Stats struct {
	Packets int64 // that nodes sent

	// These were dropped as the scenario says.
	Lost    int64 // by chance
	OverCap int64 // at the full queue of a link
	Blocked int64 // by a cut or a router, or because the receiver was down

	// Overrun counts those dropped because the switch could not keep up.
	Overrun int64

	Late   [buckets]int64 // see [Stats.Lateness]
	CPU    time.Duration  // that the switch has used
	Shards int            // that have ever been given a packet

	// Sent has the bytes that each node has ever sent, with their IP and UDP headers.
	Sent map[int]int64
}

func (s *Stats) noteLateness(d time.Duration) {
	bucket := math.Ceil(math.Log(float64(max(d, firstBucket))/float64(firstBucket)) / math.Log(growth))
	s.Late[min(int(bucket), buckets-1)]++
}

// Lateness returns a time by which the share q of the delivered packets, from 0
// to 1, were out after they were due. It overstates by up to a tenth.
func (s *Stats) Lateness(q float64) time.Duration {
	var total, sum int64
	for _, n := range s.Late {
		total += n
	}
	for i, n := range s.Late {
		if sum += n; sum > 0 && float64(sum) >= q*float64(total) {
			return time.Duration(float64(firstBucket) * math.Pow(growth, float64(i)))
		}
	}
	return 0
}

// Since returns what has been counted since earlier.
func (s Stats) Since(earlier Stats) Stats {
	s.add(&earlier, -1)
	return s
}

func (s *Stats) add(other *Stats, sign int64) {
	s.Packets += sign * other.Packets
	s.Lost += sign * other.Lost
	s.OverCap += sign * other.OverCap
	s.Blocked += sign * other.Blocked
	s.Overrun += sign * other.Overrun
	s.CPU += time.Duration(sign) * other.CPU
	for i, n := range other.Late {
		s.Late[i] += sign * n
	}
}

func (f *fabric) stats() Stats {
	var self unix.Timespec
	unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &self)
	total := Stats{CPU: time.Duration(self.Nano()), Sent: make(map[int]int64, len(f.ports))}
	for _, shard := range f.shards {
		shard.mu.Lock()
		total.add(&shard.counts, 1)
		total.Shards += int(min(shard.counts.Packets, 1))
		shard.mu.Unlock()
		total.Overrun += shard.socket.dropped()
	}
	for node := range f.ports {
		total.Sent[node] = f.ports[node].sent.Load()
	}
	return total
}
