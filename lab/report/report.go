// Package report turns a checked history into figures: report.json, a summary
// for the terminal, and a page with charts.
//
// Begin at [Report], and then measure.go.
package report

import (
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"strconv"

	"halden.example/halden/lab/history"
	"halden.example/halden/lab/phases"
	"halden.example/halden/lab/scenario"
)

// A Report is the outcome of one run. lab/README.md defines its fields.
type Report struct {
	Scenario *scenario.Scenario `json:"scenario"` // as played, after any resizing
	Commit   string             `json:"commit"`
	Machine  Machine            `json:"machine"`
	Notes    []string           `json:"notes"` // how it was played, and what went oddly

	Processes   int                 `json:"processes"`
	Due         int                 `json:"due"`
	Published   int                 `json:"published"`
	Covered     int                 `json:"covered"`
	Late        int                 `json:"late"`
	Publish     Percentiles         `json:"publish_ms"`
	Change      Percentiles         `json:"change_ms"`
	Batch       *Millis             `json:"batch_ms"`
	Floor       Millis              `json:"floor_ms"`
	Resume      *Millis             `json:"resume_ms"`
	Recover     *Millis             `json:"recover_ms"` // as Resume, but from the undoing of the fault
	Signers     Signers             `json:"signers"`
	FullSigners Signers             `json:"full_signers"` // 0 for a covered statement that has no full certificate
	Full        Percentiles         `json:"full_ms"`
	FullMissing int                 `json:"full_missing"`  // covered ticks whose statement has none
	FullLeftOut int                 `json:"full_left_out"` // the most in a row that lack one witness which is free of faults
	Violations  []history.Violation `json:"violations"`

	WitnessCPU   float64 `json:"witness_cpu_ms"`
	AuthorityCPU float64 `json:"authority_cpu_ms"`
	WitnessKiB   float64 `json:"witness_kib"`
	AuthorityKiB float64 `json:"authority_kib"`
	WitnessPSS   float64 `json:"witness_pss_mib"`
	AuthorityPSS float64 `json:"authority_pss_mib"`

	Reads    Reads     `json:"reads"`
	Crashes  int       `json:"crashes"` // of nodes that no fault had killed
	Emulator *Emulator `json:"emulator,omitempty"`
	// LeaderMessages and Busiest are counted only by the simulator.
	LeaderMessages *Messages `json:"leader_messages,omitempty"`
	Busiest        *Busiest  `json:"busiest,omitempty"`
	Setup          float64   `json:"setup_s"`
	Start          int64     `json:"start_unix_ms"`

	Phases *phases.Table `json:"phases,omitempty"` // in a run of real processes

	Versions []Version `json:"versions,omitempty"` // in a run with upgrades

	Faults []Fault  `json:"faults"`
	Bursts []Millis `json:"bursts_ms"`
	Ticks  []Tick   `json:"ticks"`
}

// A Version is one of the protocol that the leader was seen to take up.
type Version struct {
	At      float64 `json:"at_s"`
	Version int     `json:"version"`
}

// Millis is a time in milliseconds, or [Infinite].
type Millis float64

// Infinite is the wait for what never came.
var Infinite = Millis(math.Inf(1))

// MarshalJSON writes [Infinite] as the largest number that every reader of JSON
// takes. Unlike null, it fails any limit that a script holds it against.
func (m Millis) MarshalJSON() ([]byte, error) {
	if m == Infinite {
		return []byte("1e308"), nil
	}
	return json.Marshal(round(float64(m)))
}

func (m Millis) String() string {
	if m == Infinite {
		return "never"
	}
	return strconv.FormatFloat(float64(m), 'f', 0, 64) + " ms"
}

func round(v float64) float64 { return math.Round(v*1000) / 1000 }

// Percentiles sum up many times. A percentile is one of them: the nearest rank.
type Percentiles struct {
	P50 Millis `json:"p50"`
	P99 Millis `json:"p99"`
	Max Millis `json:"max"`
}

// Signers sums up how many signed each certificate.
type Signers struct {
	Min int `json:"min"`
	P50 int `json:"p50"`
}

// Messages counts the busiest replica's messages, a statement.
type Messages struct {
	Sent     int `json:"sent"`
	Received int `json:"received"`
}

// Busiest is the most that any replica, and any witness that never lied, used in
// the mean second: milliseconds of CPU, and KiB sent.
type Busiest struct {
	ReplicaCPU float64 `json:"replica_cpu_ms"`
	ReplicaKiB float64 `json:"replica_kib"`
	WitnessCPU float64 `json:"witness_cpu_ms"`
	WitnessKiB float64 `json:"witness_kib"`
}

// Reads counts what the verifying clients did.
type Reads struct {
	Followed      int `json:"followed"`
	Lookups       int `json:"lookups"`
	FailedLookups int `json:"failed_lookups"` // unanswered, stale or wrong, and so not accepted
	Fetched       int `json:"fetched"`        // at the end
}

// Emulator says how well the emulated network kept to the scenario.
type Emulator struct {
	Packets  int64       `json:"packets"`
	Lost     int64       `json:"lost"`
	OverCap  int64       `json:"over_cap"`
	Blocked  int64       `json:"blocked"`
	Overrun  int64       `json:"overrun"`        // dropped because it could not keep up
	Unread   int64       `json:"unread"`         // dropped at full sockets, anywhere on the machine
	Lateness Percentiles `json:"late_ms"`        // of deliveries
	LabCores float64     `json:"lab_cores"`      // kept busy by the emulator and the clients
	Busy     float64     `json:"machine_busy"`   // the share of all cores that anything used
	Stolen   float64     `json:"machine_stolen"` // and the part of that which a hypervisor took
}

// A Fault is one strike, as it was applied.
type Fault struct {
	Do      string   `json:"do"`
	How     string   `json:"how,omitempty"`
	Victims int      `json:"victims"`
	Replica bool     `json:"replicas"`
	From    float64  `json:"from_s"`
	Until   *float64 `json:"until_s"`
}

// A Tick is one row of the run.
type Tick struct {
	At          float64 `json:"at_s"`
	Covered     bool    `json:"covered"`
	Able        int     `json:"able"`
	Floor       Millis  `json:"floor_ms"`
	Wait        Millis  `json:"wait_ms"`
	Number      uint64  `json:"number,omitempty"` // of the statement that served it
	Signers     int     `json:"signers,omitempty"`
	FullSigners int     `json:"full_signers,omitempty"`
}

// Failed reports whether the run broke a promise.
func (r *Report) Failed() bool { return len(r.Violations) > 0 || r.Late > 0 }

// Save writes report.json and report.html into dir.
func (r *Report) Save(dir string) error {
	data, err := json.MarshalIndent(r, "", " ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(dir, "report.json"), append(data, '\n'), 0o644); err != nil {
		return err
	}
	page, err := r.page()
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, "report.html"), page, 0o644)
}
