package deputy

import (
	"context"
	"errors"
	"io"
	"net/http"
	"reflect"

	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/ops/consent"
)

var errUndecided = errors.New("your decisions have changed meanwhile")

// whileDecided sends an approval only while the operator's decisions are the ones that allowed it. A request is
// repeated, and may wait for its connection, so they are read at the last moment: as its body is sent.
type whileDecided struct {
	settings  *config.Witness
	decisions consent.Decisions
	giveUp    context.CancelFunc
}

func (w whileDecided) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Body != nil {
		r = r.Clone(r.Context())
		r.Body, r.GetBody = decidedBody{r.Body, w}, nil
	}
	return http.DefaultTransport.RoundTrip(r)
}

type decidedBody struct {
	io.ReadCloser
	whileDecided
}

func (b decidedBody) Read(p []byte) (int, error) {
	now, err := consent.Read(b.settings)
	if err != nil || !reflect.DeepEqual(now, b.decisions) {
		b.giveUp()
		return 0, errUndecided
	}
	return b.ReadCloser.Read(p)
}
