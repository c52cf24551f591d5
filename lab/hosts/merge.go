package hosts

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/node/timeline"
	"halden.example/halden/lab/history"
	"halden.example/halden/lab/phases"
	"halden.example/halden/lab/report"
	"halden.example/halden/lab/scenario"
)

// Merge checks a run. It takes the fault log, and folders in which it finds, at any
// depth, what [Layout.Measure] wrote and the hosts' packs, named *.pack. It saves
// the whole history in out/history. If the run was scripted, the hosts caused the
// scenario's faults as well.
func (l *Layout) Merge(faults string, scripted bool, dirs []string, out string) (*report.Report, error) {
	m, h, packs, err := l.gather(dirs)
	if err != nil {
		return nil, err
	}
	s := l.Scenario
	caused := new(script)
	if s.Duration = m.Duration; scripted {
		if caused, err = l.script(); err != nil {
			return nil, err
		}
	}
	s.Faults = nil
	data, err := os.ReadFile(faults)
	if err != nil {
		return nil, err
	}
	strikes, err := l.parseFaults(data, m.Start)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", faults, err)
	}
	strikes = append(caused.strikes, strikes...)
	slices.SortStableFunc(strikes, func(a, b *scenario.Strike) int { return cmp.Compare(a.From, b.From) })
	if err := l.addReleases(h, packs); err != nil {
		return nil, err
	}
	excused := map[history.Node]bool{}
	for node, settled := range s.Settled(strikes) {
		excused[report.Node(s, node)] = !settled
	}
	h.Reads = slices.DeleteFunc(h.Reads, func(r history.Read) bool {
		return r.Kind == history.Fetch && r.Error != "" && excused[r.Server]
	})

	r, err := report.Check(phases.Run{
		Scenario: s, World: l.list.world(l.places), History: h, Start: m.Start, Strikes: strikes, Timelines: l.timelines(packs), OwnClocks: true,
	}, m.Leaders.At, out)
	if err != nil {
		return nil, err
	}
	r.Machine = m.Machine
	r.Notes = append(r.Notes,
		fmt.Sprintf("played on %d hosts; the machine named is the client's", len(l.list.Hosts)),
		"the round trips, and the faults that the hosts did not cause, are as their owner stated them; bytes sent are the nodes' own counts")
	l.addCosts(r, h, packs)
	return r, nil
}

func (l *Layout) gather(dirs []string) (m *measurement, h *history.History, packs []*pack, err error) {
	roster, err := l.roster()
	if err != nil {
		return nil, nil, nil, err
	}
	visit := func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || entry.IsDir():
		case filepath.Ext(path) == ".pack":
			p, err := readFile(path, parsePack)
			if err != nil {
				return err
			} else if p.Roster != roster.ID() {
				return fmt.Errorf("%s is from another layout", path)
			}
			packs = append(packs, p)
		case entry.Name() == measurementFile:
			if m, err = readFile(path, l.parseMeasurement); err != nil {
				return err
			}
			if h, err = history.Load(filepath.Join(filepath.Dir(path), clientsDir)); err == nil && h.Run.Roster != string(roster.Bytes()) {
				return fmt.Errorf("%s is from another layout", path)
			}
		}
		return err
	}
	for _, dir := range dirs {
		if err := filepath.WalkDir(dir, visit); err != nil {
			return nil, nil, nil, err
		}
	}
	if h == nil {
		return nil, nil, nil, fmt.Errorf("no %s in %q: add the folder that \"halden-lab measure\" wrote", measurementFile, dirs)
	}
	return m, h, packs, nil
}

func (l *Layout) parseMeasurement(data []byte) (*measurement, error) {
	m := new(measurement)
	if err := json.Unmarshal(data, m); err != nil || m.Version != packVersion || len(m.Leaders) == 0 {
		return nil, fmt.Errorf("not a measurement of version %d", packVersion)
	}
	for _, term := range m.Leaders {
		if !l.Scenario.IsReplica(term.Node) || term.Node >= l.Scenario.Nodes() {
			return nil, fmt.Errorf("node %d is no replica, and cannot have led", term.Node)
		}
	}
	s := *l.Scenario
	s.Duration = m.Duration
	return m, s.Check()
}

// addReleases gives the packs' hashes their ends again. One that is not in the log
// stays short, and still differs from every other.
func (l *Layout) addReleases(h *history.History, packs []*pack) error {
	known := map[string]cosign.Hash{}
	for _, e := range h.Entries {
		leaf := cosign.LeafHash(e.Statement)
		known[string(leaf[:hashPrefix])] = leaf
		// Clients that catch up see few certificates, so most early roots are only here.
		if s, err := cosign.ParseStatement(e.Statement); err == nil {
			known[string(s.History[:hashPrefix])] = s.History
		}
	}
	for _, d := range h.Documents {
		if c, err := cosign.PeekCheckpoint(d.Data); err == nil {
			known[string(c.Root[:hashPrefix])] = c.Root
		}
	}
	whole := func(prefix []byte) cosign.Hash {
		hash := known[string(prefix)]
		copy(hash[:], prefix)
		return hash
	}
	roster, err := l.roster()
	if err != nil {
		return err
	}
	recorder := history.NewRecorder(roster, l.Scenario.Authorities, 0)
	for _, p := range packs {
		for _, r := range p.Rounds {
			for _, node := range r.Witnesses {
				if node < 0 || node >= l.Scenario.Witnesses {
					return fmt.Errorf("the pack of %s names witness %d, which the layout lacks", p.Host, node)
				}
				recorder.Release(node, r.Number, r.Time, whole(r.Statement), whole(r.Root))
			}
		}
	}
	h.Releases = recorder.History().Releases
	return nil
}

// timelines returns the longest that a pack has of each node.
func (l *Layout) timelines(packs []*pack) [][]timeline.Event {
	all := make([][]timeline.Event, len(l.places))
	for node := range all {
		longest := ""
		for _, p := range packs {
			if len(p.Timelines[node]) > len(longest) {
				longest = p.Timelines[node]
			}
		}
		all[node] = timeline.Parse([]byte(longest))
	}
	return all
}

func (l *Layout) addCosts(r *report.Report, h *history.History, packs []*pack) {
	var witnesses, replicas []report.Cost
	damaged := 0
	for node := range l.places {
		cost, seen, packed := report.Cost{}, map[int64]bool{}, false
		for _, p := range packs {
			samples, ok := p.Samples[node]
			packed = packed || ok
			for _, s := range samples {
				if seen[s.At] || s.At <= h.Run.Start || s.At > h.Run.End {
					continue
				}
				seen[s.At] = true
				cost.CPU += time.Duration(s.CPU) * time.Microsecond
				cost.Sent += s.Sent
				if s.Crashed {
					r.Crashes++
				} else if s.At > h.Run.End-2*samplePeriod.Milliseconds() {
					cost.PSS = s.PSS << 10
				}
			}
		}
		if packed && l.Scenario.IsReplica(node) {
			replicas = append(replicas, cost)
		} else if packed {
			witnesses = append(witnesses, cost)
		}
	}
	r.SetCosts(witnesses, replicas)
	r.Processes = len(witnesses)
	for _, p := range packs {
		damaged += p.Damaged
	}
	if missing := l.Scenario.Witnesses - len(witnesses); missing+damaged > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("no pack has the records of %d witnesses, and %d lines of the others' were torn: those pieces went unchecked", missing, damaged))
	}
	if r.Crashes > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("nodes ended by themselves %d times; see serve.log in their hosts' records", r.Crashes))
	}
}
