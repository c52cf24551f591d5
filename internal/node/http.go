package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"halden.example/halden/internal/ops/metrics"
)

// callTimeout is how long an operator's request waits for the machine.
const callTimeout = 5 * time.Second

func newServer(ctx context.Context, handler http.Handler, log *slog.Logger) *http.Server {
	return &http.Server{
		Handler:           handler,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       5 * time.Minute, // a whole zone may come or go
		WriteTimeout:      5 * time.Minute,
		IdleTimeout:       time.Minute,
		MaxHeaderBytes:    8 << 10,
		ErrorLog:          slog.NewLogLogger(ownErrors{log.Handler()}, slog.LevelWarn),
	}
}

// ownErrors leaves out the failed handshakes, of which any stranger, or a balancer's check, can cause any number.
type ownErrors struct{ slog.Handler }

func (h ownErrors) Handle(ctx context.Context, record slog.Record) error {
	if strings.HasPrefix(record.Message, "http: TLS handshake error") {
		return nil
	}
	return h.Handler.Handle(ctx, record)
}

func plain(answer func(context.Context) ([]byte, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		body, err := answer(r.Context())
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		if json.Valid(body) {
			w.Header().Set("Content-Type", "application/json")
		}
		fmt.Fprintf(w, "%s\n", body)
	}
}

// asJSON serves what look returns, and calls it on the machine's goroutine.
func (n *node) asJSON(look func() any) http.Handler {
	return shared(plain(func(ctx context.Context) ([]byte, error) {
		var v any
		if err := n.driver.do(ctx, func() { v = look() }); err != nil {
			return nil, err
		}
		return json.MarshalIndent(v, "", "  ")
	}))
}

// newMux returns the endpoints with which an operator watches any node. It calls
// status on the machine's goroutine.
func (n *node) newMux(serving func() bool, status func() metrics.Source) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("GET /status", n.asJSON(func() any { return status() }))
	mux.Handle("GET /metrics", shared(metrics.Handler(func(ctx context.Context) (s metrics.Source, err error) {
		err = n.driver.do(ctx, func() { s = status() })
		return s, err
	})))
	// Healthy means that the machine is not stuck, on a disk for example.
	mux.Handle("GET /healthz", shared(plain(func(ctx context.Context) ([]byte, error) {
		return []byte("ok"), n.driver.do(ctx, func() {})
	})))
	mux.Handle("GET /readyz", plain(func(context.Context) ([]byte, error) {
		if !serving() {
			return nil, errors.New("catching up")
		}
		return []byte("ok"), nil
	}))
	if n.config.Profile {
		mux.HandleFunc("GET /debug/pprof/", pprof.Index)
		mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	}
	return mux
}

// A meteredListener shares a budget of work among all its connections, so that
// readers can never take the processor away from signing. It meters sockets, not
// requests, and so also counts those that never reach a handler. A read, a write,
// and each 8 KiB that they carry cost one unit.
type meteredListener struct {
	net.Listener
	budget *rate.Limiter
	// accepts is apart, or each new connection, a health check's too, would wait for a turn of all that are open.
	accepts *rate.Limiter
}

func meter(l net.Listener, unitsPerSecond int) net.Listener {
	eighth := unitsPerSecond / 8
	return &meteredListener{
		Listener: l,
		budget:   rate.NewLimiter(rate.Limit(unitsPerSecond), eighth),
		accepts:  rate.NewLimiter(rate.Limit(eighth), eighth),
	}
}

func (l *meteredListener) pay(bytes int) {
	for units := 1 + bytes>>13; units > 0; units -= l.budget.Burst() {
		time.Sleep(l.budget.ReserveN(time.Now(), min(units, l.budget.Burst())).Delay())
	}
}

func (l *meteredListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	time.Sleep(l.accepts.Reserve().Delay())
	return meteredConn{c, l}, nil
}

type meteredConn struct {
	net.Conn
	listener *meteredListener
}

func (c meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.listener.pay(n)
	}
	return n, err
}

func (c meteredConn) Write(p []byte) (int, error) {
	c.listener.pay(len(p))
	return c.Conn.Write(p)
}
