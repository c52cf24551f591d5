package record

import (
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"time"
)

// watchTLS shakes hands with a replica anew four times a second, and
// records the serial of its certificate under /tls/SERIAL.
func (r *recorder) watchTLS(node int) {
	for r.sleep(pause) {
		e := Exchange{Server: fmt.Sprint("r", node), Path: "/tls/0", Began: time.Now().UnixMilli()}
		conn, err := tls.DialWithDialer(&net.Dialer{Timeout: timeout}, "tcp", strings.TrimPrefix(r.Replicas[node], "https://"), nil)
		if err == nil {
			e.Path = fmt.Sprint("/tls/", conn.ConnectionState().PeerCertificates[0].SerialNumber)
			conn.Close()
		}
		r.conclude(e, err)
	}
}
