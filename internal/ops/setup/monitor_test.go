package setup

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/monitor"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// F5057, F5067
func TestASecondSetupOfAMonitorLeavesNoNameUnwatched(t *testing.T) {
	network, folder := testnet.New(4, 3), t.TempDir()
	log := testlog.New(network)
	log.Publish("add tld. SOA a. b. 1 1 1 1 1")
	roster, customers := filepath.Join(folder, "roster"), filepath.Join(folder, "customers")
	testnet.Must(0, os.WriteFile(roster, network.Roster.Bytes(), 0o644))
	testnet.Must(0, os.WriteFile(customers, []byte("a.tld\n"), 0o644))
	m := Machine{Root: t.TempDir(), Log: io.Discard}
	first := MonitorOptions{Trust: Trust{File: roster, Servers: []string{log.Serve(t)}}, Post: "http://127.0.0.1:1/", HTTP: "127.0.0.1:9540"}
	first.Lists.NamesFile = customers
	testnet.Must(0, m.Monitor(t.Context(), first))

	// The unit runs, and the owner adds a name to its list.
	reader := testnet.Must(client.New(client.Config{Roster: network.Roster, Servers: first.Trust.Servers, MaxAge: time.Hour}))
	unit := monitor.Monitor{Client: reader, Names: []snapshot.Name{"\x01a\x03tld\x00"}, Store: client.Folder(m.path(monitorState)), Report: func(monitor.Event) {}}
	testnet.Must(0, unit.Pass(t.Context()))
	testnet.Must(0, os.WriteFile(m.path(monitorNames), []byte("a.tld\nb.tld\n"), 0o644))

	files := func() string {
		return string(testnet.Must(os.ReadFile(m.path(monitorNames)))) + string(testnet.Must(os.ReadFile(m.path(monitorEnv))))
	}
	before := files()
	for want, change := range map[string]func(*MonitorOptions){
		"leave out: b.tld.":     func(o *MonitorOptions) { o.Lists.NamesFile = customers },
		"leave out --light":     func(o *MonitorOptions) { o.Light = true },
		"not in the log's zone": func(o *MonitorOptions) { o.Lists.Add([]string{"c.com"}) },
	} {
		again := first
		again.Lists.NamesFile = ""
		change(&again)
		if err := m.Monitor(t.Context(), again); !strings.Contains(fmt.Sprint(err), want) || files() != before {
			t.Errorf("got %v, want %s. The files are\n%s", err, want, files())
		}
	}
	var said strings.Builder
	m.Log, first.Forget = &said, true
	testnet.Must(0, m.Monitor(t.Context(), first))
	if !strings.Contains(said.String(), "No longer watching b.tld.") || !strings.Contains(files(), "--forget") {
		t.Error(said.String(), files())
	}
}

// F5067: systemctl is a script that refuses the new settings.
func TestASetupThatFailsPutsTheMonitorsSettingsBack(t *testing.T) {
	folder := t.TempDir()
	settings := filepath.Join(folder, "monitor.env")
	testnet.Must(0, os.WriteFile(settings, []byte("working"), 0o600))
	testnet.Must(0, os.WriteFile(filepath.Join(folder, "systemctl"), []byte("#!/bin/sh\nexec grep -q working "+settings+"\n"), 0o755))
	t.Setenv("PATH", folder+":"+os.Getenv("PATH"))
	err := Machine{Log: io.Discard}.startMonitor(t.Context(), settings, []byte("broken"), "")
	if !strings.Contains(fmt.Sprint(err), "earlier settings again") || string(testnet.Must(os.ReadFile(settings))) != "working" {
		t.Error(err)
	}
}
