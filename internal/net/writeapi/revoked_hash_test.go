package writeapi

import (
	"crypto/sha256"
	"testing"

	"halden.example/halden/internal/testkit/testnet"
)

// A program that keeps the tokens in step with a list posts one again, after an operator has revoked it.
func TestTheAPIRefusesARevokedSecret(t *testing.T) {
	p := newPoster(t)
	p.post(200, "", "first", "add a.test. 60 TXT a")
	testnet.Must(0, p.AddToken(t.Context(), "alice", "leaked", nil))
	testnet.Must(0, p.RevokeToken(t.Context(), "alice"))
	err := p.AddToken(t.Context(), "alice", "leaked", nil)
	if token, _ := p.replica.Bearer(sha256.Sum256([]byte("leaked"))); token != nil {
		t.Errorf("the revoked secret is valid again, after the answer %v", err)
	}
}
