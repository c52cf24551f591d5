package e2e

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/ops/config"
)

// takesNoOldSecretBack is for a log that an earlier release has begun, and the file of a secret which that release has revoked (F2096).
func (n *byHand) takesNoOldSecretBack(file string) {
	api := &writeapi.Client{Servers: n.servers, Token: must(config.ReadToken(n.path("token")))}
	revoked := must(config.ReadToken(n.path(file)))
	for _, shown := range []string{"", revoked, writeapi.NewSecret()} {
		token := writeapi.NewToken("another-name", revoked, nil)
		token.Secret = shown
		err := api.PostToken(n.t.Context(), token)
		if _, refused := errors.AsType[*writeapi.Refusal](err); !refused {
			n.t.Errorf("the revoked secret, with %q as its proof: %v", shown, err)
		}
	}
	n.halden("token", "add", "kept", "--only", "kept.", n.server()) // a repeat, with a secret that is old and valid
	n.halden("token", "add", "revoked", n.server())                 // with a new secret
}

func TestTokenAddDoesNotReviveASecretThatWasRevokedElsewhere(t *testing.T) {
	t.Parallel()
	n := setUp(t, "a", 2, "ann", "bob")
	add := func() []byte {
		n.halden("token", "add", "ops", n.server())
		return must(os.ReadFile(n.path("ops.token")))
	}
	leaked := add()
	n.halden("token", "revoke", "ops", n.server())
	n.check(os.WriteFile(n.path("ops.token"), leaked, 0o600))
	if fresh := add(); bytes.Equal(fresh, leaked) {
		t.Error("the revoked secret works again")
	} else if !bytes.Equal(add(), fresh) {
		t.Error("a repeat has replaced the secret")
	}
}
