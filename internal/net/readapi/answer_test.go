package readapi_test

import (
	"fmt"
	"net/http"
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
