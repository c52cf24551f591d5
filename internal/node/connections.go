package node

import (
	"container/list"
	"crypto/tls"
	"net"
)

// connections are those that share one limit.
type connections struct {
	order  list.List // the longest still at the front
	places map[net.Conn]*list.Element
}

func newConnections() *connections { return &connections{places: map[net.Conn]*list.Element{}} }

// add closes and returns the stillest connection, if there would otherwise be more than most.
func (c *connections) add(conn net.Conn, most int) (closed net.Conn) {
	if c.places[conn] = c.order.PushBack(conn); c.order.Len() <= most {
		return nil
	}
	closed = c.order.Front().Value.(net.Conn)
	c.remove(closed)
	if secure, ok := closed.(*tls.Conn); ok {
		secure.NetConn().Close() // its own Close may wait for the reader
	} else {
		closed.Close()
	}
	return closed
}

// touch notes that conn, if it is one of them, is not still.
func (c *connections) touch(conn net.Conn) {
	if e := c.places[conn]; e != nil {
		c.order.MoveToBack(e)
	}
}

// remove reports whether conn was one of them.
func (c *connections) remove(conn net.Conn) bool {
	e := c.places[conn]
	if e != nil {
		c.order.Remove(e)
		delete(c.places, conn)
	}
	return e != nil
}
