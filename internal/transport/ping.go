package transport

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"net"
	"time"
)

// Ping returns the round trip to whichever node is at address. It asks from a new
// socket, so it does not get through a firewall that only lets answers in.
func Ping(ctx context.Context, address string) (time.Duration, error) {
	const tries, patience = 4, 500 * time.Millisecond
	c, err := new(net.Dialer).DialContext(ctx, "udp", address)
	if err != nil {
		return 0, err
	}
	defer c.Close()
	var n nonce
	rand.Read(n[:])
	packet, first := make([]byte, probeSize+1), time.Now()
	for range tries {
		if err := ctx.Err(); err != nil {
			return 0, err
		}
		c.SetDeadline(time.Now().Add(patience))
		c.Write(append([]byte{probeByte}, n[:]...)) // a failure is a lost packet
		if size, _ := c.Read(packet); bytes.Equal(packet[:size], append([]byte{echoByte}, n[:]...)) {
			return time.Since(first), nil
		}
	}
	return 0, errors.New("no answer")
}
