// Package doctor examines a node from its own machine, and says what to fix. It
// changes nothing that the node relies on, so it may run beside it.
//
// Begin at [Examine], which lists the checks.
package doctor

import (
	"context"
	"fmt"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/ops/config"
)

// A Verdict is the outcome of one check.
type Verdict string

// The verdicts. Only Bad keeps a node from doing its work.
const (
	Good    Verdict = "ok"
	Note    Verdict = "note"
	Bad     Verdict = "FAIL"
	Skipped Verdict = "skip"
)

// A Finding is what one check saw.
type Finding struct {
	Topic   string
	Verdict Verdict
	Seen    string
	Fix     string // what to do about it, if anything
}

func found(v Verdict, format string, args ...any) Finding {
	return Finding{Verdict: v, Seen: fmt.Sprintf(format, args...)}
}

func (f Finding) fix(format string, args ...any) Finding {
	f.Fix = fmt.Sprintf(format, args...)
	return f
}

// checkTimeout bounds each check.
const checkTimeout = 15 * time.Second

// An exam is a node, and what earlier checks have learned of it.
type exam struct {
	config    *config.Node
	isReplica bool
	replica   *config.Replica // nil for a witness
	replicas  *writeapi.Client

	witnessKeys   []*config.WitnessKey
	authorityKeys []cosign.AuthoritySigner
	pinned        *cosign.Roster
	present       *cosign.Roster // nil unless a server has shown it
	stranger      bool           // neither that nor the proposed one lists its keys
	isProposed    bool           // only the proposed one does
	running       bool
	answering     string // the address of a replica that does, or ""
	reach         *writeapi.Reach
}

// Examine checks the node that a configuration file describes. The checks that
// need a view from outside are skipped unless there is the URL of a replica.
func Examine(ctx context.Context, file string, servers []string, report func(Finding)) {
	c, isReplica, err := config.ReadNode(file)
	var replica *config.Replica
	if err == nil && isReplica {
		replica, err = config.ReadReplica(file)
	}
	if err != nil {
		report(Finding{"config", Bad, err.Error(), "correct that, or name another file with --config"})
		return
	}
	e := &exam{config: c, isReplica: isReplica, replica: replica, replicas: &writeapi.Client{Servers: servers}}
	for _, check := range []struct {
		topic string
		run   func(context.Context) Finding
	}{
		{"keys", e.checkKeys},
		{"roster", e.checkRoster},
		{"domain", e.checkDomain},
		{"disk", e.checkDisk},
		{"replicas", e.checkReplicas},
		{"ip", e.checkFamilies},
		{"mtu", e.checkWidth},
		{"clock", e.checkClock},
		{"process", e.checkProcess},
		{"status", e.checkStatus},
		{"outside", e.checkOutside},
	} {
		if check.topic == "status" && !isReplica {
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, checkTimeout)
		f := check.run(ctx)
		cancel()
		f.Topic = check.topic
		report(f)
	}
}

// name returns the witness's name, or "" if that is not known.
func (e *exam) name() string {
	if len(e.witnessKeys) == 0 {
		return ""
	}
	return e.witnessKeys[0].Name
}

var needsServer = found(Skipped, "it takes a view from outside").fix("give the URL of a replica with --server")
