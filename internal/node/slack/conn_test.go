package slack

import (
	"net"
	"testing"

	"golang.org/x/net/nettest"
)

func TestAQuietConnectionIsAConnection(t *testing.T) {
	nettest.TestConn(t, func() (served, client net.Conn, stop func(), err error) {
		l, err := nettest.NewLocalListener("tcp")
		if err != nil {
			return nil, nil, nil, err
		}
		defer l.Close()
		if client, err = net.Dial("tcp", l.Addr().String()); err != nil {
			return nil, nil, nil, err
		}
		served, err = Quiet(l).Accept()
		return served, client, func() { served.Close(); client.Close() }, err
	})
}
