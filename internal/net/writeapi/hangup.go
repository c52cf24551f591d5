package writeapi

import (
	"context"
	"crypto/tls"
	"net"
	"syscall"
)

// A server cancels a request's context only some time after it has read the body. A request that has waited
// unread, as before a paused replica, may have been closed long ago. So the kernel is asked too.

type socketKey struct{}

// WithConn is for [net/http.Server.ConnContext].
func WithConn(ctx context.Context, conn net.Conn) context.Context {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	return context.WithValue(ctx, socketKey{}, conn)
}

// isConnClosed reports whether a request's connection is. It never waits.
func isConnClosed(ctx context.Context) bool {
	socket, ok := ctx.Value(socketKey{}).(syscall.Conn)
	return ok && isClosed(socket)
}

// hungUp returns an error if the sender of a request has gone.
func hungUp(ctx context.Context) error {
	if isConnClosed(ctx) {
		return context.Canceled
	}
	return ctx.Err()
}
