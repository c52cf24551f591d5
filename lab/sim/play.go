package sim

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/witness/payload"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/pages"
	"halden.example/halden/lab/fakebls"
	"halden.example/halden/lab/history"
	"halden.example/halden/lab/report"
	"halden.example/halden/lab/scenario"
)

// Options say how a scenario is played.
type Options struct {
	Data string // the folder of zones and matrices, or "" for the built-in ones
	// SendZone has the leader send the first zone. By default each witness is
	// given it as a file, as in a run of processes.
	SendZone bool
	// Cores, if not 0, is how many processors the witnesses share, as they do on one
	// machine. Then whatever makes work for some of them slows them all.
	Cores int
	Trace io.Writer

	large   int  // takes the place of [pages.Large], if it is not 0
	noSeats bool // see [plan]
	// succession, if not nil, has the keys of a change of roster, and operate is called at time 0 to bring that about.
	succession *succession
	operate    func(*world)
	// passes, if not nil, says from time 0 on whether a packet gets from one witness to another, by their numbers.
	passes func(from, to int, now time.Duration) bool
}

// worldFor also says where the first zone is from.
func worldFor(s *scenario.Scenario, o Options) (*world, string, error) {
	places, err := scenario.NewWorld(s, o.Data)
	if err != nil {
		return nil, "", err
	}
	load := s.ZoneOfAnySize
	if o.SendZone {
		load = s.FirstZone
	}
	names, source, err := load(o.Data)
	if err != nil {
		return nil, "", err
	}
	large := cmp.Or(o.large, pages.Large)
	keys := fakebls.NewNetwork(s.Witnesses, s.Threshold)
	if o.succession != nil {
		keys = o.succession.keys
	}
	w := emptyWorld(plan{
		noSeats: o.noSeats, succession: o.succession,
		scenario: s, places: places, keys: keys,
		zone: zone.FirstChanges(names), handedOut: new(disk.Memory), large: large, paged: names.Size() > large, trace: o.Trace, warmUp: 10,
		cores: make([]time.Duration, o.Cores),
	})
	w.passes, w.operate = o.passes, o.operate
	switch {
	case o.SendZone:
	case w.paged:
		if w.handedOut, err = w.found(limitFor(names)); err != nil {
			return nil, "", err
		}
		names = w.first.Snapshot
	default:
		err = disk.WriteFile(w.handedOut, payload.BatchFile(cosign.DigestOf(w.zone)), w.zone)
	}
	if err != nil {
		return nil, "", err
	}
	w.names, w.traffic = names, scenario.NewTraffic(s, names)
	if w.populate(); w.first == nil || w.first.Limit == 0 {
		err = w.traffic.Check()
	}
	return w, source, err
}

// Play plays a scenario, and returns its report and its history.
func Play(ctx context.Context, s *scenario.Scenario, o Options) (*report.Report, *history.History, error) {
	w, source, err := worldFor(s, o)
	if err != nil {
		return nil, nil, err
	}
	w.every(0, 100*time.Millisecond, func() bool {
		if ctx.Err() != nil {
			w.fail(Broken, "the run was interrupted")
		}
		return true
	})
	if w.play(); ctx.Err() != nil {
		return nil, nil, ctx.Err()
	}
	w.dismiss()
	h, ticks, found, err := w.check()
	if err != nil {
		return nil, nil, err
	}

	r := report.Measure(s, ticks, h, found)
	r.Setup = w.zero.Seconds()
	var costs []report.Cost
	var busiest meter
	for _, n := range w.nodes {
		costs = append(costs, report.Cost{CPU: n.used.cpu, Sent: int64(n.used.sentBytes)})
		if n.isReplica() && n.used.sentMessages > busiest.sentMessages {
			busiest = n.used
		}
	}
	r.SetCosts(costs[:s.Witnesses], costs[s.Witnesses:])
	r.LeaderMessages = &report.Messages{
		Sent:     busiest.sentMessages / max(r.Published, 1),
		Received: busiest.receivedMessages / max(r.Published, 1),
	}
	r.Busiest = w.busiest()
	r.Notes = append(r.Notes,
		"Simulated: the real machines in one process on virtual time, with fake signatures in place of BLS.",
		"Packets, HTTP and the time that work takes are modelled, so CPU and bytes are estimates, and memory is not measured.",
		fmt.Sprintf("Of %d packets, %d were dropped at full queues.", w.packets, w.overCap),
		fmt.Sprintf("Round trips are from %s, and the log started from %s.", w.places.Source, source))
	if len(w.comebacks) > 0 {
		r.Notes = append(r.Notes, w.describeComebacks())
	}
	if w.paged {
		r.Notes = append(r.Notes, "The nodes shared one copy of the zone, and were charged for pages that are in the system's cache.")
	}
	return r, h, nil
}

// dismiss frees the nodes and the zone, since the check of the history makes the whole log again.
func (w *world) dismiss() {
	for _, n := range w.nodes {
		n.stop(false)
		n.disk, n.links, n.backlog = nil, nil, backlog{}
	}
	w.timeline, w.shared = timeline{now: w.now}, shared{}
	w.names, w.traffic, w.first, w.snapshots, w.verified = nil, nil, nil, nil, nil
}

func (w *world) busiest() *report.Busiest {
	b, seconds := new(report.Busiest), float64(w.scenario.Duration)
	for _, n := range w.nodes {
		cpu, kib := 1000*n.used.cpu.Seconds()/seconds, float64(n.used.sentBytes)/1024/seconds
		if n.isReplica() {
			b.ReplicaCPU, b.ReplicaKiB = max(b.ReplicaCPU, cpu), max(b.ReplicaKiB, kib)
		} else if !n.past.unreliable {
			b.WitnessCPU, b.WitnessKiB = max(b.WitnessCPU, cpu), max(b.WitnessKiB, kib)
		}
	}
	return b
}
