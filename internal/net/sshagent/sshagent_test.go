package sshagent

import (
	"net"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/crypto/ssh/agent"
)

// OpenSSH's agent closes the connection of another user, and says why only in its own log.
func TestOnlyAnAgentThatHangsUpIsTakenForAnotherUsers(t *testing.T) {
	for _, hangsUp := range []bool{true, false} {
		socket := filepath.Join(t.TempDir(), "s")
		listener, err := net.Listen("unix", socket)
		if err != nil {
			t.Fatal(err)
		}
		go func() {
			defer listener.Close()
			if conn, err := listener.Accept(); err == nil {
				defer conn.Close()
				if !hangsUp {
					agent.ServeAgent(agent.NewKeyring(), conn)
				}
			}
		}()
		_, err = Key{socket, make([]byte, 32)}.Sign(nil, []byte("message"), nil)
		if err == nil || strings.Contains(err.Error(), "the same user") != hangsUp {
			t.Errorf("hangs up %v: %v", hangsUp, err)
		}
	}
}
