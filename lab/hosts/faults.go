package hosts

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"halden.example/halden/lab/scenario"
)

// A faultLog is the owner's account of what they did.
type faultLog struct {
	Faults []causedFault `json:"faults"`
}

// A causedFault hit all the nodes of some hosts and sites, and some single witnesses.
// Its other fields are those of a [scenario.Fault]. A power cut is a kill.
type causedFault struct {
	Do        scenario.Action `json:"do"`
	Hosts     []string        `json:"hosts"`
	Sites     []string        `json:"sites"`
	Witnesses []int           `json:"witnesses"`
	From      float64         `json:"from_unix"`
	Until     float64         `json:"until_unix"` // 0 if it was never undone
	About     string          `json:"about"`

	OneWay      bool             `json:"one_way"`
	Delay       scenario.Millis  `json:"delay_ms"`
	LossPercent float64          `json:"loss_percent"`
	Offset      scenario.Seconds `json:"offset_s"`
	Age         scenario.Seconds `json:"age_s"`
}

// parseFaults returns the strikes in a fault log, given when time 0 was.
func (l *Layout) parseFaults(data []byte, start time.Time) ([]*scenario.Strike, error) {
	var log faultLog
	if err := scenario.DecodeStrictly(data, &log); err != nil {
		return nil, err
	}
	since := func(unix float64) time.Duration { return time.UnixMilli(int64(unix*1000 + 0.5)).Sub(start) }
	var strikes []*scenario.Strike
	check := *l.Scenario
	check.Faults = nil
	for i, f := range log.Faults {
		const day = 24 * time.Hour
		from, until := since(f.From), scenario.Forever
		if f.Until != 0 {
			until = since(f.Until)
		}
		switch {
		case from.Abs() > day+l.Scenario.End():
			return nil, fmt.Errorf("faults[%d].from_unix: want Unix seconds near the run's start, %d", i, start.Unix())
		case until < from || until > scenario.Forever:
			return nil, fmt.Errorf("faults[%d].until_unix: want a time after from_unix", i)
		}
		victims, err := l.victims(f)
		if err != nil {
			return nil, fmt.Errorf("faults[%d].%w", i, err)
		}
		fault := scenario.Fault{
			Do: f.Do, Who: scenario.Who{Pick: scenario.Random, Count: new(0)},
			OneWay: f.OneWay, Delay: f.Delay, LossPercent: f.LossPercent, Offset: f.Offset, Age: f.Age,
		}
		check.Faults = append(check.Faults, fault)
		// A strike is of one role.
		split, _ := slices.BinarySearch(victims, l.Scenario.Witnesses)
		for _, part := range [][]int{victims[:split], victims[split:]} {
			if len(part) > 0 {
				strikes = append(strikes, &scenario.Strike{Fault: fault, From: from, Until: until, Victims: part})
			}
		}
	}
	slices.SortStableFunc(strikes, func(a, b *scenario.Strike) int { return cmp.Compare(a.From, b.From) })
	return strikes, check.Check()
}

func (l *Layout) victims(f causedFault) (nodes []int, err error) {
	for _, host := range f.Hosts {
		share, err := l.share(host)
		if err != nil {
			return nil, fmt.Errorf("hosts: %w", err)
		}
		nodes = append(nodes, share...)
	}
	for _, site := range f.Sites {
		there := l.nodesOn(func(h Host) bool { return h.Site == site })
		if len(there) == 0 {
			return nil, fmt.Errorf("sites: no node is at %q", site)
		}
		nodes = append(nodes, there...)
	}
	for _, node := range f.Witnesses {
		if node < 0 || node >= l.Scenario.Witnesses {
			return nil, fmt.Errorf("witnesses: there is no witness %d", node)
		}
		nodes = append(nodes, node)
	}
	if len(nodes) == 0 {
		return nil, fmt.Errorf("hosts: name the victims, here or in sites or witnesses")
	}
	slices.Sort(nodes)
	return slices.Compact(nodes), nil
}
