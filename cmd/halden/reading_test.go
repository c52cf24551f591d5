package main

import (
	"errors"
	"net/http/httptest"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// logs holds the logs that scripts have started, by their URLs.
var logs sync.Map

func init() {
	// log NAME serves a new log at $NAME, and writes its roster to roster.txt.
	// All logs have the same keys, so two of them make a fork.
	scriptCommands["log"] = func(ts *testscript.TestScript, _ bool, args []string) {
		log := testlog.New(testnet.New(4, 3))
		server := httptest.NewServer(testlog.Handler(log.Config()))
		ts.Defer(server.Close)
		ts.Setenv(args[0], server.URL)
		logs.Store(server.URL, log)
		ts.Check(os.WriteFile(ts.MkAbs("roster.txt"), log.Network.Roster.Bytes(), 0o644))
	}
	// publish NAME EDIT... adds a statement, and writes its certificate to NAME.NUMBER.
	scriptCommands["publish"] = func(ts *testscript.TestScript, _ bool, args []string) {
		log := logNamed(ts, args[0])
		number := log.Publish(args[1:]...).Number
		ts.Check(os.WriteFile(ts.MkAbs(args[0]+"."+strconv.FormatUint(number, 10)), log.Ledger.Certificate(), 0o644))
	}
	// age NAME DURATION backdates the certificates that follow.
	scriptCommands["age"] = func(ts *testscript.TestScript, _ bool, args []string) {
		logNamed(ts, args[0]).Age = testnet.Must(time.ParseDuration(args[1]))
	}
	// equivocate NAME has the log's server hold evidence, and writes it to evidence.txt.
	scriptCommands["equivocate"] = func(ts *testscript.TestScript, _ bool, args []string) {
		log := logNamed(ts, args[0])
		stamp := func(statement cosign.Hash) *cosign.Stamp {
			return new(log.Network.Authority.Stamp(log.Ledger.Head().Checkpoint, statement, log.Network.Roster.ID(), 1))
		}
		log.Evidence.Store(cosign.NewTwoStamps(stamp(cosign.Hash{1}), stamp(cosign.Hash{2})))
		ts.Check(os.WriteFile(ts.MkAbs("evidence.txt"), log.Evidence.Load().Bytes(), 0o644))
	}
	// handover NAME passes the log to a roster in which every key is new.
	scriptCommands["handover"] = func(ts *testscript.TestScript, _ bool, args []string) {
		log := logNamed(ts, args[0])
		log.HandOver(testnet.Generation(log.Network.Roster.Generation+1, 4, 3))
	}
	// status N ARG... runs halden, which must exit with that status.
	scriptCommands["status"] = func(ts *testscript.TestScript, _ bool, args []string) {
		err := ts.Exec("halden", args[1:]...)
		if exit, ok := errors.AsType[*exec.ExitError](err); !ok || strconv.Itoa(exit.ExitCode()) != args[0] {
			ts.Fatalf("got %v, want exit status %s", err, args[0])
		}
	}
}

func logNamed(ts *testscript.TestScript, name string) *testlog.Log {
	log, _ := logs.Load(ts.Getenv(name))
	return log.(*testlog.Log)
}
