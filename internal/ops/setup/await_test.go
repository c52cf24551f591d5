package setup

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"halden.example/halden/internal/dns/resolver"
)

func TestAWaitSaysOnceWhatTheResolverIsDoing(t *testing.T) {
	answers := []string{"NOT SERVING\n" + resolver.AtWork + "fetching", "NOT SERVING\n" + resolver.AtWork + "checking", "serving"}
	var asked atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, answers[asked.Add(1)/2]) }))
	defer server.Close()
	var said strings.Builder
	if err := (Machine{Log: &said}).await(t.Context(), server.URL, "serving"); err != nil || said.String() != "It is fetching.\nIt is checking.\n" {
		t.Errorf("%v: %q", err, &said)
	}
}
