package doctor

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/testkit/testnet"
)

// F2245
func TestASecretThatOthersCanReadIsFound(t *testing.T) {
	dir := t.TempDir()
	open := filepath.Join(dir, "open")
	testnet.Must(config.CreateAuthority(dir, "log.example", config.KeySource{}))
	testnet.Must(0, os.WriteFile(open, []byte(strings.Repeat("x", 32)), 0o600))
	testnet.Must(0, os.Chmod(open, 0o644))
	n, token := config.Node{Key: filepath.Join(dir, "authority.key")}, filepath.Join(dir, "token")
	for c, want := range map[*config.Replica]Verdict{
		{Token: token}:              Good,
		{Token: token + ".revoked"}: Good,
		{Token: open}:               Bad,
		{Token: token, HTTPS: config.HTTPS{Listen: ":443", Certificate: open, Key: open}}: Bad,
		{Token: token, Primary: config.Primary{Zone: "tld.", Key: open}}:                  Bad, // F2665
	} {
		if f := (&exam{config: &n, isReplica: true, replica: c}).checkKeys(t.Context()); f.Verdict != want || want == Bad && !strings.Contains(f.Seen, open) {
			t.Errorf("%+v: %+v", c, f)
		}
	}
}

// F2249
func TestAnotherReplicaAtThePortIsNotTakenForThisOne(t *testing.T) {
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"role": "authority", "name": "a/127.0.0.1:7400", "leader": "a/127.0.0.1:7400"}`)
	}))
	defer other.Close()
	e := &exam{config: &config.Node{Advertise: "127.0.0.1:7500", HTTP: other.Listener.Addr().String()}, isReplica: true}
	if f := e.checkProcess(t.Context()); f.Verdict != Bad || !strings.Contains(f.Seen, "another node") {
		t.Errorf("%+v", f)
	}
}
