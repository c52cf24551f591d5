package writeapi

import (
	"strings"
	"testing"
)

// F2682: errors name the server.
func TestAPasswordBesideATokenIsRefused(t *testing.T) {
	err := (&Client{Servers: []string{"https://ops:hunter2@replica.example"}, Token: "secret"}).CheckServers()
	if err == nil || strings.Contains(err.Error(), "hunter2") {
		t.Error(err)
	}
}
