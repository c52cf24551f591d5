package client_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testlog"
)

// The adversary of a policy is the authority with a threshold of witnesses. It stamps a
// month-old handover afresh, and offers that as the head. The witness that the policy
// demands has signed only the true log, in which the name was removed since.
func TestBugPolicyTakesARestampedHandoverAsFresh(t *testing.T) {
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

// A run of statements comes with the certificate of the last. A server that then withholds
// a payload must not have made the earlier ones fresh.
func TestALaterCertificateMakesNothingFresh(t *testing.T) {
	virtually(t, func(t *testing.T) {
		log, _ := yesterday(20)
		c := must(client.New(client.Config{Roster: network.Roster, Servers: []string{"http://a"}, HTTP: &http.Client{Transport: direct{testlog.Handler(log.Config())}}}))
		for f, n := c.FollowFrom(1), 1; n <= 20; n++ {
			if err := c.CheckFresh(must(f.Next(t.Context()))); (err == nil) != (n == 20) {
				t.Errorf("statement %d of 20: %v", n, err)
			}
		}
	})
}

// The old roster is honest, and signs the handover again because it has never seen its certificate.
func TestAHandoverIsOnlyAsFreshAsTheStatementBefore(t *testing.T) {
	for age, want := range map[time.Duration]error{time.Second: nil, time.Hour: client.ErrStale} {
		log := testlog.New(network)
		first := must(log.Ledger.Head().Next(nil, nil, nil))
		if err := log.Ledger.Publish([]*ledger.Tip{first}, network.Certify(first.Checkpoint, time.Now().Add(-age).UnixMilli())); err != nil {
			t.Fatal(err)
		}
		handover := log.HandOver(second)
		c := must(client.New(client.Config{Roster: network.Roster, Servers: []string{log.Serve(t)}}))
		if _, err := c.Head(t.Context()); !errors.Is(err, want) {
			t.Errorf("a handover that is stamped %v after the statement before: %v", age, err)
		}
		if e := must(c.FollowFrom(handover.Number).Next(t.Context())); time.Since(e.AsOf) < age {
			t.Errorf("a follower dates it %v", e.AsOf)
		}
	}
}

// Statement 1 has a certificate of just now, which in each case shows nothing of its being the newest.
func TestWhatTheClientKnowsToBePastIsNotFresh(t *testing.T) {
	virtually(t, func(t *testing.T) {
		vouched, retired := logOf(3), logOf(1)
		vouched.Close(0, 4)
		retired.HandOver(second)
		retired.Publish()
		plain := client.Config{Roster: network.Roster, Servers: []string{"http://a"}, HTTP: &http.Client{Transport: direct{testlog.Handler(retired.Config())}}}
		for name, c := range map[string]*client.Client{
			"only a later one meets the policy": under(demandW3, nil, testlog.Handler(vouched.Config())),
			"its roster has retired":            must(client.New(plain)),
		} {
			must(c.Head(t.Context()))
			if c.CheckFresh(must(c.FollowFrom(1).Next(t.Context()))) == nil {
				t.Errorf("%s: it is fresh", name)
			}
		}
	})
}
