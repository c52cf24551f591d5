package shortcut

import "bytes"

// cutRequest returns the path of the plain request with which data begins, and what follows that request.
//
// A plain request is a GET of HTTP/1.1 in printable ASCII, with one Host, and with no
// field but those named here. None of them gives it a body, or bears on its answer.
func cutRequest(data []byte) (path, rest []byte, ok bool) {
	line, rest, whole := cutLine(data)
	path, isGet := bytes.CutPrefix(line, []byte("GET "))
	path, isCurrent := bytes.CutSuffix(path, []byte(" HTTP/1.1"))
	if !whole || !isGet || !isCurrent || !bytes.HasPrefix(path, []byte("/")) || bytes.IndexByte(path, ' ') >= 0 {
		return nil, nil, false
	}
	for hosts := 0; ; {
		if line, rest, whole = cutLine(rest); whole && len(line) == 0 && hosts == 1 {
			return path, rest, true
		}
		name, value, plain := bytes.Cut(line, []byte(": "))
		switch string(name) {
		case "Host":
			hosts++
			plain = plain && len(bytes.TrimLeft(value, "abcdefghijklmnopqrstuvwxyz0123456789.-_:[]")) == 0
		case "Connection":
			plain = string(value) == "keep-alive"
		case "User-Agent", "Accept", "Accept-Encoding", "Via", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-IP":
		default:
			plain = false
		}
		if !plain {
			return nil, nil, false
		}
	}
}

// cutLine returns the line with which data begins, if that is printable ASCII and ends in CRLF.
func cutLine(data []byte) (line, rest []byte, ok bool) {
	n := 0
	for n < len(data) && ' ' <= data[n] && data[n] <= '~' {
		n++
	}
	if rest, ok = bytes.CutPrefix(data[n:], []byte("\r\n")); !ok {
		return nil, nil, false
	}
	return data[:n], rest, true
}
