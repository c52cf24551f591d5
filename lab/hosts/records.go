package hosts

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/lab/history"
	"halden.example/halden/lab/load"
	"halden.example/halden/lab/report"
)

// The files in a node's folder of records.
const (
	configFile   = "node.toml"
	auditFile    = "audit.log"
	costsFile    = "costs.jsonl"
	timelineFile = "timeline"
	pidFile      = "pid" // of its last process, so that the owner can hit one node of several
)

// openLines opens a file of lines for appending. A power cut may have torn the
// last line; ending it keeps the damage to that one.
func openLines(path string) (*os.File, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	last := []byte{'\n'}
	if size, _ := f.Seek(0, io.SeekEnd); size > 0 {
		f.ReadAt(last, size-1)
	}
	if last[0] != '\n' {
		f.WriteString("\n")
	}
	return f, nil
}

// A sample is what a node has used since the one before.
type sample struct {
	At      int64 `json:"t"` // Unix milliseconds
	CPU     int64 `json:"cpu_us,omitempty"`
	Sent    int64 `json:"sent,omitempty"`
	PSS     int64 `json:"pss_kib,omitempty"`
	Crashed bool  `json:"crashed,omitempty"`
}

const samplePeriod = 5 * time.Second

func appendSample(w io.Writer, s sample) { json.NewEncoder(w).Encode(s) }

var sentPattern = regexp.MustCompile(`"bytes_sent":\s*(\d+)`)

// meter samples one life of a node. The operating system does not count bytes by
// process, so those are the node's own word.
func meter(ctx context.Context, pid int, url string, costs io.Writer) {
	var before report.Cost
	client := &http.Client{Timeout: time.Second}
	for load.SleepUntil(ctx, time.Now().Add(samplePeriod)) == nil {
		// Digits that mean nothing do not compress, and were a quarter of a crowded host's pack.
		at := time.Now().Round(time.Second)
		now := report.Cost{CPU: report.CPU(pid).Round(100 * time.Microsecond), PSS: (report.PSS(pid) + 1<<15) &^ (1<<16 - 1), Sent: before.Sent}
		if response, err := client.Get(url + "/status"); err == nil {
			status, _ := io.ReadAll(io.LimitReader(response.Body, 1<<20))
			response.Body.Close()
			if match := sentPattern.FindSubmatch(status); match != nil {
				now.Sent, _ = strconv.ParseInt(string(match[1]), 10, 64)
			}
		}
		if now.PSS > 0 {
			appendSample(costs, sample{At: at.UnixMilli(), CPU: (now.CPU - before.CPU).Microseconds(), Sent: now.Sent - before.Sent, PSS: now.PSS >> 10})
			before = now
		}
	}
}

const packVersion = 1

// A pack is one host's records, as JSON in gzip.
type pack struct {
	Version int              `json:"version"`
	Roster  cosign.Hash      `json:"roster"`
	Host    string           `json:"host"`
	Rounds  []round          `json:"rounds"`
	Samples map[int][]sample `json:"samples"` // by node
	Damaged int              `json:"damaged"` // lines that could not be read

	Timelines map[int]string `json:"timelines,omitempty"` // by node
}

// A round is a [history.Release]. Hashes do not compress, and whole ones would be
// most of a pack, so only their beginnings are kept; the log has the rest.
type round struct {
	Number    uint64 `json:"n"`
	Time      int64  `json:"t"`
	Statement []byte `json:"s"`
	Root      []byte `json:"r"`
	Witnesses []int  `json:"w"`
}

const hashPrefix = 9

// Pack returns a host's records so far as one small file. It may be called while
// the nodes run, and again later: merging takes any number of a host's packs.
func (l *Layout) Pack(share Share) ([]byte, error) {
	nodes, err := l.share(share.Host)
	if err != nil {
		return nil, err
	}
	roster, err := l.roster()
	if err != nil {
		return nil, err
	}
	p := pack{Version: packVersion, Roster: roster.ID(), Host: share.Host, Samples: map[int][]sample{}, Timelines: map[int]string{}}
	recorder := history.NewRecorder(roster, l.Scenario.Authorities, 0)
	for _, node := range nodes {
		dir := filepath.Join(share.Records, l.name(node))
		costs, err := os.ReadFile(filepath.Join(dir, costsFile))
		if err != nil {
			return nil, fmt.Errorf("%w: give the folder of records that the start script was given", err)
		}
		p.Samples[node] = []sample{}
		for line := range bytes.Lines(costs) {
			var s sample
			if json.Unmarshal(line, &s) == nil {
				p.Samples[node] = append(p.Samples[node], s)
			}
		}
		timeline, _ := os.ReadFile(filepath.Join(dir, timelineFile)) // a program of before 0.8.0 has written none
		p.Timelines[node] = string(timeline)
		audit, err := os.ReadFile(filepath.Join(dir, auditFile))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for line := range bytes.Lines(audit) {
			if recorder.Audit(node, bytes.NewReader(line)) != nil {
				p.Damaged++
			}
		}
	}
	for _, r := range recorder.History().Releases {
		packed := round{Number: r.Number, Time: r.Time, Statement: r.Statement[:hashPrefix], Root: r.Root[:hashPrefix]}
		for node := range r.Witnesses.All() {
			packed.Witnesses = append(packed.Witnesses, node)
		}
		p.Rounds = append(p.Rounds, packed)
	}
	var file bytes.Buffer
	z, _ := gzip.NewWriterLevel(&file, gzip.BestCompression)
	err = errors.Join(json.NewEncoder(z).Encode(p), z.Close())
	return file.Bytes(), err
}

func parsePack(file []byte) (*pack, error) {
	z, err := gzip.NewReader(bytes.NewReader(file))
	if err != nil {
		return nil, fmt.Errorf("not a pack: %w", err)
	}
	data, err := io.ReadAll(io.LimitReader(z, 256<<20))
	if err != nil {
		return nil, fmt.Errorf("not a whole pack: %w", err)
	}
	p := new(pack)
	if err := json.Unmarshal(data, p); err != nil || p.Version != packVersion {
		return nil, fmt.Errorf("not a pack of version %d", packVersion)
	}
	return p, nil
}

func (l *Layout) roster() (*cosign.Roster, error) {
	return config.ReadRoster(filepath.Join(l.Dir, "roster"))
}
