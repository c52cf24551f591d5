package hosts

import (
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/lab/load"
	"halden.example/halden/lab/scenario"
	"halden.example/halden/snapshot"
)

//go:embed start.sh
var startScript []byte

// firstRecord is a witness's first signing record, exported. Its key was made
// where the layout was, so the record has to move as an operator's would.
const firstRecord = "first.record"

// A Layout is a folder that holds a whole network, secrets included:
//
//	start, bin/                     the start script and the programs
//	scenario.json, hosts.json       what was laid out, and where
//	nodes.json                      each node's host and URL
//	roster, authority.key, token, first.zone
//	authority-0/, witness-0/, …     configuration, keys and first signing records
type Layout struct {
	Dir      string
	Scenario *scenario.Scenario
	list     *List
	places   []place // by node
}

// LayOut writes a layout, but for its programs, into a new or empty folder.
func LayOut(dir string, s *scenario.Scenario, list *List, zone *snapshot.Snapshot) error {
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty: every run needs new keys, so remove it or choose another", dir)
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	plan, err := load.Plan(s, zone, dir)
	if err != nil {
		return err
	}
	l := &Layout{Dir: dir, Scenario: s, list: list, places: list.deal(s)}
	var nodes []map[string]any
	for node, p := range l.places {
		if err := config.CheckAddress(p.site().Advertise); err != nil {
			return fmt.Errorf("host %s: %w", p.host.Name, err)
		}
		sites := &plan.Witnesses
		if s.IsReplica(node) {
			sites = &plan.Replicas
		}
		nodes = append(nodes, map[string]any{"role": p.host.Role, "index": len(*sites), "host": p.host.Name, "site": p.host.Site, "url": l.url(node)})
		*sites = append(*sites, p.site())
	}
	network, err := config.LayOut(plan)
	if err != nil {
		return err
	}
	for _, m := range network.Witnesses {
		if err := exportRecord(m); err != nil {
			return err
		}
	}
	return errors.Join(
		writeJSON(filepath.Join(dir, "scenario.json"), s),
		writeJSON(filepath.Join(dir, "hosts.json"), list),
		writeJSON(filepath.Join(dir, "nodes.json"), slices.Concat(nodes[s.Witnesses:], nodes[:s.Witnesses])),
		os.WriteFile(filepath.Join(dir, "start"), startScript, 0o755),
	)
}

func exportRecord(m config.Member) error {
	folder, err := disk.OpenFolder(m.Data)
	if err != nil {
		return err
	}
	record, err := witness.Export(folder)
	if folder.Close(); err != nil {
		return err
	}
	return errors.Join(os.WriteFile(filepath.Join(m.Dir, firstRecord), record, 0o600), os.RemoveAll(m.Data))
}

// Open reads a layout, wherever it has been copied to.
func Open(dir string) (l *Layout, err error) {
	l = new(Layout)
	if l.Dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	if l.Scenario, err = scenario.Load(filepath.Join(dir, "scenario.json")); err != nil {
		return nil, fmt.Errorf("%w: want a folder that \"halden-lab layout\" wrote", err)
	}
	if l.list, err = ReadList(filepath.Join(dir, "hosts.json")); err != nil {
		return nil, err
	}
	l.places = l.list.deal(l.Scenario)
	return l, nil
}

// name is the name of a node's folders.
func (l *Layout) name(node int) string {
	if l.Scenario.IsReplica(node) {
		return fmt.Sprint("authority-", node-l.Scenario.Witnesses)
	}
	return fmt.Sprint("witness-", node)
}

func (l *Layout) url(node int) string { return "http://" + l.places[node].site().Advertise }

// nodesOn returns the nodes whose host fits.
func (l *Layout) nodesOn(fits func(Host) bool) (nodes []int) {
	for node, p := range l.places {
		if fits(p.host) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (l *Layout) share(host string) ([]int, error) {
	if !slices.ContainsFunc(l.list.Hosts, func(h Host) bool { return h.Name == host }) {
		return nil, fmt.Errorf("%s lists no host %q", filepath.Join(l.Dir, "hosts.json"), host)
	}
	return l.nodesOn(func(h Host) bool { return h.Name == host }), nil
}

// writeJSON replaces a file whole, for the sake of whoever is reading it.
func writeJSON(path string, v any) error {
	data, err := json.MarshalIndent(v, "", " ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", append(data, '\n'), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
