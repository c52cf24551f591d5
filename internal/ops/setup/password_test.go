package setup

import (
	"strings"
	"testing"
)

func TestNoServersPasswordGoesIntoAServicesSettings(t *testing.T) {
	_, err := Trust{Servers: []string{"https://192.0.2.10", "https://reader:hunter2@192.0.2.11"}}.roster(t.Context())
	if err == nil || strings.Contains(err.Error(), "hunter2") {
		t.Error(err)
	}
}
