package client_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testlog"
)

// The adversary of a policy is the authority with a threshold of witnesses. It stamps a
// month-old handover afresh, and offers that as the head. The witness that the policy
// demands has signed only the true log, in which the name was removed since.
func TestBugPolicyTakesARestampedHandoverAsFresh(t *testing.T) {
	if knownbug.Open(t, "F31") {
		return
	}
	for name, handover := range map[string]bool{"control: an ordinary statement": false, "a handover": true} {
		t.Run(name, func(t *testing.T) {
			virtually(t, func(t *testing.T) {
				log := logOf(1)
				if handover {
					log.HandOver(network.Edited(2, func(int, *cosign.Witness) {}))
				} else {
					log.Publish()
				}
				old := log.Ledger.Head()
				honest, recorded := testlog.Handler(log.Config()), httptest.NewRecorder()
				honest.ServeHTTP(recorded, httptest.NewRequest("GET", "/lookup/example", nil))

				time.Sleep(30 * 24 * time.Hour)
				log.Publish("remove example.")
				log.Grow(20)
				log.Close(0, 4)
				if answer := must(under(demandW3, nil, honest).Lookup(t.Context(), example)); len(answer.Records) > 0 {
					t.Fatalf("an honest server gave %v", answer)
				}

				x := must(cosign.ParseExcerpt(recorded.Body.Bytes()))
				x.Certificate = network.CertifyBy(old.Checkpoint, time.Now().UnixMilli(), 0, 3).Bytes() // without w3
				liar := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if r.URL.Path == "/lookup/example" {
						w.Write(x.Bytes())
					} else {
						honest.ServeHTTP(w, r)
					}
				})
				answer, err := under(demandW3, nil, liar).Lookup(t.Context(), example)
				if err == nil && len(answer.Records) > 0 {
					t.Errorf("under %q, the lookup gave %q from statement %d of 20, which is 30 days old, with an age of %v; w3 is among the signers: %v",
						demandW3, answer, answer.Head.Number, time.Since(answer.Head.Time()), answer.Head.Certificate.Aggregate.Signers.Has(3))
				}
			})
		})
	}
}
