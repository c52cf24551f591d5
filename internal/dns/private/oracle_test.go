package private

import (
	"net/http"
	"testing"
	"testing/synctest"
)

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// F3785
func TestAPassIsComputedOnlyInItsTurn(t *testing.T) {
	shared := turns
	defer func() { turns = shared }()
	synctest.Test(t, func(t *testing.T) {
		one, asked := make(chan struct{}, 1), make(chan struct{}, 1)
		turns = func() chan struct{} { return one }
		o := &Oracle{URLs: []string{"http://oracle.test"}, HTTP: &http.Client{Transport: roundTripper(func(*http.Request) (*http.Response, error) {
			asked <- struct{}{}
			return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
		})}}
		endTurn := takeTurn()
		go o.Pass(t.Context(), new(Checker), "\x00")
		synctest.Wait()
		if len(asked) > 0 {
			t.Error("it has not waited")
		}
		endTurn()
		synctest.Wait()
		if len(asked) != 1 || len(one) != 0 {
			t.Errorf("%d requests, and %d turns are kept", len(asked), len(one))
		}
	})
}
