package check

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"halden.example/review/format"
	"halden.example/review/record"
)

// Load reads a story from the paths that are not empty.
func Load(roster, history, recorded, audits string) (s *Story, err error) {
	s = new(Story)
	switch {
	case history != "":
		err = s.loadHistory(history)
	case roster != "" && recorded != "":
		s.Roster, err = os.ReadFile(roster)
	default:
		err = errors.New("give --history, or --roster and --record")
	}
	if err == nil && recorded != "" {
		err = loadLines(recorded, &s.Exchanges)
	}
	if slices.ContainsFunc(s.Exchanges, func(e record.Exchange) bool { return e.Version != record.Version }) {
		return nil, fmt.Errorf("%s is not a record of version %d", recorded, record.Version)
	}
	if err == nil && audits != "" {
		err = s.loadAudits(audits)
	}
	return s, err
}

func loadLines[T any](file string, into *[]T) error {
	f, err := os.Open(file)
	if err != nil {
		return err
	}
	defer f.Close()
	for d := json.NewDecoder(f); ; {
		var value T
		if err := d.Decode(&value); err == io.EOF {
			return nil
		} else if err != nil {
			return fmt.Errorf("%s: %w", file, err)
		}
		*into = append(*into, value)
	}
}

func (s *Story) loadHistory(dir string) error {
	var runs []Run
	in := func(name string) string { return filepath.Join(dir, name+".jsonl") }
	if err := errors.Join(
		loadLines(in("run"), &runs), loadLines(in("faults"), &s.Faults), loadLines(in("ticks"), &s.Ticks),
		loadLines(in("submissions"), &s.Submissions), loadLines(in("reads"), &s.Reads), loadLines(in("entries"), &s.Entries),
		loadLines(in("documents"), &s.Documents), loadLines(in("releases"), &s.Releases), loadLines(in("polls"), &s.Polls),
		loadLines(in("fulls"), &s.Fulls),
	); err != nil {
		return err
	}
	if len(runs) != 1 || runs[0].FakeBLS {
		return fmt.Errorf("%s is not of one run with real signatures: make it with halden-lab run", dir)
	}
	s.Faults = slices.DeleteFunc(s.Faults, func(f Fault) bool { return len(f.Victims) == 0 })
	s.Run, s.Roster, s.Audited = runs[0], []byte(runs[0].Roster), true
	return nil
}

// LoadFaults adds what was done to the nodes of a run that the lab did not play.
func (s *Story) LoadFaults(file string) error {
	s.Run.Interval = second
	for _, e := range s.Exchanges {
		var r int
		if _, err := fmt.Sscanf(e.Server, "r%d", &r); err == nil {
			s.Run.Replicas = max(s.Run.Replicas, r+1)
		}
		s.Run.Start, s.Run.End = min(cmp.Or(s.Run.Start, never), e.Began+calm), max(s.Run.End, e.Ended)
	}
	var all []Fault
	err := loadLines(file, &all)
	for _, f := range all {
		if len(f.Victims) > 0 && nodeName.MatchString(f.Victims[0]) {
			s.Faults = append(s.Faults, f)
		} else {
			s.Events = append(s.Events, f)
		}
	}
	return err
}

var nodeName = regexp.MustCompile(`^[rw][0-9]+$`)

// LoadPolicy reads a client's policy.
func LoadPolicy(file string) (format.Policy, error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	return format.ParsePolicy(string(text))
}

// LoadClients adds what clients printed. Each has NAME.jsonl, whose first line describes it, and may have NAME.policy.
func (s *Story) LoadClients(dir string) error {
	files, _ := filepath.Glob(filepath.Join(dir, "*.jsonl"))
	for _, file := range files {
		var clients []Client
		var lines []Line
		if err := errors.Join(loadLines(file, &clients), loadLines(file, &lines)); err != nil || len(lines) == 0 {
			return errors.Join(err, fmt.Errorf("%s is not a client's record", file))
		}
		client, stem := clients[0], strings.TrimSuffix(file, ".jsonl")
		policy, err := LoadPolicy(stem + ".policy")
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		client.Name, client.Policy, client.Lines = filepath.Base(stem), policy, lines[1:]
		s.Clients = append(s.Clients, client)
	}
	return nil
}

// loadAudits adds the witnesses' own logs to what the lab says of them.
func (s *Story) loadAudits(dir string) error {
	releases := map[string]*Release{} // by line
	for w := 0; ; w++ {
		file := filepath.Join(dir, fmt.Sprint("witness-", w), "audit.log")
		info, err := os.Stat(file)
		if _, dirErr := os.Stat(filepath.Dir(file)); dirErr != nil && w == 0 {
			return dirErr
		} else if dirErr != nil {
			break
		} else if (err != nil || !info.Mode().IsRegular()) && s.Audited {
			continue // in a run with full disks, the logs are pipes into the history
		}
		text, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		for line := range strings.Lines(string(text)) {
			if releases[line] == nil {
				if releases[line], err = parseRelease(line); err != nil {
					return fmt.Errorf("%s: %q: %w", file, line, err)
				}
			}
			r := releases[line]
			r.Witnesses = append(r.Witnesses, make([]byte, max(0, w/8+1-len(r.Witnesses)))...)
			r.Witnesses[w/8] |= 1 << (w % 8)
		}
	}
	for _, line := range slices.Sorted(maps.Keys(releases)) {
		s.Releases = append(s.Releases, *releases[line])
	}
	s.Audited = true
	return nil
}

func parseRelease(line string) (*Release, error) {
	r := new(Release)
	var statement, root string
	_, err := fmt.Sscanf(line, "%d %d %s %s\n", &r.Number, &r.Time, &statement, &root)
	var bad [2]error
	r.Statement, bad[0] = base64.StdEncoding.DecodeString(statement)
	r.Root, bad[1] = base64.StdEncoding.DecodeString(root)
	return r, errors.Join(err, bad[0], bad[1])
}
