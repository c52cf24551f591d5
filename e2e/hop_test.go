package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testport"
)

// A hop is "halden resolver" and one DNS server, with the configuration by which that keeps a copy,
// and a way to read all that the server holds.
type hop struct {
	t                      *testing.T
	kind                   string // "unbound" or "bind"
	apex, dir, servers     string
	address, primary, http string
	resolver, server       *process
	paused                 bool
	mirror                 string // the resolver's, or empty
}

func newHop(t *testing.T, log *testlog.Log, servers, kind, apex string) *hop {
	h := &hop{t: t, kind: kind, apex: apex, dir: t.TempDir(), servers: servers, address: testport.Free(), primary: testport.Free(), http: testport.Free()}
	write(t, h.path("roster"), string(log.Network.Roster.Bytes()))
	h.startResolver()
	h.startServer()
	return h
}

func (h *hop) path(name string) string { return filepath.Join(h.dir, name) }

func (h *hop) startResolver() {
	h.resolver = start(h.t, "env", "HALDEN_MIRROR="+h.mirror, "halden", "resolver", "--roster", h.path("roster"), "--data", h.path("data"), "--server", h.servers,
		"--listen", h.primary, "--notify", h.address, "--http", h.http)
	awaitPort(h.t, h.primary)
}

func (h *hop) startServer() {
	if h.paused = false; h.kind == "bind" {
		h.server = startBIND(h.t, h.address, h.primary, "allow-transfer { none; }", "allow-transfer { any; }")
		return
	}
	// Unbound writes its copy to this file after each transfer. It must not read it back.
	os.Remove(h.path("copy"))
	h.server = startUnbound(h.t, h.address, h.primary, "", `"."`, strconv.Quote(h.apex), "_halden.", "_halden."+strings.TrimPrefix(h.apex, "."),
		"zonemd-check: no", fmt.Sprintf("zonemd-check: no\n zonefile: %q", h.path("copy")))
}

func (h *hop) pause(paused bool) {
	h.paused = paused
	h.server.cmd.Process.Signal(map[bool]syscall.Signal{true: syscall.SIGSTOP, false: syscall.SIGCONT}[paused])
}

// get asks halden resolver, and returns the answer or the error.
func (h *hop) get(path string) string {
	response, err := http.Get("http://" + h.http + path)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

// dump returns all that the DNS server holds, a record a line.
func (h *hop) dump() (lines []string, err error) {
	if h.kind == "unbound" {
		text, err := os.ReadFile(h.path("copy"))
		return strings.Split(strings.TrimSpace(string(text)), "\n"), err
	}
	envelopes, err := new(dns.Transfer).In(new(dns.Msg).SetAxfr(h.apex), h.address)
	if err != nil {
		return nil, err
	}
	for envelope := range envelopes {
		err = errors.Join(err, envelope.Error)
		for _, rr := range envelope.RR {
			lines = append(lines, rr.String())
		}
	}
	return lines, err
}
