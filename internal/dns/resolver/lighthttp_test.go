package resolver

import (
	"net/http"
	"net/http/httptest"
	"runtime"
	"runtime/debug"
	"testing"
)

func TestALightResolverDeclinesHTTP2(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	c, trust := lightHTTP(nil), server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	c.Transport.(thrifty).TLSClientConfig, trust.NextProtos = trust, nil
	response := must(c.Get(server.URL))
	if response.Body.Close(); response.ProtoMajor != 1 {
		t.Error(response.Proto)
	}
}

func TestOnlyOverTheMemoryLimitDoesAnAnswerWaitForTheCollector(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	for limit, waits := range map[int64]bool{1 << 20: true, 1 << 40: false} {
		debug.SetMemoryLimit(limit)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for range 100 { // a collection that the runtime begins at the same moment is not counted
			must(lightHTTP(nil).Get(server.URL)).Body.Close()
		}
		if runtime.ReadMemStats(&after); after.NumForcedGC > before.NumForcedGC != waits {
			t.Errorf("with a limit of %d, it waited for %d collections", limit, after.NumForcedGC-before.NumForcedGC)
		}
	}
}
