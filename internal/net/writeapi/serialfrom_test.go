package writeapi_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"halden.example/halden/internal/net/writeapi"
)

// F2648: the server has the one path of version 7.
func TestTheServerThatAnOrderNamesIsInItsPath(t *testing.T) {
	old := http.NewServeMux()
	old.HandleFunc("PUT /serial/{serial}", func(http.ResponseWriter, *http.Request) { t.Error("the order is taken without its name") })
	server := httptest.NewServer(old)
	defer server.Close()
	c := writeapi.Client{Servers: []string{server.URL}}
	if err := c.SetHighestSerial(t.Context(), 6, "standby"); err == nil {
		t.Error("the order is confirmed")
	}
}
