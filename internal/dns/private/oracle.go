package private

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/halden/internal/bls"
	"halden.example/halden/snapshot"
)

// OraclePath, with a key's ID after it, is where an oracle takes a POST of one [Point].
const OraclePath = "/pass/"

// The errors of [Oracle.Pass], beside [ErrFalsePass] and those of the network.
var (
	ErrRationed = errors.New("the oracle limits this address's rate: ask again in a second")
	ErrWithheld = errors.New("the oracle gives no passes for this key")
)

// An Oracle is the client of a registry's oracles, which need no trust and never see a name.
// It keeps no passes, and is safe for concurrent use.
type Oracle struct {
	URLs []string
	HTTP *http.Client // optional

	first atomic.Int64 // the index of the URL that last gave a pass
}

// turns has a place for each pass that is being computed. Half of the processors stay free for a resolver's other questions.
var turns = sync.OnceValue(func() chan struct{} { return make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)) })

// takeTurn returns the function that ends the turn.
func takeTurn() (end func()) {
	turns() <- struct{}{}
	return func() { <-turns() }
}

// oracleWait bounds one request, so that a dead oracle leaves time for the next.
const oracleWait = 2 * time.Second

var defaultHTTP = &http.Client{
	Transport:     &http.Transport{Proxy: http.ProxyFromEnvironment, ForceAttemptHTTP2: true, MaxIdleConnsPerHost: 64, IdleConnTimeout: time.Minute},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// Pass returns a name's pass, which it has checked. It asks each oracle at most once, and joins their errors.
func (o *Oracle) Pass(ctx context.Context, key *Checker, name snapshot.Name) (Pass, error) {
	var failures []error
	first := int(o.first.Load())
	for i := range o.URLs {
		index := (first + i) % len(o.URLs)
		p, err := o.ask(ctx, o.URLs[index], key, name)
		if err == nil {
			o.first.Store(int64(index))
			return p, nil
		}
		failures = append(failures, fmt.Errorf("%s: %w", o.URLs[index], err))
	}
	return Pass{}, cmp.Or(errors.Join(failures...), errors.New("no oracle is given"))
}

func (o *Oracle) ask(ctx context.Context, url string, key *Checker, name snapshot.Name) (Pass, error) {
	ctx, cancel := context.WithTimeout(ctx, oracleWait)
	defer cancel()
	endTurn := takeTurn()
	point, undo := hide(name)
	endTurn()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(url, "/")+OraclePath+key.id, bytes.NewReader(point[:]))
	if err != nil {
		return Pass{}, err
	}
	request.Header["Idempotency-Key"] = nil // net/http may then send it again when a kept connection has died
	response, err := cmp.Or(o.HTTP, defaultHTTP).Do(request)
	if err != nil {
		return Pass{}, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, 1<<10))
	switch {
	case err != nil:
		return Pass{}, err
	case response.StatusCode == http.StatusTooManyRequests:
		return Pass{}, ErrRationed
	case response.StatusCode == http.StatusNotFound:
		return Pass{}, ErrWithheld
	case response.StatusCode != http.StatusOK:
		return Pass{}, fmt.Errorf("the oracle answered with status %d", response.StatusCode)
	case len(answer) != len(point):
		return Pass{}, ErrFalsePass
	}
	endTurn = takeTurn()
	defer endTurn()
	p, ok := bls.Default.Multiply(&undo, Point(answer))
	if !ok {
		return Pass{}, ErrFalsePass
	}
	return p, key.Check(name, p)
}
