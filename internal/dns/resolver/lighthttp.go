package resolver

import (
	"io"
	"net/http"
	"runtime"
	"runtime/metrics"
	"time"
)

// lightHTTP returns a client that keeps to a light resolver's memory.
func lightHTTP(pins Pins) *http.Client {
	transport := &http.Transport{
		Proxy: http.ProxyFromEnvironment, DialContext: pins.dial,
		TLSHandshakeTimeout: 10 * time.Second, IdleConnTimeout: 90 * time.Second, MaxResponseHeaderBytes: 8 << 10,
		MaxConnsPerHost: maxProving, MaxIdleConnsPerHost: maxProving, MaxIdleConns: maxProving, Protocols: new(http.Protocols),
	}
	// A large proof waits for its turn in the kernel. With HTTP/2 it would wait in the heap, or take round trips of that turn.
	transport.Protocols.SetHTTP1(true)
	return &http.Client{Transport: thrifty{transport}, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

// A thrifty transport has the reader of an answer wait for the collector while the process is over its memory limit. The
// runtime gives that limit up once collecting takes half of its time, as under a flood of large proofs.
type thrifty struct{ *http.Transport }

func (t thrifty) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.Transport.RoundTrip(request)
	if err == nil {
		response.Body = thriftyBody{response.Body}
	}
	return response, err
}

type thriftyBody struct{ io.ReadCloser }

func (b thriftyBody) Close() error {
	err := b.ReadCloser.Close()
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/gc/gomemlimit:bytes"},
	}
	metrics.Read(samples)
	total, released, free, limit := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64(), samples[3].Value.Uint64()
	if total-released-free > limit {
		runtime.GC()
	}
	return err
}
