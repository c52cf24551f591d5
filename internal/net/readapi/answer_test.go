package readapi_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/internal/net/readapi"
	"halden.example/halden/internal/testkit/testlog"
)

// A proof for 120 labels takes about 4.6 ms, so a witness has time for about 45 a second.
func TestALongNameWaitsForItsShareOfAWitness(t *testing.T) {
	log := testlog.New(network)
	log.Publish("add . SOA a. b. 1 1 1 1 1")
	synctest.Test(t, func(t *testing.T) {
		config := log.Config()
		config.Limits = readapi.WitnessLimits
		h, began := testlog.Handler(config), time.Now()
		for i := range 200 {
			status(t, h, fmt.Sprint("/answer/0/", strings.Repeat("a.", 119), i), http.StatusOK)
		}
		if took := time.Since(began); took < 4*time.Second {
			t.Errorf("200 were proved in %v", took)
		}
	})
}

func TestAProofOfFurtherNamesIsForItsAskerAlone(t *testing.T) {
	log := testlog.New(network)
	log.Publish("add . SOA a. b. 1 1 1 1 1")
	for i := range 200 {
		log.Publish(fmt.Sprintf("add n%d. TXT text%03[1]d", i))
	}
	h := testlog.Handler(log.Config())
	for _, also := range []string{"", "n2. n3 a..b n4.", ""} {
		request, recorder := httptest.NewRequest("GET", "/answer/0/n1", nil), httptest.NewRecorder()
		request.Header.Set("Halden-Also", also)
		h.ServeHTTP(recorder, request)
		for text, want := range map[string]bool{"text001": true, "text002": also != "", "text003": also != "", "text004": false} {
			if strings.Contains(recorder.Body.String(), text) != want {
				t.Errorf("with %q, it is not %v that the proof has %s", also, want, text)
			}
		}
		if cache := recorder.Header().Get("Cache-Control"); (cache == "no-store") != (also != "") {
			t.Errorf("with %q: %s", also, cache)
		}
	}
}
