package main

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
)

func TestAnOrderThatIsNotYetSafeSaysSoAndFails(t *testing.T) {
	replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			fmt.Fprintf(w, `[{"name": "alice", "sha256": "%s=", "address": "192.0.2.1:7400"}]`, strings.Repeat("A", 43))
			return
		}
		w.Header().Set("Halden-Order", "in-effect")
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer replica.Close()
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "token"), []byte(strings.Repeat("secret", 8)+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for order, alsoSays := range map[string]string{
		"token add bob":                 "Hand it over",
		"token revoke alice":            "alice is revoked",
		"replica add 192.0.2.2:7400":    "may join",
		"replica remove 192.0.2.1:7400": "Stop it",
	} {
		cmd := exec.Command("halden", append(strings.Fields(order), "--server", replica.URL, "--token-file", "token")...)
		cmd.Dir = dir
		out, err := cmd.CombinedOutput()
		if err == nil || !strings.Contains(string(out), "in effect, but not yet safe") || !strings.Contains(string(out), alsoSays) {
			t.Errorf("%s: %v\n%s", order, err, out)
		}
	}
}

func TestARevocationWithAnUnknownOutcomeLeavesNoSecretToBeAddedAgain(t *testing.T) {
	secret := strings.Repeat("secret", 8)
	var revoked atomic.Bool
	replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		hash := sha256.Sum256([]byte(secret))
		switch {
		case r.Method == http.MethodDelete:
			revoked.Store(true)
			w.WriteHeader(http.StatusServiceUnavailable)
		case revoked.Load():
			fmt.Fprint(w, "[]")
		default:
			fmt.Fprintf(w, `[{"name": "alice", "sha256": %q}]`, base64.StdEncoding.EncodeToString(hash[:]))
		}
	}))
	defer replica.Close()
	cmd := exec.Command("halden", "token", "revoke", "alice", "--server", replica.URL, "--token-file", "token", "--timeout", "2s")
	cmd.Dir = t.TempDir()
	for _, file := range []string{"token", "alice.token"} {
		if err := os.WriteFile(filepath.Join(cmd.Dir, file), []byte(secret), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	out, _ := cmd.CombinedOutput()
	if _, err := os.Stat(filepath.Join(cmd.Dir, "alice.token")); err == nil && revoked.Load() {
		t.Errorf("the token is revoked, and alice.token is still there:\n%s", out)
	}
}
