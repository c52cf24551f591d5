package main

import (
	"context"
	"encoding/pem"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// A firewall drops all that is sent to the addresses that it has forgotten.
type firewall struct {
	net.Listener
	forgotten sync.Map
}

func (f *firewall) Accept() (net.Conn, error) {
	c, err := f.Listener.Accept()
	return walled{c, f}, err
}

type walled struct {
	net.Conn
	by *firewall
}

func (w walled) Write(p []byte) (int, error) {
	if _, dropped := w.by.forgotten.Load(w.RemoteAddr().String()); dropped {
		return len(p), nil
	}
	return w.Conn.Write(p)
}

func TestAFollowerLeavesADeadConnectionOfHTTP2(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	log, folder, wall := testlog.New(testnet.New(4, 3)), t.TempDir(), new(firewall)
	log.Grow(2)
	var once sync.Once
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/entry/2" {
			once.Do(func() { wall.forgotten.Store(r.RemoteAddr, nil) })
		}
		testlog.Handler(log.Config()).ServeHTTP(w, r)
	}))
	wall.Listener, server.Listener, server.EnableHTTP2 = server.Listener, wall, true
	server.StartTLS()
	defer server.Close()
	testnet.Must(0, os.WriteFile(filepath.Join(folder, "roster"), log.Network.Roster.Bytes(), 0o644))
	testnet.Must(0, os.WriteFile(filepath.Join(folder, "ca"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o644))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	follow := exec.CommandContext(ctx, "halden", "follow", "--roster", "roster", "--server", server.URL, "--from", "1", "--count", "2")
	follow.Dir, follow.Env = folder, append(os.Environ(), "SSL_CERT_FILE=ca")
	if out, err := follow.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}
