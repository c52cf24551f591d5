package resolver

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// A thinLink carries a server's answers at a megabyte a second.
type thinLink struct{ http.Handler }

func (l thinLink) RoundTrip(r *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	l.ServeHTTP(answer, r)
	response := answer.Result()
	response.Body = io.NopCloser(thinBody{r, answer.Body})
	return response, nil
}

type thinBody struct {
	request *http.Request
	body    io.Reader
}

func (b thinBody) Read(p []byte) (int, error) {
	if err := b.request.Context().Err(); err != nil {
		return 0, err
	}
	n, err := b.body.Read(p[:min(len(p), 32<<10)])
	time.Sleep(time.Duration(n) * time.Microsecond)
	return n, err
}

// F3890
func TestAChangeThatTakesLongToDownloadIsNotGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for the requests that lost a race
		change := snapshot.Change{ID: snapshot.ChangeID("large")}
		for i := range 1100 {
			change.Edits = append(change.Edits, snapshot.Edit{
				Op: snapshot.Replace, Name: must(snapshot.ParseName(fmt.Sprint("n", i))), Type: 10,
				Records: []snapshot.Record{{Type: 10, Data: make([]byte, 30_000)}},
			})
		}
		l := testlog.New(testnet.New(4, 3))
		l.PublishBatch(snapshot.AppendChange(nil, change), nil)
		link := &http.Client{Transport: thinLink{testlog.Handler(l.Config())}}
		statements := must(client.New(client.Config{Roster: l.Network.Roster, Servers: []string{"http://a"}, HTTP: link})).FollowFrom(1)

		began := time.Now()
		at, err := step(t.Context(), statements, position{snapshot: new(snapshot.Snapshot)})
		if err != nil {
			t.Fatal(err)
		}
		if took := time.Since(began); at.snapshot.Len() != len(change.Edits) || took < statementTimeout {
			t.Errorf("it has %d names after %v", at.snapshot.Len(), took)
		}
	})
}
