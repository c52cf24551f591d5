package deploy

import (
	"bytes"
	"os"
	"testing"
)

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
